//! The machine's clocks, and how this process starts a thread and ends.

use lantern_protocol::time::WallTime;
use std::{
    fmt::Display,
    panic::{AssertUnwindSafe, catch_unwind},
    time::UNIX_EPOCH,
};

/// The time of day.
pub(crate) fn now() -> WallTime {
    WallTime(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// Ends the process at once. That is safe at any moment, since no message leaves until what it says
/// is on the disk.
pub(crate) fn halt(reason: impl Display) -> ! {
    tracing::error!("stopping: {reason}");
    lantern_net::ServerLog::finish();
    std::process::exit(1)
}

/// Starts a thread whose panic ends the process, in any build: half a validator must not go on answering.
pub(crate) fn spawn<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> std::thread::JoinHandle<T> {
    let body = || catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| std::process::abort());
    std::thread::Builder::new()
        .name(name.into())
        .spawn(body)
        .unwrap_or_else(|error| halt(error))
}
