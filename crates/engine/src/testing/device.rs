//! A disk in memory, with faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use super::SeededRng;
use crate::{BLOCK_BYTES, Device, DiskError, Urgency, WriteKey};

/// Its clones are the same device.
#[derive(Clone, Default)]
pub struct MemoryDevice(Arc<Mutex<DeviceState>>);

/// Each fault is off at zero.
#[derive(Default)]
pub struct DeviceState {
    pub bytes: Vec<u8>,
    pub seed: u64,
    /// Such a write leaves garbage, and says that it failed.
    pub fails_one_write_in: u64,
    /// Such a write does nothing, and says that it worked.
    pub loses_one_write_in: u64,
    /// Such a read fails, or has one wrong bit.
    pub spoils_one_read_in: u64,
    /// It then takes no write and gives no block, unless it is waited for.
    pub is_busy_one_time_in: u64,
    pub reads: u64,
    /// The reads that have waited while it was busy.
    pub stalls: u64,
    /// The reads that no prefetch has announced.
    pub unannounced_reads: u64,
    pub written_bytes: usize,
    /// The engine has given up. Nothing that it has done since may be used.
    pub is_lost: bool,
    prefetched: BTreeSet<u32>,
}

/// What [`Device::give_up`] unwinds with.
pub struct DiskLost;

impl MemoryDevice {
    pub fn lock(&self) -> MutexGuard<'_, DeviceState> {
        self.0.lock()
    }
}

impl DeviceState {
    fn below(&mut self, bound: u64) -> u64 {
        self.seed = SeededRng(self.seed).roll();
        self.seed % bound
    }

    fn strikes(&mut self, one_in: u64) -> bool {
        one_in > 0 && self.below(one_in) == 0
    }
}

impl Device for MemoryDevice {
    fn is_ready(&self, urgency: Urgency) -> Result<(), DiskError> {
        let it = &mut *self.lock();
        let is_busy = urgency != Urgency::Waits && it.strikes(it.is_busy_one_time_in);
        if is_busy { Err(DiskError::Busy) } else { Ok(()) }
    }

    fn write(&self, first: u32, bytes: Bytes) -> Result<WriteKey, DiskError> {
        let (it, start) = (&mut *self.lock(), first as usize * BLOCK_BYTES);
        let (fails, is_lost) =
            (it.strikes(it.fails_one_write_in), it.strikes(it.loses_one_write_in));
        it.bytes.resize(it.bytes.len().max(start + bytes.len()), 0);
        it.written_bytes += bytes.len();
        match &mut it.bytes[start..][..bytes.len()] {
            target if fails => target.fill(0xa5),
            target if !is_lost => target.copy_from_slice(&bytes),
            _ => {}
        }
        if fails { Err(DiskError::Failed) } else { Ok(WriteKey::default()) }
    }

    fn forget(&self, _: &WriteKey, _: Range<u32>) {}

    fn prefetch(&self, blocks: Range<u32>) {
        self.lock().prefetched.extend(blocks);
    }

    fn read(
        &self,
        _: &WriteKey,
        first: u32,
        bytes: &mut [u8],
        patience: Option<&mut Duration>,
    ) -> Result<(), DiskError> {
        let it = &mut *self.lock();
        if it.strikes(it.is_busy_one_time_in) {
            if let Some(patience) = patience {
                *patience = Duration::ZERO;
                return Err(DiskError::Busy);
            }
            it.stalls += 1;
        }
        it.reads += 1;
        it.unannounced_reads += u64::from(!it.prefetched.contains(&first));
        bytes.copy_from_slice(&it.bytes[first as usize * BLOCK_BYTES..][..bytes.len()]);
        if !it.strikes(it.spoils_one_read_in) {
            return Ok(());
        }
        // A block's rows are at its start.
        bytes[it.below(64.min(bytes.len() as u64)) as usize] ^= 1 << it.below(8);
        if it.below(2) == 0 { Ok(()) } else { Err(DiskError::Failed) }
    }

    fn give_up(&self, _: u32) -> ! {
        self.lock().is_lost = true;
        std::panic::resume_unwind(Box::new(DiskLost))
    }
}
