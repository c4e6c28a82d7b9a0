//! What is kept of a run once its rows have been handed on.
//!
//! Few transactions run again, so this is packed to be small rather than quick to search.

use serde::{Deserialize, Serialize};

use super::Need;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::post::read_all;

/// A [`Print`] for each entity that a run came to, the root first.
#[derive(Default)]
pub(crate) struct Footprint(pub(super) Box<[u8]>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Print<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    /// The run had a copy of it.
    pub(crate) held: bool,
    /// What the run lacked.
    pub(super) need: Option<Need>,
    pub(super) read_large: bool,
    #[serde(with = "serde_bytes")]
    pub(crate) trace: &'a [u8],
}

impl Footprint {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn prints(&self) -> impl Iterator<Item = Print<'_>> {
        read_all(&self.0)
    }

    pub(crate) fn by_key(&self) -> KeyMap<Print<'_>> {
        let mut prints = KeyMap::default();
        for print in self.prints() {
            prints.push(print.key.to_key(), print);
        }
        prints
    }

    /// What the run lacked.
    pub(crate) fn needs(&self) -> impl Iterator<Item = (EntityKey, Need)> {
        self.prints().filter_map(|print| Some((print.need?, print.key))).map(keyed)
    }

    /// What another run will probably need.
    pub(crate) fn uses(&self) -> impl Iterator<Item = (EntityKey, Need)> {
        let need = |print: &Print| if print.read_large { Need::LargeFields } else { Need::Row };
        self.prints().map(move |print| (need(&print), print.key)).map(keyed)
    }
}

fn keyed((need, key): (Need, KeyRef)) -> (EntityKey, Need) {
    (key.to_key(), need)
}
