//! Works out where the time went from the workers' traces. All times are in milliseconds.
//!
//! It knows only that an epoch has numbered steps, and that in each step every machine sends frames and
//! then waits for those of the others. Which machines take part, and which workers relay, may change with
//! every view.

mod clocks;
mod lateness;
mod moments;
#[cfg(test)]
mod tests;
mod thread;
mod timeline;
mod waits;

pub(crate) use lateness::{CAUSES, Lateness};
pub(crate) use moments::{Interval, Moment};
pub(crate) use timeline::{Attempt, Marks, Timeline};
pub(crate) use waits::{TimeSpent, USES};

/// The least of the values that this share of them does not exceed. It is NaN if there are none.
pub(crate) fn quantile(values: &[f64], share: f64) -> f64 {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// It is NaN if there are no values.
pub(crate) fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, n), it| (sum + it, n + 1.0));
    sum / count
}

/// It is NaN if there are no values. A NaN among them is left out.
pub(crate) fn max(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(f64::NAN, f64::max)
}

pub(crate) fn min(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(f64::NAN, f64::min)
}
