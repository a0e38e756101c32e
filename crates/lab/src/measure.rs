//! What a run measures. Every latency counts from when the work was due, and what never finishes is
//! infinitely slow. Every measure merges exactly, so many loads give the answer that one would have.

mod clock;
mod latencies;
mod timeline;

pub use clock::{Clock, Micros, SECOND, steady_ms, unix_ms};
pub use latencies::{Latencies, Spread};
pub use timeline::{Second, Timeline};

/// The middle of `values`, or the greater of the two in the middle.
pub fn median<T: PartialOrd>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.into_iter().collect();
    values.sort_by(|a, b| a.partial_cmp(b).expect("no measure is NaN"));
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}
