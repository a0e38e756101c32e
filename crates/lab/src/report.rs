//! A run's report: its figures and its verdict, worked out from the summaries alone.
//!
//! One machine or a hundred, the same code does it. A summary that is missing is a violation, not a gap.

mod drain;
mod history;
mod machines;
mod output;
mod sdk;

use crate::{
    faults::{Fault, Mark},
    floor,
    measure::{Latencies, Micros, SECOND, Spread, Timeline, median},
    scenario::Limits,
    summary::{LoadSummary, StateSummary},
    testnet::{Conduct, Node, Note, Spec, opening_ledger},
    wallets::Opening,
};
use anyhow::{Context, Result, ensure};
use history::Histories;
use lantern_checker::Verdict;
use lantern_gateway::trace::{MeanPhases, Profile, Totals};
use lantern_protocol::{Millis, ValidatorId, api::Breakdown};
pub use machines::{MachineFigures, Machines};
use sdk::SdkFigures;
use serde::Serialize;
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;

/// A receipt that comes within this time is still of use at a till.
const TIMELY: Micros = 2 * SECOND;

/// The figures of a run. `crates/lab/README.md` defines each. One that is infinite or absent is `null`.
#[derive(Debug, Serialize)]
pub struct Figures {
    offered: u64,
    confirmed: u64,
    settled_per_s: Option<f64>,
    timely_per_s: f64,
    confirm_ms: Spread,
    settle_ms: Spread,
    unstick_ms: Spread,
    read_ms: Spread,
    read_bytes: Option<u64>,
    worst_10s_p99_ms: Option<f64>,
    #[serde(flatten)]
    sdk: SdkFigures,
    link_bytes_per_transfer: Option<f64>,
    validator_cpu_us: Option<f64>,
    rules_cpu_us: Option<f64>,
    vouched_share: BTreeMap<u16, f64>,
    validator_rss_mib: Option<f64>,
    validator_disk_mib: Option<f64>,
    catch_up_s: Option<f64>,
    missed_in_absence: Option<u64>,
    rebuild_s: Option<f64>,
    faults: usize,
    violations: Vec<String>,
    seed: u64,
    validators: u16,
    wallets: u64,
    reserve: u64,
    staked: u64,
    seconds: f64,
    offered_per_s: f64,
    crashed: u64,
    unstuck: u64,
    reads: u64,
    resent: u64,
    refused: u64,
    copies: u64,
    backlog_peak: u64,
    backlog_growth_per_s: Option<f64>,
    drained_per_s: Option<f64>,
    drain_s: Option<usize>,
    batched_per_confirmed: Option<f64>,
    load_lag_ms: Spread,
    checkpoints: Option<usize>,
    gateway_cpu_us: Option<f64>,
    gateway_rss_mib: Option<f64>,
    load_cpu_us: f64,
    breakdown: Option<Breakdown>,
    untraced_ms: Option<Untraced>,
    phases_ms: BTreeMap<&'static str, Option<MeanPhases>>,
    #[serde(flatten)]
    machines: MachineFigures,
    #[serde(skip_serializing_if = "Option::is_none")]
    floor: Option<floor::Figures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaced: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    p99_over_floor: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    promises: Option<Verdict>,
    /// For a scenario.
    #[serde(skip_serializing_if = "Option::is_none")]
    limits_missed: Option<Vec<String>>,
    /// What only some kinds of run measure.
    #[serde(flatten)]
    more: Map<String, Value>,
}

/// How much longer the load found each cohort of a [`Breakdown`] to take than the gateways did.
#[derive(Debug, Serialize)]
struct Untraced {
    all: f64,
    slowest_10: f64,
    slowest_1: f64,
}

impl Untraced {
    fn new(confirm: &Latencies, breakdown: &Breakdown) -> Option<Self> {
        let beyond =
            |percent, traced_ms| Some(round(confirm.slowest_mean_ms(percent)? - traced_ms));
        Some(Self {
            all: beyond(100, breakdown.all.total_ms)?,
            slowest_10: beyond(10, breakdown.slowest_10.total_ms)?,
            slowest_1: beyond(1, breakdown.slowest_1.total_ms)?,
        })
    }
}

