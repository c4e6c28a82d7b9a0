//! A real gateway on a real socket, between a real client and a scripted cluster.

mod batches;
mod calls;
mod client;
mod cluster;
mod faults;
