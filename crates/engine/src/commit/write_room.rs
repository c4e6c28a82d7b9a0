//! Bounds what one epoch writes, for a store that has little room.
//!
//! Input stops only between epochs, and a tiny call can write a megabyte. So once a worker has let so many bytes
//! pass, younger transactions that write much more than they were given must wait.
//! The plan records who waited, so a replay has no such rule.
//!
//! A write to another worker's entity passes twice, in its run and in its check. Those have an account each,
//! or else every worker's runs would leave no room to check the others'.

use crate::model::transaction::{Order, Transaction};

/// The size of an epoch bounds the sum of such writes.
const FREE_BYTES: usize = 512;

/// A run or a check.
#[derive(Clone, Copy)]
pub(super) struct Writer {
    order: Order,
    is_check: bool,
    /// About what its arguments take. Input bounds those, and a call that waits has them stored again in each epoch.
    given: usize,
}

impl Writer {
    pub(super) fn run(transaction: &Transaction) -> Self {
        Self { order: transaction.order, is_check: false, given: transaction.bytes() }
    }

    pub(super) fn check(order: Order, trace: &[u8]) -> Self {
        Self { order, is_check: true, given: trace.len() }
    }
}

/// By default there is no bound.
#[derive(Default)]
pub(crate) struct WriteRoom(Option<[Account; 2]>);

#[derive(Clone, Copy)]
struct Account {
    left: usize,
    /// The youngest transaction that may still write. So the oldest finishes, however much it writes.
    through: Order,
}

impl WriteRoom {
    pub(crate) fn new(bytes: usize) -> Self {
        let through = if bytes == 0 { Order(i64::MIN) } else { Order::END };
        Self(Some([Account { left: bytes, through }; 2]))
    }

    /// Whether a run or a check with this output may count.
    #[inline]
    pub(super) fn admits(
        &mut self,
        Writer { order, is_check, given }: Writer,
        output: usize,
    ) -> bool {
        let output = output.saturating_sub(2 * given);
        let Some(accounts) = self.0.as_mut().filter(|_| output > FREE_BYTES) else { return true };
        let account = &mut accounts[usize::from(is_check)];
        if order > account.through {
            return false;
        }
        account.left = account.left.saturating_sub(output);
        if account.left == 0 {
            account.through = order;
        }
        true
    }
}
