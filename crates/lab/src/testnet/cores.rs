//! Shares the machine's cores out between the validators and the lab. A core here is what the kernel
//! calls a CPU, which may be one of a physical core's two threads.

use anyhow::{Result, ensure};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use std::fs;

/// Who runs where.
pub struct Cores {
    validator: CpuSet,
    lab: CpuSet,
}

impl Cores {
    /// Keeps the first `count` cores for the validators, and moves the lab to the rest. With no count, both
    /// may use all.
    pub fn share(count: Option<usize>) -> Result<Self> {
        let all = sched_getaffinity(None)?;
        let Some(count) = count else { return Ok(Self { validator: all, lab: all }) };
        ensure!(
            (1..all.count() as usize).contains(&count),
            "--cores must leave the lab one of {}",
            all.count()
        );
        let (mut validator, mut lab) = (CpuSet::new(), all);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(count) {
            validator.set(core);
            lab.unset(core);
        }
        confine(std::process::id(), &lab)?;
        Ok(Self { validator, lab })
    }

    /// Confines each of the running `validators` to one of their cores, in turn.
    pub fn deal(&self, validators: impl Iterator<Item = u32>) -> Result<()> {
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| self.validator.is_set(core));
        validators.zip(cores.cycle()).try_for_each(|(process, core)| {
            let mut one = CpuSet::new();
            one.set(core);
            confine(process, &one)
        })
    }

    /// How many the validator may use.
    pub fn count(&self) -> u32 {
        self.validator.count()
    }

    /// Runs `start` on the validator's cores. A process that it starts stays there.
    pub fn as_validator<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        sched_setaffinity(None, &self.validator)?;
        let started = start();
        sched_setaffinity(None, &self.lab)?;
        started
    }
}

fn confine(process: u32, cores: &CpuSet) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        // This fails only for a thread that has just ended.
        _ = sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), cores);
    }
    Ok(())
}
