//! Making answers that hold receipts, or an account's locks.
//!
//! Anyone can make either megabytes long, and then ask for it many times. So a long answer is made only once there is
//! room for it, and on a thread that carries no votes.

use crate::Engine;
use lantern_http::Caller;
use lantern_protocol::{Certificate, Inclusion};

/// A usual receipt of 100 validators takes a fifth of this, as JSON.
pub const LONG: usize = 64 << 10;

/// A signed transfer takes no more than this, as JSON.
pub const SIGNED_TRANSFER: usize = 450;

/// About how long these receipts are as JSON, and no less. Those of one run list its transfers once between them.
pub fn json_length(inclusions: &[Inclusion], certificate: &Certificate) -> usize {
    inclusions_json_length(inclusions) + votes_json_length(certificate)
}

pub fn votes_json_length(certificate: &Certificate) -> usize {
    let votes = certificate.votes.iter();
    votes.map(|vote| 176 + 27 * vote.shortfalls.len()).sum()
}

pub fn inclusions_json_length(inclusions: &[Inclusion]) -> usize {
    let runs = inclusions.chunk_by(|a, b| a.run == b.run && a.leaf < b.leaf);
    let runs = runs.map(|run| {
        let last = &run[run.len() - 1];
        168 * last.earlier.len() + (400 + 67 * last.path.len()) * (run.len() + 1)
    });
    runs.sum()
}

/// What `render` writes, which is about `length` bytes, unless there is no room for that. Charge for it at once.
pub async fn make(
    engine: &Engine,
    caller: &Caller,
    length: usize,
    render: impl FnOnce(&mut Vec<u8>) + Send + 'static,
) -> Option<Vec<u8>> {
    let make = move || {
        let mut bytes = Vec::with_capacity(length);
        render(&mut bytes);
        bytes.shrink_to_fit();
        bytes
    };
    if length < LONG {
        return Some(make());
    }

    // Boxed, so that the many short answers do not carry its state.
    Box::pin(async move {
        // The room lasts as long as the work, even if the caller hangs up.
        let room = caller.reserve(length).await?;
        let (bytes, _room) = engine.work(move || (make(), room)).await.ok()?;
        Some(bytes)
    })
    .await
}
