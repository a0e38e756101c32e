//! Calls that may hang.

use anyhow::{Context as _, Result};
use std::{sync::mpsc, thread, time::Duration};

/// Makes a `call` to an HSM, whose library may never return.
pub fn within<T: Send + 'static>(
    time: Duration,
    call: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (answer, answers) = mpsc::channel();
    thread::Builder::new().spawn(move || _ = answer.send(call()))?;
    (answers.recv_timeout(time).ok()).context("the HSM has not answered in time")
}

/// Bug Z1824.
#[test]
fn a_call_that_hangs_ends_on_time() {
    let (_held, never) = mpsc::channel::<()>();
    assert!(within(Duration::from_millis(10), move || never.recv()).is_err());
    assert_eq!(within(Duration::from_secs(600), || 7).unwrap(), 7);
}
