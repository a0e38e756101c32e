//! Carries out a machine's part of a plan of faults, and notes each one before it happens.
//!
//! A validator that lost its disk counts among the `f` until it votes again. A wipe or a rollback that
//! would make one too many is done as a plain kill, and noted as one.

use super::{Episode, Fault, Mark};
use crate::{
    load::Record,
    measure::{Clock, unix_ms},
    testnet::{Cuts, Host, Node, Note},
};
use anyhow::Result;
use lantern_checker::Event;
use std::collections::{BTreeMap, BTreeSet};

struct Injector<'a> {
    host: &'a mut Host,
    cuts: &'a Cuts,
    record: Option<&'a Record>,
    /// The faults that are in force.
    down: BTreeMap<Node, Fault>,
    recovering: BTreeSet<Node>,
}

/// Injects and undoes the faults of `plan` that fall on `host`. Tells the checker too, if there is a `record`.
pub async fn inject(
    host: &mut Host,
    cuts: &Cuts,
    plan: &[Episode],
    clock: Clock,
    record: Option<&Record>,
) -> Result<()> {
    let local = host.files.nodes();
    let episodes = plan.iter().filter(|episode| local.contains(&episode.node));
    let mut steps: Vec<_> = episodes.flat_map(|it| [(it.from, false, it), (it.until, true, it)]).collect();
    steps.sort_by_key(|&(at, undo, _)| (at, undo));

    let mut injector = Injector { host, cuts, record, down: BTreeMap::new(), recovering: BTreeSet::new() };
    for (at, undo, episode) in steps {
        clock.reach(at).await;
        injector.host.note_deaths();
        if undo { injector.undo(episode.node)? } else { injector.strike(episode.node, episode.fault)? }
    }
    Ok(())
}

impl Injector<'_> {
    fn strike(&mut self, node: Node, fault: Fault) -> Result<()> {
        let forgets = matches!(fault, Fault::Wipe | Fault::Rollback);
        let fault = if forgets && !self.may_forget(node) { Fault::Kill } else { fault };
        self.set(node, Some(fault));
        self.mark(node, fault, false);
        if let (Some(record), Node::Validator(id)) = (self.record, node) {
            let kind = match fault {
                Fault::Pause | Fault::Cut | Fault::Outage => lantern_checker::Fault::Lag,
                Fault::Kill | Fault::Backup => lantern_checker::Fault::Crash,
                Fault::Wipe | Fault::Rollback => lantern_checker::Fault::Amnesia,
            };
            record.add(Event::Fault(id, kind));
        }
        match fault {
            Fault::Pause => self.host.pause(node, true)?,
            Fault::Cut | Fault::Outage => self.cuts.set(node, true),
            Fault::Kill | Fault::Backup | Fault::Wipe | Fault::Rollback => self.host.kill(node),
        }
        match fault {
            Fault::Backup => self.host.back_up(node),
            Fault::Wipe => self.host.wipe(node),
            Fault::Rollback => self.host.roll_back(node),
            _ => Ok(()),
        }
    }

    fn undo(&mut self, node: Node) -> Result<()> {
        let fault = self.down[&node];
        match fault {
            Fault::Pause => self.host.pause(node, false)?,
            Fault::Cut | Fault::Outage => self.cuts.set(node, false),
            Fault::Kill | Fault::Backup | Fault::Wipe | Fault::Rollback => self.host.revive(node)?,
        }
        self.mark(node, fault, true);
        self.set(node, None);
        Ok(())
    }

    fn may_forget(&mut self, node: Node) -> bool {
        let spec = &self.host.files.spec;
        self.recovering.retain(|&other| other != node && !self.host.votes(other));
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
        let validators = self.down.keys().filter(|node| matches!(node, Node::Validator(_))).count();
        spec.faulty() + validators > spec.faults()
            || spec.gateways().all(|gateway| self.down.contains_key(&gateway))
    }

    fn mark(&self, node: Node, fault: Fault, undone: bool) {
        eprintln!("{:8}{node}: {fault:?}{}", "", if undone { " is over" } else { "" });
        self.host.monitor.note(&Note::Mark(Mark { at_ms: unix_ms(), node, fault, undone }));
    }
}
