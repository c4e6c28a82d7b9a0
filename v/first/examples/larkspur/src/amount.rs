//! The range of every amount, price and capacity. Money is whole cents.

use epochwright::{Error, Integer, Result};

pub(crate) fn checked(amount: Integer) -> Result<i64> {
    amount
        .within(1..=1_000_000_000_000)
        .ok_or_else(|| Error::new("bad_amount", "amounts, prices and capacities are 1 to 10^12"))
}
