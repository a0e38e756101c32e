//! Carries out a machine's part of a plan of faults, and notes each one before it happens.
//!
//! A machine's part is the faults of its own nodes, and every fault that breaks a link which it dials.

use super::{Episode, Fault, Mark};
use crate::{
    load::Record,
    measure::{Clock, steady_ms},
    testnet::{Host, Links, Node, Note},
};
use anyhow::Result;
use lantern_checker::Event;
use std::collections::{BTreeMap, BTreeSet};

struct Injector<'a> {
    host: &'a mut Host,
    record: Option<&'a Record>,
    /// The faults that are in force.
    down: BTreeMap<Node, Fault>,
    recovering: BTreeSet<Node>,
}

/// Injects and undoes the faults of `plan` that fall on `host` and its `links`.
///
/// With a `record` it tells the checker too, and keeps within what is promised. A validator that lost its disk
/// counts among the `f` until it votes again, so a loss that would make one too many is done, and noted, as a plain kill.
pub async fn inject(
    host: &mut Host,
    links: &mut Links,
    plan: &[Episode],
    clock: Clock,
    record: Option<&Record>,
) -> Result<()> {
    let local = host.files.nodes();
    let episodes = plan
        .iter()
        .filter(|episode| local.contains(&episode.node) || episode.fault.breaks_links())
        // Of the faults that others inject, only a full disk leaves the lab something to do.
        .filter(|episode| !episode.fault.strikes_machine() || episode.fault == Fault::FullDisk);
    let mut steps: Vec<_> = episodes
        .flat_map(|episode| {
            [
                (episode.from, false, episode),
                (episode.until, true, episode),
            ]
        })
        .collect();
    steps.sort_by_key(|&(at, undo, _)| (at, undo));

    let mut injector = Injector {
        host,
        record,
        down: BTreeMap::new(),
        recovering: BTreeSet::new(),
    };
    for (at, undo, episode) in steps {
        clock.reach(at).await;
        injector.host.note_deaths();
        let node = episode.node;
        let done = match (local.contains(&node), undo) {
            (false, _) => Ok(()),
            (true, false) => injector.strike(episode),
            (true, true) => injector.undo(node),
        };
        if episode.fault.breaks_links() {
            links.set(node, (!undo).then_some(episode.fault));
        }
        // That fails the run, but the rest of it is still worth judging.
        if let Err(error) = done {
            injector.host.monitor.note(&Note::Failure(format!(
                "{:?} of {node} failed: {error:#}",
                episode.fault
            )));
        }
    }
    Ok(())
}

impl Injector<'_> {
    fn strike(&mut self, episode: &Episode) -> Result<()> {
        let node = episode.node;
        let is_one_too_many =
            episode.fault.loses_data() && self.record.is_some() && !self.may_forget(node);
        let fault = if is_one_too_many {
            Fault::Kill
        } else {
            episode.fault
        };
        self.set(node, Some(fault));
        self.mark(node, fault, false);
        if let (Some(record), Node::Validator(id)) = (self.record, node) {
            let kind = match fault {
                _ if fault.loses_data() => lantern_checker::Fault::Amnesia,
                _ if fault.kills() => lantern_checker::Fault::Crash,
                _ => lantern_checker::Fault::Lag,
            };
            record.add(Event::Fault(id, kind));
        }

        if fault.kills() {
            self.host.kill(node);
        }
        match fault {
            Fault::Kill
            | Fault::Cut
            | Fault::Outage
            | Fault::Partition
            | Fault::PowerCut
            | Fault::SlowDisk
            | Fault::Skew
            | Fault::Lossy
            | Fault::Unheard
            | Fault::Isolate
            | Fault::Split => Ok(()),
            Fault::FullDisk => {
                self.host.out_of_space.insert(node);
                Ok(())
            }
            Fault::Upgrade => self.host.upgrade(node),
            Fault::Pause => self.host.pause(node, true),
            Fault::Starve => self.host.starve(node, episode.busy_loops),
            Fault::Steal => self.host.rob(node, episode.amount.unwrap_or_default()),
            Fault::Backup => self.host.disks.begin_copy(node),
            Fault::Snapshot => self
                .host
                .pause(node, true)
                .and_then(|()| self.host.disks.begin_copy(node)),
            Fault::Reboot => self.host.disks.forget_witness(node),
            Fault::Wipe => self.host.disks.wipe(node),
            Fault::Rollback => self
                .host
                .disks
                .restore(node)
                .and_then(|()| self.host.declare_old_disk(node)),
            Fault::SilentRollback => self.host.disks.restore(node),
            Fault::Damage => self.host.disks.damage(node),
        }
    }

    fn undo(&mut self, node: Node) -> Result<()> {
        let fault = self.down[&node];
        let copied = self.host.disks.finish_copy(node);
        let undone = match fault {
            Fault::Pause | Fault::Snapshot => self.host.pause(node, false),
            Fault::Starve => self.host.feed(node),
            Fault::Steal => self.host.stop_robbing(node),
            Fault::FullDisk => {
                self.host.out_of_space.remove(&node);
                self.host.revive(node)
            }
            _ if fault.kills() => self.host.revive(node),
            _ => Ok(()),
        };
        self.mark(node, fault, true);
        self.set(node, None);
        copied.and(undone)
    }

    fn may_forget(&mut self, node: Node) -> bool {
        let spec = &self.host.files.spec;
        self.recovering
            .retain(|&other| other != node && !self.host.votes(other));
        let room = spec.unhelpful() + self.recovering.len() < spec.faults();
        room && self.recovering.insert(node)
    }

    /// Notes the fault in force on `node`, and whether senders can still reach a quorum of honest validators.
    fn set(&mut self, node: Node, fault: Option<Fault>) {
        let before = self.is_outage();
        self.down.remove(&node);
        self.down.extend(fault.map(|fault| (node, fault)));
        if let Some(record) = self.record.filter(|_| self.is_outage() != before) {
            record.add(if before { Event::Healed } else { Event::Outage });
        }
    }

    fn is_outage(&self) -> bool {
        let spec = &self.host.files.spec;
        let validators = self
            .down
            .iter()
            // One that is robbed is only slow, and excuses no wait.
            .filter(|&(node, &fault)| matches!(node, Node::Validator(_)) && fault != Fault::Steal)
            .count();
        spec.faulty() + validators > spec.faults()
            || spec
                .gateways()
                .all(|gateway| self.down.contains_key(&gateway))
    }

    fn mark(&self, node: Node, fault: Fault, undone: bool) {
        eprintln!(
            "{:8}{node}: {fault:?}{}",
            "",
            if undone { " is over" } else { "" }
        );
        self.host.monitor.note(&Note::Mark(Mark {
            at_ms: steady_ms(),
            node,
            fault,
            undone,
        }));
    }
}
