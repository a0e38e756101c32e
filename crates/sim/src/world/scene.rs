//! What every actor shares: the cluster, the plan, and the record.

use super::{
    Options, Outcome, TIMEOUT,
    plan::{Plan, Role},
};
use crate::{Cluster, Founding, Party, cluster::Observation, dice::Dice};
use lantern_checker::{Act, Checker, Comparison, Event, Fault, Ledger, Setup};
use lantern_protocol::{
    Address, BASE_DEPTH, Millis, Receipt, SignedTransfer, Slot, Transfer, ValidatorId, encode,
};
use std::collections::BTreeMap;

pub struct Scene {
    pub cluster: Cluster,
    pub plan: Plan,
    pub dice: Dice,
    /// Whether attackers sign openings.
    pub has_lanes: bool,
    pub lists_gateways: bool,
    /// If operators draft rosters: the number of the one that must open in the calm.
    pub roster_goal: Option<u16>,
    /// Whether their drafts give seats new keys.
    pub changes_keys: bool,
    checker: Checker,
    /// How many committees the checker has been told of.
    committees: usize,
    /// The transfers that must settle, each with its recipient.
    pub owed: BTreeMap<Slot, Address>,
    /// Receipts that attackers have shown to the wallets that they pay, which may spend the money.
    pub shown: Vec<Receipt>,
    /// The transfers for which attackers hold receipts.
    pub pocketed: Vec<Transfer>,
    /// The wallets that someone wants read at once.
    pub to_read: Vec<usize>,
    /// Transfers that attackers want to hand to the ordinary gateways.
    pub to_submit: Vec<Vec<SignedTransfer>>,
    /// How many attackers keep validators from finishing each other's locks.
    pub kept_apart: usize,
    /// When each validator that is down starts again.
    restarts: BTreeMap<Party, Millis>,
}

impl Scene {
    pub fn new(plan: Plan, options: Options) -> Self {
        let mut dice = plan.dice.clone();
        let founding = Founding::new(plan.validators, &plan.balances, plan.parameters.clone());
        let setup = Setup {
            genesis: encode(founding.network.genesis()),
            liars: plan.faulty.keys().copied().collect(),
            patience: TIMEOUT * 1_000,
            sees_every_vote: true,
            ..Setup::default()
        };

        let mut cluster = Cluster::stopped(founding, plan.conditions, dice.any());
        cluster.narrates = options.narrate;
        cluster.narrate(format_args!("{plan:?}"));
        for (&validator, role) in &plan.faulty {
            cluster.corrupt(
                validator,
                if let Role::Liar(kind) = role {
                    Some(*kind)
                } else {
                    None
                },
            );
        }

        plan.honest
            .iter()
            .for_each(|&validator| cluster.start(validator));
        if options.cramped {
            cluster.starve(dice.pick(&plan.honest), dice.pick(&[1, 10, 50]));
        }
        if options.sluggish {
            for &validator in &plan.honest {
                cluster.starve(validator, dice.pick(&[1, 10, 50]));
            }
            for &liar in plan.faulty.keys() {
                cluster.keep_fetches_unread(liar);
            }
        }
        if plan.validators == 100 {
            cluster.reach("full_committee");
        }

        let checker = Checker::new(setup).expect("the genesis is well formed");
        let (owed, shown, pocketed, to_read, to_submit, restarts) = Default::default();
        let mut scene = Self {
            cluster,
            plan,
            dice,
            has_lanes: options.lanes,
            lists_gateways: options.listed,
            roster_goal: options.rosters.then_some(1),
            kept_apart: 0,
            changes_keys: options.keys,
            checker,
            committees: 1,
            owed,
            shown,
            pocketed,
            to_read,
            to_submit,
            restarts,
        };
        scene.record(&Event::Outage);
        scene
    }

    pub fn now(&self) -> Millis {
        self.cluster.now()
    }

    pub fn is_stormy(&self) -> bool {
        self.now() < self.plan.storm
    }

    /// Whether something that comes every `gap`, on average, comes in this step.
    pub fn happens(&mut self, gap: Millis) -> bool {
        self.dice.within(1..=gap) <= super::STEP
    }

    pub fn record(&mut self, event: &Event) {
        self.record_sightings();
        self.checker.record(self.now() * 1_000, event);
    }