/// All that is known about a finished run.
pub struct Report {
    figures: Figures,
    run: Merged,
}

/// What a load measured, apart from any record.
pub struct Measured {
    /// The network's making.
    pub spec: Spec,
    /// The time of day at which the run began.
    pub start_ms: Millis,
    /// How long the load lasted.
    pub span: Micros,
    /// Each second of it.
    pub timeline: Timeline,
    /// The processor time that the load used.
    pub load_cpu_ms: u64,
}

/// The summaries' measures, merged.
struct Merged {
    spec: Spec,
    start_ms: Millis,
    span: Micros,
    timeline: Timeline,
    load_cpu_ms: u64,
    histories: Histories,
    marks: Vec<Mark>,
    /// How many transfers each node put in batches, if it was ever heard from.
    batched: BTreeMap<Node, u64>,
    /// How many transfers each validator took on a vouch, and out of how many.
    vouched: BTreeMap<Node, (u64, u64)>,
    /// What the gateways sent each validator during the run, unless some of it could not be counted.
    link_bytes: Option<BTreeMap<ValidatorId, u64>>,
    /// Where the gateways' payments spent their time: in all, and for those confirmed in each second.
    profile: Profile,
    stages: BTreeMap<u64, Totals>,
    /// How many successors voted at the end, if any was started.
    replaced: Option<u16>,
    machines: Machines,
}

impl Report {
    /// Merges `loads` and `states`, and has the checker judge them from the `opening` state.
    pub fn new(
        loads: Vec<LoadSummary>,
        states: Vec<StateSummary>,
        opening: &Opening,
    ) -> Result<Self> {
        let mut run = Merged::of_loads(&loads)?;
        ensure!(
            states.iter().all(|state| state.spec == run.spec.id()),
            "the summaries are of different networks"
        );
        let comparison = loads[0].comparison;
        let mut violations = Vec::new();
        let mut ledgers = Vec::new();
        for state in states {
            ledgers.extend(state.ledgers);
            violations.extend(run.read(state.notes));
        }

        let unseen = |id: &ValidatorId| ledgers.iter().all(|(seen, _)| seen != id);
        let unseen: Vec<_> = run
            .spec
            .with(Conduct::Honest)
            .into_iter()
            .filter(unseen)
            .collect();
        if !unseen.is_empty() {
            violations.push(format!(
                "the final states of honest validators {unseen:?} are missing"
            ));
        }

        let missed = run.timeline.total().merchant_missed;
        if missed > 0 {
            violations.push(format!("merchants never saw {missed} confirmed payments"));
        }
        let is_missing = |gateway: &Node| run.histories.of([*gateway]).is_empty();
        let missing = run.spec.gateways().filter(is_missing);
        let missing = Vec::from_iter(missing.map(|gateway| gateway.to_string()));

        violations.extend(loads.iter().flat_map(|load| load.violations.clone()));
        let p99 =
            |load: &LoadSummary| (load.shard.index, load.timeline.total().confirm.spread().p99);
        let by_shard: BTreeMap<_, _> = loads.iter().map(p99).collect();
        let by_shard: Vec<_> = by_shard.into_values().collect();
        let mut checked = loads.into_iter().map(|load| load.checked);
        let mut all = checked.next().expect("there is a load");
        checked.for_each(|other| all.merge(other));
        let more = json!({
            "ledgers_compared": ledgers.len(),
            "gateways_missing": missing,
            "shard_p99_ms": by_shard,
        });
        let verdict = all.judge(&opening_ledger(opening, comparison)?, ledgers);
        violations.extend(verdict.violations());
        let figures = run.figures(Some(verdict), violations);
        Ok(Self { figures, run }.with(more))
    }

    /// The report of a run that made its own checks, and found `violations`.
    pub fn without_checker(
        measured: Measured,
        notes: Vec<Note>,
        mut violations: Vec<String>,
    ) -> Self {
        let mut run = Merged::new(measured);
        violations.extend(run.read(notes));
        Self {
            figures: run.figures(None, violations),
            run,
        }
    }

