//! A real gateway on a real socket, between a real client and a scripted cluster.

mod abuse;
mod access;
mod batches;
mod calls;
mod client;
mod cluster;
mod events;
mod faults;
mod held;
mod issuer;
mod proxies;
mod throttling;
mod tokens;
mod unread;
mod users;
mod watches;
