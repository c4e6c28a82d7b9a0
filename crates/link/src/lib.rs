//! Connections between nodes, and the credentials that protect them.
//!
//! Every node dials and accepts through [`Links`], and gets a [`Link`]. That is either plain TCP,
//! or TLS 1.3 in which both ends present the cluster's node certificate. The engine thread converts
//! its links into [`PolledLink`]s, and two workers on one machine add a [`SharedLink`]. Certificates and
//! tokens are kept in one folder, the [`Credentials`].
//!
//! Invariants:
//!
//! - With credentials, no byte from a connection is decoded before the other end has proved that it
//!   is a node. There is no fallback to plain TCP.
//! - A link is handed out only after both ends have named the same [`PROTOCOL`].
//! - A node listens beyond loopback only with credentials, or with the [`Insecure`] option.
//! - Secrets are read from files or the environment, and no error message quotes one.
//!
//! Nodes have no individual identities or roles, so a compromised node can act as any other.
//! Certificates and named tokens are reloaded when their files change. Open links are not affected.

mod args;
mod credentials;
mod expiry;
mod greeting;
mod handshakes;
mod issue;
mod links;
mod listen;
mod named_tokens;
mod names;
mod outages;
mod polled;
mod public_args;
mod reloaded;
mod retransmission;
mod shared;
mod stream;
mod tokens;
mod tuning;

pub use args::{Insecure, SecurityArgs};
pub use credentials::{Credentials, trusting, write_secret};
pub use greeting::{FOLDER_VARIABLE, PROTOCOL};
pub use issue::IssueArgs;
pub use links::{Acceptor, Links};
pub use listen::{grow_file_table, when_port_is_free};
pub use named_tokens::{Grant, NamedTokenArgs, NamedTokens, TokenPriority};
pub use names::resolve;
pub use outages::Attempt;
pub use polled::PolledLink;
pub use public_args::{PublicArgs, is_on_loopback};
pub use reloaded::Reloaded;
pub use shared::{Awaited, Doorbell, SharedLink};
pub use stream::Link;
pub use tokens::{TokenArgs, Tokens, client_token};