    /// Holds the run to `limits`. If the set-up's `capacity` is known, some of them may be shares of it.
    pub fn judged(mut self, limits: &Limits, capacity: Option<f64>) -> Result<Self> {
        if let Some(capacity) = capacity {
            // Rounded down, so that a share just short of its limit does not pass.
            let share = |rate: f64| (rate / capacity * 1e3).floor() / 1e3;
            let shares = json!({
                "capacity_per_s": capacity,
                "offered_of_capacity": share(self.figures.offered_per_s),
                "drained_of_capacity": self.figures.drained_per_s.map(share),
            });
            self = self.with(shares);
        }
        self.figures.limits_missed = Some(limits.missed(&serde_json::to_value(&self.figures)?));
        Ok(self)
    }

    /// The promises that were broken.
    pub fn violations(&self) -> &[String] {
        &self.figures.violations
    }

    /// The mean of the receipts in each second, `from` then until the load ended.
    pub fn receipts_per_second(&self, from: Micros) -> Option<f64> {
        let seconds = self
            .run
            .timeline
            .seconds
            .get((from / SECOND) as usize..(self.run.span / SECOND) as usize)?;
        let receipts: u64 = seconds.iter().map(|second| second.receipts).sum();
        (!seconds.is_empty()).then(|| receipts as f64 / seconds.len() as f64)
    }

    /// Adds the `floor` of the same machines, and how many times its p99 the run's is.
    pub fn above(mut self, floor: floor::Figures) -> Self {
        let both = self.figures.confirm_ms.p99.zip(floor.confirm_ms.p99);
        self.figures.p99_over_floor = both.map(|(ours, floors)| round(ours / floors));
        self.figures.floor = Some(floor);
        self
    }

    /// Adds the keys of the object `more` to the figures.
    pub fn with(mut self, more: Value) -> Self {
        self.figures
            .more
            .extend(more.as_object().cloned().unwrap_or_default());
        self
    }
}

impl Merged {
    fn new(
        Measured {
            spec,
            start_ms,
            span,
            timeline,
            load_cpu_ms,
        }: Measured,
    ) -> Self {
        Self {
            spec,
            start_ms,
            span,
            timeline,
            load_cpu_ms,
            histories: Histories::default(),
            marks: Vec::new(),
            batched: BTreeMap::new(),
            vouched: BTreeMap::new(),
            link_bytes: Some(BTreeMap::new()),
            profile: Profile::default(),
            stages: BTreeMap::new(),
            replaced: None,
            machines: Machines::default(),
        }
    }

    /// Takes in one machine's `notes`. Returns the failures among them.
    fn read(&mut self, notes: Vec<Note>) -> Vec<String> {
        let mut failures = Vec::new();
        for note in notes {
            match note {
                Note::Sample(node, sample) => self.histories.add(node, sample),
                Note::Batched(node, more) => *self.batched.entry(node).or_default() += more,
                Note::Vouched(node, vouched, checked) => {
                    let (part, whole) = self.vouched.entry(node).or_default();
                    *part += vouched;
                    *whole += vouched + checked;
                }
                Note::Traced(profile) => self.profile.merge(&profile),
                Note::Stages(at_ms, totals) => {
                    let second = at_ms.saturating_sub(self.start_ms) / 1_000;
                    self.stages.entry(second).or_default().add(&totals, 1.0);
                }
                Note::Machine(host, at_ms, time) => self.machines.add(host, at_ms, time),
                Note::Sent(during, sent) => self.add_link_bytes(during, sent),
                Note::Replaced(more) => *self.replaced.get_or_insert(0) += more,
                Note::Mark(mark) => self.marks.push(mark),
                Note::Failure(failure) => failures.push(failure),
            }
        }
        self.marks.sort_by_key(|mark| mark.at_ms);
        failures
    }

