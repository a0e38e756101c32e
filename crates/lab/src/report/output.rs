//! Writes a report: for people, as one line of JSON, and as files to plot from.

use super::{Figures, Report, round};
use crate::{
    measure::median,
    testnet::{Conduct, Node},
};
use anyhow::{Context, Result};
use lantern_protocol::Millis;
use serde_json::{Value, json};
use std::{fmt, fs, path::Path, process::ExitCode};

impl Report {
    /// Writes the files under `out`.
    pub fn save(&self, out: &Path) -> Result<()> {
        let line = serde_json::to_string(&self.figures)?;
        let histograms =
            json!({ "total": self.run.timeline.total(), "seconds": self.run.timeline.seconds });
        fs::create_dir_all(out).with_context(|| format!("creating {}", out.display()))?;
        fs::write(out.join("result.json"), format!("{line}\n"))?;
        fs::write(out.join("timeline.json"), format!("{}\n", self.timeline()))?;
        fs::write(out.join("histograms.json"), format!("{histograms}\n"))?;
        Ok(())
    }

    /// Writes the files, prints the figures, and says whether every promise and every limit held.
    pub fn publish(&self, out: &Path, json: bool) -> Result<ExitCode> {
        self.save(out)?;
        if json {
            eprint!("{}", self.figures);
            println!("{}", serde_json::to_string(&self.figures)?);
        } else {
            print!("{}", self.figures);
        }

        let held = self.figures.violations.is_empty()
            && self
                .figures
                .limits_missed
                .as_ref()
                .is_none_or(Vec::is_empty);
        Ok(if held {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }

    /// The honest validator whose rules' thread was busiest in the second that begins at `from_ms`.
    fn busiest_rules(&self, from_ms: Millis) -> Option<Value> {
        let to_ms = from_ms + 1_000;
        let honest = self.run.spec.with(Conduct::Honest).into_iter();
        let (id, history, cpu_ms) = honest
            .filter_map(|id| {
                let history = self.run.histories.of([Node::Validator(id)]).pop()?;
                Some((id, history, history.rules_cpu_ms(from_ms, to_ms)))
            })
            .max_by(|a, b| a.2.total_cmp(&b.2))?;
        Some(json!({
            "validator": id,
            "cores": round(cpu_ms / 1e3),
            "page_faults": history.rules_page_faults(from_ms, to_ms).round(),
            "settled": (history.settled(to_ms)? - history.settled(from_ms)?).round(),
        }))
    }

    fn timeline(&self) -> Value {
        let run = &self.run;
        let honest = run.honest();
        let settled = run.settled();
        let backlog = run.backlog();
        let seconds = run.timeline.seconds.iter().enumerate().map(|(index, second)| {
            let from_ms = run.start_ms + index as u64 * 1_000;
            let cores = median(honest.iter().map(|validator| round(validator.cpu_ms(from_ms, from_ms + 1_000) / 1e3)));
            json!({
                "second": index,
                "offered": second.confirm.due,
                "receipts": second.receipts,
                "resent": second.resent,
                "refused": second.refused,
                "settled": settled[index].saturating_sub(index.checked_sub(1).map_or(0, |before| settled[before])),
                "backlog": backlog[index],
                "confirm_ms": second.confirm.spread(),
                "sdk_confirm_ms": second.sdk_confirm.spread(),
                "sdk_merchant_ms": second.sdk_merchant.spread(),
                "tap_ms": second.tap.spread(),
                "settle_ms": second.settle.spread(),
                "unstick_ms": second.unstick.spread(),
                "read_ms": second.read.spread(),
                "load_lag_ms": second.lag.spread(),
                "validator_cores": cores,
                "busiest_rules": self.busiest_rules(from_ms),
                "stages_ms": run.stages.get(&(index as u64)).copied().unwrap_or_default().stages_ms(),
            })
        });

        let marks = run.marks.iter().map(|mark| {
            let at_s = round((mark.at_ms as f64 - run.start_ms as f64) / 1e3);
            json!({
                "at_s": at_s,
                "node": mark.node.to_string(),
                "fault": mark.fault,
                "undone": mark.undone,
                "behind": run.behind(mark),
                "current_after_s": mark.undone.then(|| run.seconds_until_current(mark)),
            })
        });
        json!({ "seconds": Value::from_iter(seconds), "marks": Value::from_iter(marks) })
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |figure: Option<f64>| figure.map_or("-".to_owned(), |figure| figure.to_string());
        let Self {
            confirmed,
            offered,
            unstuck,
            crashed,
            reads,
            backlog_peak,
            faults,
            seed,
            ..
        } = self;

        let rate = show(self.settled_per_s);
        let growth = show(self.backlog_growth_per_s);
        let worst = show(self.worst_10s_p99_ms);
        let cpu = show(self.validator_cpu_us);
        let rss = show(self.validator_rss_mib);
        let disk = show(self.validator_disk_mib);
        writeln!(
            f,
            "confirmed  {confirmed} of {offered}: {}; worst ten seconds' p99 {worst}; {} a second within 2 s",
            self.confirm_ms, self.timely_per_s
        )?;
        write!(f, "{}", self.sdk)?;
        writeln!(f, "settled    {rate} a second: {}", self.settle_ms)?;
        writeln!(
            f,
            "backlog    at most {backlog_peak}, growing by {growth} a second"
        )?;

        let drained = show(self.drained_per_s);
        let batched = show(self.batched_per_confirmed);
        writeln!(
            f,
            "drained    at {drained} a second; {batched} batched for each confirmed"
        )?;
        writeln!(
            f,
            "retried    {} refusals, {} copies",
            self.refused, self.copies
        )?;
        let bytes = show(self.link_bytes_per_transfer);
        writeln!(f, "link       {bytes} bytes a transfer")?;
        writeln!(f, "load       late by {}", self.load_lag_ms)?;
        writeln!(f, "unstuck    {unstuck} of {crashed}: {}", self.unstick_ms)?;
        let size = show(self.read_bytes.map(|bytes| bytes as f64));
        writeln!(f, "read       {reads}, of {size} bytes: {}", self.read_ms)?;
        let rules = show(self.rules_cpu_us);
        writeln!(
            f,
            "validator  {cpu} µs a transfer ({rules} in its rules), {rss} MiB of memory, {disk} MiB of disk"
        )?;
        let shares = || self.vouched_share.values().copied();
        let usual = show(super::median(shares()).map(super::round));
        let most = show(shares().reduce(f64::max));
        writeln!(
            f,
            "vouched    for {usual} of the median validator's transfers, and {most} at most"
        )?;

        let catch_up = show(self.catch_up_s);
        let rebuild = show(self.rebuild_s);
        writeln!(
            f,
            "faults     {faults}; caught up in {catch_up} s, rebuilt in {rebuild} s; seed {seed}"
        )?;
        if let Some(breakdown) = &self.breakdown {
            write!(f, "{breakdown}")?;
        }
        if let Some(untraced) = &self.untraced_ms {
            writeln!(
                f,
                "untraced   {:.1} ms more for all, {:.1} for the slowest 10%, {:.1} for the slowest 1%",
                untraced.all, untraced.slowest_10, untraced.slowest_1
            )?;
        }

        write!(f, "{}", self.machines)?;
        if let Some(floor) = &self.floor {
            let ratio = show(self.p99_over_floor);
            writeln!(
                f,
                "floor      {}; this run's p99 is {ratio} times that",
                floor.confirm_ms
            )?;
        }

        self.more
            .iter()
            .try_for_each(|(key, figure)| writeln!(f, "{key:<10} {figure}"))?;
        self.promises
            .iter()
            .try_for_each(|promises| write!(f, "{promises}"))?;
        self.limits_missed
            .iter()
            .flatten()
            .try_for_each(|limit| writeln!(f, "MISSED     {limit}"))?;
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(f, "VIOLATION  {violation}"))
    }
}
