//! Connections between nodes, and the credentials that guard them.
//!
//! Every node dials and accepts through [`Links`], and gets a [`Link`]: plain TCP, or TLS 1.3 in
//! which both ends have shown the cluster's node certificate. The engine's thread turns its links
//! into [`PolledLink`]s. Certificates and tokens lie in one folder, the [`Credentials`].
//!
//! Invariants:
//!
//! - With credentials, no byte from a connection reaches a decoder before its other end has proved
//!   to be a node. There is no falling back to plain TCP.
//! - A node listens beyond loopback only with credentials, or when told to be [`Insecure`].
//! - Secrets are read from files or the environment, and no error quotes one.
//!
//! Left out: nodes have no identities or roles of their own, so one that is taken over can act as
//! any other. Credentials are read once, at the start.

mod args;
mod credentials;
mod issue;
mod links;
mod listen;
mod polled;
mod stream;
mod tokens;

pub use args::{Insecure, SecurityArgs};
pub use credentials::{Credentials, trusting, write_secret};
pub use issue::IssueArgs;
pub use links::{Acceptor, Links};
pub use listen::when_port_is_free;
pub use polled::PolledLink;
pub use stream::Link;
pub use tokens::{TokenArgs, Tokens, client_token};
