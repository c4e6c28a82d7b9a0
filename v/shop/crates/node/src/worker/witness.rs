//! The file in which a worker keeps its [`Witness`]. It is never synced, since an older one is also true.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_cluster::worker::Witness;

use super::mapped_file;

pub(super) struct WitnessFile(&'static [AtomicU64; 2]);

impl WitnessFile {
    /// If the disk is full or broken, the witness is kept only in memory.
    #[allow(unsafe_code)]
    pub(super) fn open(folder: &Path) -> Self {
        // SAFETY: these are atomic integers.
        let mapped = unsafe { mapped_file::map::<[AtomicU64; 2]>(folder, "last-cut") };
        Self(mapped.unwrap_or_else(|_| Box::leak(Box::default())))
    }

    pub(super) fn get(&self) -> Witness {
        Witness { epoch: self.0[0].load(Relaxed), checksum: self.0[1].load(Relaxed) }
    }

    pub(super) fn set(&self, witness: Witness) {
        self.0[0].store(witness.epoch, Relaxed);
        self.0[1].store(witness.checksum, Relaxed);
    }
}
