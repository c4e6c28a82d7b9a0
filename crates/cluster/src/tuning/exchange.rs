//! The routes of a step's messages.

pub(crate) struct Exchange {
    /// Up to this many hubs, one hop with more frames is faster than two hops with fewer.
    pub(crate) max_hubs_in_one_row: usize,
    /// The same limit where hubs have spokes. It is higher, because each hub then saves its spokes
    /// their frames.
    pub(crate) max_shared_hubs_in_one_row: usize,
    /// A machine with more workers gets several hubs, so that no hub's load grows with the size of
    /// its machine.
    pub(crate) max_workers_per_hub: usize,
}

pub(super) const EXCHANGE: Exchange =
    Exchange { max_hubs_in_one_row: 24, max_shared_hubs_in_one_row: 32, max_workers_per_hub: 16 };