    /// Counts what was `sent` between two times of day, if the run overlaps those.
    fn add_link_bytes(&mut self, (from_ms, to_ms): (Millis, Millis), sent: Option<Vec<u64>>) {
        let end_ms = self.start_ms + 1_000 * self.timeline.seconds.len() as u64;
        if to_ms > self.start_ms && from_ms < end_ms {
            self.link_bytes = self.link_bytes.take().zip(sent).map(|(mut all, sent)| {
                for (id, bytes) in (0..).zip(sent) {
                    *all.entry(id).or_default() += bytes;
                }
                all
            });
        }
    }

    fn link_bytes_per_transfer(&self, confirmed: u64) -> Option<f64> {
        let (all, honest) = (self.link_bytes.as_ref()?, self.spec.with(Conduct::Honest));
        let bytes = median(honest.iter().filter_map(|id| all.get(id)))?;
        (confirmed > 0).then(|| round(*bytes as f64 / confirmed as f64))
    }

    fn of_loads(loads: &[LoadSummary]) -> Result<Self> {
        let first = loads.first().context("there is no summary of a load")?;
        let key = |load: &LoadSummary| (load.spec.id(), load.start_ms, load.span, load.shard.count);
        ensure!(
            loads.iter().all(|load| key(load) == key(first)),
            "the loads are of different runs"
        );
        let mut shards: Vec<_> = loads.iter().map(|load| load.shard.index).collect();
        shards.sort_unstable();

        let count = first.shard.count;
        ensure!(
            shards.iter().copied().eq(0..count),
            "each of {count} shards is needed once, not {shards:?}"
        );
        Ok(Self::new(Measured {
            spec: first.spec.clone(),
            start_ms: first.start_ms,
            span: first.span,
            timeline: LoadSummary::timeline_of(loads),
            load_cpu_ms: loads.iter().map(|load| load.cpu_ms).sum(),
        }))
    }

