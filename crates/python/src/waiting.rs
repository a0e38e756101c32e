//! Waiting for the network from a Python thread: other threads run meanwhile, and Ctrl-C ends the wait.

use crate::errors::invalid;
use pyo3::{exceptions::PyRuntimeError, prelude::*};
use std::{
    process,
    sync::OnceLock,
    time::{Duration, Instant},
};
use tokio::{runtime::Runtime, time::timeout};

/// Python runs a signal's handler only when asked to, so a wait comes up this often.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs `work` to its end. If a signal's handler raises, `work` is dropped, which a wallet survives as it does a crash.
pub fn wait<T: Send>(py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
    wait_showing(py, work, || Ok(()))
}

/// The same, and calls `show` every two seconds.
pub fn wait_showing<T: Send>(
    py: Python<'_>,
    work: impl Future<Output = T> + Send,
    show: impl Fn() -> PyResult<()>,
) -> PyResult<T> {
    let runtime = runtime()?;
    let (mut work, mut shown) = (Box::pin(work), Instant::now());
    let mut come_up = || {
        py.check_signals()?;
        if shown.elapsed().as_secs() < 2 {
            return Ok(());
        }
        shown = Instant::now();
        show()
    };
    loop {
        let turn = async { timeout(SIGNAL_INTERVAL, &mut work).await };
        if let Ok(outcome) = py.detach(|| runtime.block_on(turn)) {
            return Ok(outcome);
        }
        if let Err(interrupt) = come_up() {
            let _context = runtime.enter();
            drop(work);
            return Err(interrupt);
        }
    }
}

/// Tells the user what a call is doing, how much is done, and of how much.
pub fn show(py: Python<'_>, progress: (&str, usize, usize)) -> PyResult<()> {
    let module = py.import("lantern_pay.progress")?;
    module.call_method1("show", progress).map(drop)
}

/// A forked child has none of the runtime's threads, and would wait for ever.
fn runtime() -> PyResult<&'static Runtime> {
    static RUNTIME: OnceLock<(u32, std::io::Result<Runtime>)> = OnceLock::new();
    match RUNTIME.get_or_init(|| (process::id(), Runtime::new())) {
        (owner, _) if *owner != process::id() => Err(PyRuntimeError::new_err(
            "this process was forked after lantern_pay had used the network; fork first, or use \"spawn\"",
        )),
        (_, Ok(runtime)) => Ok(runtime),
        (_, Err(error)) => Err(PyRuntimeError::new_err(error.to_string())),
    }
}

/// The bound keeps every deadline within what a clock can hold.
pub fn duration(seconds: f64) -> PyResult<Duration> {
    let time = Duration::try_from_secs_f64(seconds).ok();
    time.filter(|time| time.as_secs() <= u32::MAX.into())
        .ok_or_else(|| invalid("`timeout` is a number of seconds, from 0 to 2^32"))
}