    pub fn record_sightings(&mut self) {
        let at = self.now() * 1_000;
        for committee in (self.cluster.founding.network.committees()).skip(self.committees) {
            let keys = committee.members().iter().map(|member| member.key.0);
            (self.checker).record(at, &Event::Committee(committee.number(), keys.collect()));
            self.committees += 1;
        }
        for observation in self.cluster.watch.observations.drain(..) {
            let event = match observation {
                Observation::Batch(batch) => Event::Batch(encode(&batch)),
                Observation::Vote(header, vote) => Event::Vote(encode(&(header, vote))),
            };
            self.checker.record(at, &event);
        }
    }

    pub fn sign(
        &mut self,
        from: usize,
        sequence: u64,
        to: usize,
        amount: u64,
        act: Act,
    ) -> SignedTransfer {
        let signed = self.cluster.founding.transfer(from, sequence, to, amount);
        self.cluster.narrate(format_args!(
            "{act:?}: wallet {from} #{sequence} pays {amount} to {to}"
        ));
        self.send(signed, act)
    }

    /// Tells the checker that `signed` exists, and what its sender means by it.
    pub fn send(&mut self, signed: SignedTransfer, act: Act) -> SignedTransfer {
        self.record(&Event::Sent(signed.transfer.to_bytes(), act));
        if matches!(act, Act::Pay | Act::Abandon) {
            self.owe(&signed.transfer);
        }
        signed
    }

    pub fn owe(&mut self, transfer: &Transfer) {
        self.owed.insert(transfer.slot(), transfer.recipient);
    }

    /// Tells the checker of a fault, and cuts the validator's power for `span`.
    pub fn take_down(&mut self, validator: ValidatorId, fault: Fault, span: Millis) {
        self.cluster.narrate(format_args!(
            "validator {validator}: {fault:?}, for {span} ms"
        ));
        self.record(&Event::Fault(validator, fault));
        self.cluster.crash(validator);
        self.restarts.insert(validator, self.now() + span);
    }

    pub fn restart_crashed(&mut self) {
        let now = self.now();
        let is_stormy = self.is_stormy();
        for (validator, _) in self
            .restarts
            .extract_if(.., |_, at| *at <= now || !is_stormy)
        {
            self.cluster.start(validator);
        }
    }

    pub fn accounts(&self, validator: ValidatorId) -> Vec<u8> {
        self.cluster
            .validator(validator)
            .accounts()
            .flat_map(encode)
            .collect()
    }

    pub fn violate(&mut self, how: String) {
        self.cluster.watch.violations.push(how);
    }

    /// Checks that an honest validator holds no lock that was not paid for.
    pub fn check_depths(&mut self, validator: ValidatorId) {
        for wallet in 0..self.plan.balances.len() {
            let look = self
                .cluster
                .validator(validator)
                .look(&self.cluster.founding.address(wallet));
            let paid_for = look.account.map_or(0..0, |account| {
                account.next..account.next + u64::from(look.depth)
            });
            if look
                .locks
                .iter()
                .any(|lock| !paid_for.contains(&lock.transfer.sequence))
            {
                self.violate(format!(
                    "Depth: validator {validator} holds a lock beyond wallet {wallet}'s depth"
                ));
            }

            if look.locks.len() > BASE_DEPTH.into() {
                self.cluster.reach("staked_locks");
            }
        }
    }

    pub fn judge(mut self, calm: Millis) -> Outcome {
        self.record_sightings();
        let (running, stopped): (Vec<ValidatorId>, Vec<ValidatorId>) =
            (self.plan.honest.iter()).partition(|&&id| self.cluster.is_running(id));
        for id in stopped {
            self.violate(format!(
                "P9 Catch-up: validator {id} is not running at the end"
            ));
        }
        for &validator in &running {
            self.check_depths(validator);
        }

        let ledger = |accounts: &[u8]| {
            let mut ledger = Ledger::new(Comparison::Exact);
            ledger.add(accounts);
            ledger
        };
        let opening: Vec<_> = self
            .cluster
            .founding
            .accounts
            .iter()
            .flat_map(encode)
            .collect();

        let finals: Vec<_> = running
            .iter()
            .map(|&id| (id, ledger(&self.accounts(id))))
            .collect();
        for id in self.cluster.validators() {
            if self.cluster.is_running(id) {
                let status = self.cluster.validator(id).status();
                (self.cluster).narrate(format_args!("validator {id}: {status:?}"));
            }
        }

        let mut violations = self
            .checker
            .finish()
            .judge(&ledger(&opening), finals)
            .violations();
        violations.append(&mut self.cluster.watch.violations);
        Outcome {
            violations,
            trace: self.cluster.trace(),
            paths: self.cluster.paths,
            calm,
        }
    }
}
