//! Shares out the cores that the lab may use: those in its affinity mask, which need not be the machine's first.
//! A core here is what the kernel calls a CPU, which may be one of a physical core's two threads.

use anyhow::{Context, Result, ensure};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use std::{
    fs,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// Some cores, in order. Never none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(Vec<usize>);

/// Threads that do nothing but use processor time, until this is dropped.
pub struct BusyLoops(Arc<AtomicBool>);

/// Gives this thread real-time priority, so that it goes before every ordinary one.
pub fn run_first() -> Result<()> {
    let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
    let output = Command::new("chrt")
        .args(["--rr", "--pid", "1", &thread])
        .output()
        .context("running chrt")?;
    ensure!(
        output.status.success(),
        "real-time priority was refused: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

impl Cores {
    /// Those that this thread may use.
    pub fn allowed() -> Result<Self> {
        let mask = sched_getaffinity(None)?;
        Ok(Self(
            (0..CpuSet::MAX_CPU)
                .filter(|&core| mask.is_set(core))
                .collect(),
        ))
    }

    /// Takes the first `count` of the lab's cores, and moves the lab to the rest. With no count, all are shared.
    pub fn take_first(count: Option<usize>) -> Result<Self> {
        let all = Self::allowed()?;
        let Some(count) = count else { return Ok(all) };
        let (taken, rest) = all.split(count)?;
        rest.confine(std::process::id())?;
        Ok(taken)
    }

    /// Takes the last `count` in the same way, unless that would leave the lab no more than it takes.
    pub fn take_last(count: usize) -> Result<Option<Self>> {
        let all = Self::allowed()?;
        if count == 0 || all.count() <= 2 * count {
            return Ok(None);
        }
        let (rest, taken) = all.split(all.count() - count)?;
        rest.confine(std::process::id())?;
        Ok(Some(taken))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The one that comes `nth` when they are dealt out in turn.
    pub fn dealt(&self, nth: usize) -> Self {
        Self(vec![self.0[nth % self.count()]])
    }

    /// Moves every thread of `process` to them.
    pub fn confine(&self, process: u32) -> Result<()> {
        for thread in fs::read_dir(format!("/proc/{process}/task"))? {
            // This fails only for a thread that has just ended.
            _ = sched_setaffinity(
                Pid::from_raw(thread?.file_name().to_string_lossy().parse()?),
                &self.mask(),
            );
        }
        Ok(())
    }

    /// Moves this thread to them.
    pub fn enter(&self) {
        sched_setaffinity(None, &self.mask()).expect("the lab was allowed these cores");
    }

    /// Runs `start` on them. A process that it starts stays there.
    pub fn run<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = Self::allowed()?;
        self.enter();
        let started = start();
        before.enter();
        started
    }

    /// Starts `count` busy loops on them.
    pub fn keep_busy(&self, count: u8) -> BusyLoops {
        let is_over = Arc::<AtomicBool>::default();
        for _ in 0..count {
            let cores = self.clone();
            let is_over = is_over.clone();
            std::thread::spawn(move || {
                cores.enter();
                while !is_over.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        BusyLoops(is_over)
    }

    fn split(&self, count: usize) -> Result<(Self, Self)> {
        ensure!(
            (1..self.count()).contains(&count),
            "--cores must leave the lab one of {}",
            self.count()
        );
        let (first, rest) = self.0.split_at(count);
        Ok((Self(first.to_vec()), Self(rest.to_vec())))
    }

    fn mask(&self) -> CpuSet {
        let mut mask = CpuSet::new();
        self.0.iter().for_each(|&core| mask.set(core));
        mask
    }
}

impl Drop for BusyLoops {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cores_in_the_affinity_mask_are_dealt_out() {
        let all = Cores::allowed().unwrap();
        let last = all.dealt(all.count() - 1);
        assert_eq!(last.run(Cores::allowed).unwrap(), last);

        let (validators, lab) = Cores(vec![20, 21, 30]).split(2).unwrap();
        assert_eq!(
            [0, 1, 2].map(|nth| validators.dealt(nth).0),
            [[20], [21], [20]]
        );
        assert_eq!(lab.0, [30]);
    }
}