    fn figures(&self, promises: Option<Verdict>, violations: Vec<String>) -> Figures {
        let total = self.timeline.total();
        let seconds = self.span as f64 / SECOND as f64;
        let start = self.start_ms;
        let end = self.start_ms + self.span.div_ceil(1_000);
        let honest = self.honest();
        let gateways = self.histories.of(self.spec.gateways());
        let settled = |validator: &&history::History| {
            Some(validator.settled(end)? - validator.settled(start)?)
        };
        let cpu_us = |validator: &&history::History| {
            Some(1e3 * validator.cpu_ms(start, end) / settled(validator).filter(|&n| n > 0.0)?)
        };
        let rules_cpu_us = |history: &&history::History| {
            Some(
                1e3 * history.rules_cpu_ms(start, end)
                    / settled(history).filter(|&count| count > 0.0)?,
            )
        };

        let offered_per_s = total.confirm.due as f64 / seconds.max(1e-3);
        let drain = self
            .healed()
            .and_then(|healed| drain::drain(&self.timeline, healed, offered_per_s));
        let per_transfer = |cpu_ms: f64| round(1e3 * cpu_ms / total.confirm.due.max(1) as f64);
        let backlog = self.backlog();
        let breakdown = self.profile.breakdown();
        Figures {
            offered: total.confirm.due,
            confirmed: total.confirm.finished,
            settled_per_s: median(honest.iter().filter_map(settled))
                .map(|count| round(count / seconds.max(1e-3))),
            timely_per_s: round(total.confirm.within(TIMELY) as f64 / seconds.max(1e-3)),
            confirm_ms: total.confirm.spread(),
            settle_ms: total.settle.spread(),
            unstick_ms: total.unstick.spread(),
            read_ms: total.read.spread(),
            read_bytes: total.median_proof_bytes(),
            worst_10s_p99_ms: self.timeline.worst_10s_p99_ms(|second| &second.confirm),
            sdk: SdkFigures::new(&self.timeline),
            link_bytes_per_transfer: self
                .link_bytes_per_transfer(total.confirm.finished + total.sdk_confirm.finished),
            validator_cpu_us: median(honest.iter().filter_map(cpu_us)).map(round),
            rules_cpu_us: median(honest.iter().filter_map(rules_cpu_us)).map(round),
            vouched_share: self.vouched_share(),
            validator_rss_mib: history::peak_mib(&honest, |sample| sample.peak_rss_kib),
            validator_disk_mib: history::peak_mib(&honest, |sample| sample.disk_kib),
            catch_up_s: self.current_after(Fault::is_timed).map(round),
            missed_in_absence: self.missed_in_absence(),
            rebuild_s: self.current_after(|fault| fault == Fault::Wipe).map(round),
            faults: self.spec.faulty() + self.marks.iter().filter(|mark| !mark.undone).count(),
            violations,
            seed: self.spec.seed,
            validators: self.spec.validators,
            wallets: self.spec.funds.wallets,
            reserve: self.spec.funds.reserve(),
            staked: self
                .spec
                .grants
                .staked()
                .try_into()
                .expect("the supply fits in 64 bits"),
            seconds,
            offered_per_s: round(offered_per_s),
            crashed: total.unstick.due,
            unstuck: total.unstick.finished,
            reads: total.read.finished,
            resent: total.resent,
            refused: total.refused,
            copies: total.resent.saturating_sub(total.released),
            backlog_peak: backlog.iter().copied().max().unwrap_or_default(),
            backlog_growth_per_s: growth(&backlog[..backlog.len().min(seconds as usize)]),
            drained_per_s: drain.as_ref().map(|drain| round(drain.per_second)),
            drain_s: drain.map(|drain| drain.seconds),
            batched_per_confirmed: self.batched_per_confirmed(),
            load_lag_ms: total.lag.spread(),
            checkpoints: median(honest.iter().map(|validator| validator.checkpoints())),
            gateway_cpu_us: gateways
                .iter()
                .map(|validator| validator.cpu_ms(start, end))
                .reduce(|a, b| a + b)
                .map(per_transfer),
            gateway_rss_mib: history::peak_mib(&gateways, |sample| sample.peak_rss_kib),
            load_cpu_us: per_transfer(self.load_cpu_ms as f64),
            untraced_ms: breakdown
                .as_ref()
                .and_then(|traced| Untraced::new(&total.confirm, traced)),
            breakdown,
            phases_ms: [("all", 100.0), ("slowest_1", 1.0)]
                .map(|(cohort, percent)| (cohort, self.profile.phases(percent)))
                .into(),
            machines: self.machines.between(start, end),
            floor: None,
            replaced: self.replaced,
            p99_over_floor: None,
            promises,
            limits_missed: None,
            more: Map::new(),
        }
    }

    /// The second, to the nearest, in which the last fault was undone that ended during the load.
    fn healed(&self) -> Option<usize> {
        let ends = self
            .marks
            .iter()
            .filter(|mark| mark.undone)
            .map(|mark| mark.at_ms.saturating_sub(self.start_ms));
        let last_ms = ends.filter(|&at_ms| at_ms <= self.span / 1_000).max()?;
        Some(((last_ms + 500) / 1_000) as usize)
    }

    /// What the gateways and honest finishers batched, for each transfer that had settled in the end.
    fn batched_per_confirmed(&self) -> Option<f64> {
        let gateways: Option<u64> = self
            .spec
            .gateways()
            .map(|gateway| self.batched.get(&gateway))
            .sum();
        let honest = self
            .spec
            .with(Conduct::Honest)
            .into_iter()
            .map(Node::Validator);
        let finishers: u64 = honest
            .filter_map(|validator| self.batched.get(&validator))
            .sum();
        let certified = median(
            self.honest()
                .iter()
                .filter_map(|history| history.settled(Millis::MAX)),
        )?;
        let ratio = (gateways? + finishers) as f64 / certified;
        ratio.is_finite().then(|| (ratio * 1e3).round() / 1e3)
    }

    fn vouched_share(&self) -> BTreeMap<u16, f64> {
        let share = |id| {
            let &(part, whole) = self.vouched.get(&Node::Validator(id))?;
            Some((id, round(part as f64 / whole as f64)))
        };
        self.spec
            .with(Conduct::Honest)
            .into_iter()
            .filter_map(share)
            .collect()
    }

