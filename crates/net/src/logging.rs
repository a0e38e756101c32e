//! A server's standard error. A thread of its own writes it, so a reader that stalls costs lines, and never stops the server.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{
    io::{self, Write, stderr},
    sync::Once,
    time::Duration,
};

/// Lines are dropped while this much waits.
const MAX_WAITING_BYTES: usize = 1 << 20;

/// How long the first line of a backlog is waited for. So a kill seldom loses one.
const LINE_PATIENCE: Duration = Duration::from_millis(10);

/// How long a process that ends waits for its last lines.
const LAST_PATIENCE: Duration = Duration::from_secs(5);

struct Backlog {
    waiting: Vec<Vec<u8>>,
    /// The size of those, and of the lines that are being written.
    bytes: usize,
    dropped: u64,
}

static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog {
    waiting: Vec::new(),
    bytes: 0,
    dropped: 0,
});
static CHANGED: Condvar = Condvar::new();

/// Takes a whole line with each write.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerLog;

impl ServerLog {
    /// Gives the lines that wait some time to be written, before the process ends.
    pub fn finish() {
        CHANGED.wait_while_for(&mut BACKLOG.lock(), |it| it.bytes > 0, LAST_PATIENCE);
    }
}

impl Write for ServerLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| drop(std::thread::spawn(write_backlog)));

        let mut backlog = BACKLOG.lock();
        if backlog.bytes >= MAX_WAITING_BYTES {
            backlog.dropped += 1;
            return Ok(line.len());
        }
        backlog.waiting.push(line.to_vec());
        backlog.bytes += line.len();
        CHANGED.notify_all();
        if backlog.bytes == line.len() {
            CHANGED.wait_while_for(&mut backlog, |it| it.bytes > 0, LINE_PATIENCE);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_backlog() {
    let mut backlog = BACKLOG.lock();
    loop {
        CHANGED.wait_while(&mut backlog, |it| it.waiting.is_empty() && it.dropped == 0);
        let lines = std::mem::take(&mut backlog.waiting);
        let dropped = std::mem::take(&mut backlog.dropped);
        MutexGuard::unlocked(&mut backlog, || {
            lines.iter().for_each(|line| _ = stderr().write_all(line));
            if dropped > 0 {
                tracing::warn!(
                    dropped,
                    "lines of this log were lost, since nothing read it"
                );
            }
        });
        backlog.bytes -= lines.iter().map(Vec::len).sum::<usize>();
        CHANGED.notify_all();
    }
}
