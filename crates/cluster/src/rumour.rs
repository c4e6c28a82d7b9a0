//! What a gateway tells the others about crowds, so that they agree on which are floods.

use epochwright_engine::Malformed;
use serde::{Deserialize, Serialize};

/// What one gateway has seen since its last rumour.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Rumour {
    pub has_bystanders: bool,
    /// The credit that the line at each turnstile has earned, less what it has spent.
    pub earnings: Vec<(u32, isize)>,
}

impl Rumour {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("rumour"))
    }
}