    fn honest(&self) -> Vec<&history::History> {
        self.histories.of(self
            .spec
            .with(Conduct::Honest)
            .into_iter()
            .map(Node::Validator))
    }

    /// How many transfers the median honest validator had settled by the end of each second.
    fn settled(&self) -> Vec<u64> {
        let honest = self.honest();
        let by = |second: u64| {
            median(
                honest
                    .iter()
                    .filter_map(|validator| validator.settled(self.start_ms + second * 1_000)),
            )
        };
        (1..=self.timeline.seconds.len() as u64)
            .map(|second| by(second).unwrap_or_default() as u64)
            .collect()
    }

    /// How many payments and crashed transfers were due but not settled at the end of each second.
    fn backlog(&self) -> Vec<u64> {
        let due = self.timeline.seconds.iter().scan(0, |due, second| {
            *due += second.confirm.due + second.sdk_confirm.due + second.unstick.due;
            Some(*due)
        });
        due.zip(self.settled())
            .map(|(due, settled)| due.saturating_sub(settled))
            .collect()
    }

    /// The longest time from the end of a fault that is `wanted` until its validators were within a second of the others.
    fn current_after(&self, wanted: impl Fn(Fault) -> bool) -> Option<f64> {
        let ends = self
            .marks
            .iter()
            .filter(|mark| mark.undone && wanted(mark.fault));
        ends.flat_map(|end| self.victims(end))
            .map(|end| self.seconds_until_current(&end))
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .reduce(f64::max)
    }

    /// A copy of `mark` for each honest validator that it struck. A split strikes both sides, whichever it names.
    fn victims(&self, mark: &Mark) -> Vec<Mark> {
        let honest = self.spec.with(Conduct::Honest);
        honest
            .into_iter()
            .map(Node::Validator)
            .filter(|&node| node == mark.node || mark.fault == Fault::Split)
            .map(|node| Mark { node, ..*mark })
            .collect()
    }

    /// The time from `end` until its validator had settled as much as the median had a second before.
    fn seconds_until_current(&self, end: &Mark) -> Option<f64> {
        let honest = self.honest();
        let others = |at_ms: Millis| {
            median(
                honest
                    .iter()
                    .filter_map(|validator| validator.settled(at_ms - 1_000)),
            )
        };
        let history = self.histories.of([end.node]).pop()?;
        let mut since = history.counts().filter(|&(at_ms, _)| at_ms >= end.at_ms);
        let (at_ms, _) = since.find(|&(at_ms, settled)| Some(settled as f64) >= others(at_ms))?;
        Some((at_ms - end.at_ms) as f64 / 1e3)
    }

    /// How many transfers the validator of `mark` was then behind the median, going by its last word before.
    fn behind(&self, mark: &Mark) -> Option<u64> {
        let honest = self.honest();
        let others = median(
            honest
                .iter()
                .filter_map(|history| history.settled(mark.at_ms)),
        )?;
        let history = self.histories.of([mark.node]).pop()?;
        let before = history
            .counts()
            .take_while(|&(at_ms, _)| at_ms <= mark.at_ms);
        let (_, settled) = before.last()?;
        Some((others as u64).saturating_sub(settled))
    }

    /// The fewest transfers that a validator missed in a long absence. It shows that the absence was real.
    fn missed_in_absence(&self) -> Option<u64> {
        let ends = self
            .marks
            .iter()
            .filter(|mark| mark.undone && mark.fault.is_absence());
        ends.map(|end| self.behind(end)).min()?
    }
}

/// How much a series grows a second, from the median of its second quarter to that of its last.
fn growth(series: &[u64]) -> Option<f64> {
    let quarter = series.len() / 4;
    let level = |from: usize| median(&series[from..from + quarter]).map(|&level| level as f64);
    Some(round(
        (level(3 * quarter)? - level(quarter)?) / (2 * quarter) as f64,
    ))
}

/// Rounds to two places.
pub fn round(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}
