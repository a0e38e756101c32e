//! What an attacker can make a validator keep for ever, for each reserve that it gives up, in real bytes.
//!
//! This is a program of its own because it counts every allocation.

use lantern_protocol::{
    Address, Digest, Entry, Life, Parameters, Position, Signed, SignedTransfer, ValidatorId,
    decode, encode,
    wire::{
        Claims, LifeReport, LifeStage, RelayPayload, RelayedMessage, Reply, ReplyFrame, Report,
        ReportedLock, Request, RequestFrame, Survey,
    },
};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{Disk, Event};

/// The most memory, and the most disk, for each reserve.
const LIMIT: u64 = 16_000;

const VICTIM: ValidatorId = 0;
const LIAR: ValidatorId = 3;

/// The attacker's wallets come first. One more is honest, and makes the payments that checkpoints need.
const ATTACKERS: usize = 32;
const HONEST: usize = ATTACKERS;
const BALANCE: u64 = 10_000;

/// A committee, and an attacker that has opened its accounts and staked the same for each.
struct Attack {
    cluster: Cluster,
    stake: u64,
}

impl Attack {
    fn new(validators: usize, stake: u64) -> Self {
        let parameters = Parameters {
            reserve: 1,
            checkpoint_turn_ms: 3_000,
            checkpoint_bytes: 6_000,
            ..Default::default()
        };
        let mut cluster = Cluster::new(Founding::new(
            validators,
            &[BALANCE; ATTACKERS + 1],
            parameters,
        ));
        cluster.corrupt(LIAR, None);
        assert!(cluster.run_until(60_000, |cluster| cluster.is_voting(LIAR)));

        let everyone: Vec<_> = cluster.validators().collect();
        for wallet in (0..ATTACKERS).filter(|_| stake > 0) {
            let address = cluster.founding.address(wallet).stake_address();
            cluster.pay(
                cluster
                    .founding
                    .transfer_to(HONEST, wallet as u64, address, stake),
                &everyone,
            );
        }
        Self { cluster, stake }
    }

    fn depth(&self) -> u64 {
        16 * (1 + self.stake)
    }

    /// A run of a wallet's whole depth. Every `variant` pays other strangers, since each recipient is indexed.
    fn run(&self, wallet: usize, variant: u64) -> impl Iterator<Item = SignedTransfer> {
        (0..self.depth()).map(move |sequence| {
            let stranger = Address(Digest::of(&[&encode(&(wallet as u64, sequence, variant))]).0);
            self.cluster
                .founding
                .transfer_to(wallet, sequence, stranger, 1)
        })
    }

    fn runs(&self, variant: u64) -> Vec<SignedTransfer> {
        let mut runs: Vec<_> = (0..ATTACKERS)
            .flat_map(|wallet| self.run(wallet, variant))
            .collect();
        runs.sort_by_key(|signed| signed.transfer.slot());
        runs
    }

    /// The victim locks whole runs, and the others certify rivals that take the money away.
    fn abandon_locks(&mut self) {
        let runs = self.cluster.batch(&self.runs(0));
        assert_eq!(
            self.cluster.vote(VICTIM, &runs).unwrap().0.shortfalls[..],
            []
        );

        let onward = |wallet| {
            self.cluster
                .founding
                .transfer(wallet, 0, HONEST, BALANCE - 1)
        };
        let rivals = self
            .cluster
            .batch(&Vec::from_iter((0..ATTACKERS).map(onward)));
        let others: Vec<_> = self.cluster.validators().skip(1).collect();
        let certificate = self.cluster.collect(&rivals, &others, &[]);
        self.cluster
            .deliver(VICTIM, Entry::Batch(rivals.batch, certificate))
            .unwrap();
    }

    /// Each validator locks other runs, so every account is frozen.
    fn freeze(&mut self) {
        for validator in self.cluster.validators() {
            let runs = self.cluster.batch(&self.runs(validator.into()));
            self.cluster
                .tell(self.cluster.client(), [validator], Request::Vote(runs));
        }
        self.cluster.run(2_000);
    }

    /// The victim loses its disk. For as long as the liar can keep its recovery going, it reports new rivals.
    fn lie_in_recovery(&mut self) {
        self.cluster.crash(LIAR);
        self.cluster.wipe(VICTIM);
        self.cluster.start(VICTIM);
        self.cluster.run(6_000);

        // In a larger committee the victim can recover without the liar.
        for number in 0..8 {
            let Some(id) = self.await_request_for_report() else {
                assert!(self.cluster.is_voting(VICTIM), "the liar was not asked");
                break;
            };

            let pairs = self
                .runs(1_000 + number)
                .into_iter()
                .zip(self.runs(2_000 + number));
            let held = pairs
                .map(|(signed, conflicting)| ReportedLock {
                    conflicting: Some(conflicting),
                    ..signed.into()
                })
                .collect();
            let page = Report {
                position: Position::default(),
                held,
                more: true,
                yours: None,
            };

            let report = LifeReport {
                life: Life::ZERO,
                stage: LifeStage::Voting,
                floors: Claims::default(),
                turn: 0,
                roster: None,
                page,
            };
            self.answer_as_the_liar(id, Reply::LifeReport(report.into()));
            self.cluster.run(50);
        }

        self.cluster.start(LIAR);
        assert!(
            self.cluster
                .run_until(600_000, |cluster| cluster.is_voting(VICTIM))
        );
    }

    fn answer_as_the_liar(&mut self, id: u64, reply: Reply) {
        let message = RelayedMessage {
            generation: 0,
            to: VICTIM,
            payload: encode(&RelayPayload::Reply(ReplyFrame { id, reply })),
        };
        let founding = &self.cluster.founding;
        let key = &founding.keys[usize::from(LIAR)];
        let relayed = Request::Relayed(Signed::new(&founding.network, LIAR, key, message));
        self.cluster.tell(self.cluster.client(), [VICTIM], relayed);
    }

    /// Meanwhile the liar says that it votes, and holds the victim's claim.
    fn await_request_for_report(&mut self) -> Option<u64> {
        for _ in 0..10 {
            let offer = self.cluster.offer_to_relay();
            let offer = self.cluster.tell(self.cluster.client(), [VICTIM], offer);
            let end = self.cluster.now() + 2_000;
            while let Some((_, Reply::Relayed(relayed))) = self.cluster.await_reply(offer, end) {
                let (LIAR, Ok(RelayPayload::Request(RequestFrame { id, request }))) =
                    (relayed.statement.to, decode(&relayed.statement.payload))
                else {
                    continue;
                };
                let survey = Survey {
                    stage: LifeStage::Voting,
                    claim: None,
                    position: Position::default(),
                    is_lodged: true,
                    your_claim: None,
                    your_end: None,
                };
                match request {
                    Request::LifeReport(..) => return Some(id),
                    Request::Lodge(_) => self.answer_as_the_liar(id, Reply::Survey(survey.into())),
                    _ => {}
                }
            }
        }
        None
    }

    /// The memory and the log that the victim holds after two more checkpoints and a restart, so that no cache is counted.
    fn lasting_bytes(mut self) -> [u64; 2] {
        let cluster = &mut self.cluster;
        let everyone: Vec<_> = cluster.validators().collect();
        let goal = cluster.count(VICTIM, Event::Checkpointed) + 2;
        while cluster.count(VICTIM, Event::Checkpointed) < goal {
            let next = cluster.account(VICTIM, HONEST).next;
            assert!(next < 2_000, "checkpoints have stopped");
            cluster.pay(
                cluster.founding.transfer(HONEST, next, HONEST, 1),
                &everyone,
            );
            cluster.run(400);
        }

        cluster.crash(VICTIM);
        cluster.start(VICTIM);
        cluster.run(20_000);
        assert_eq!(cluster.violations(), [""; 0]);

        let disk = cluster.disk(VICTIM);
        let log: usize = (disk.first()..disk.end())
            .filter_map(|index| disk.record(index))
            .map(|bytes| bytes.len())
            .sum();
        let freed = -allocation_counter::measure(|| cluster.crash(VICTIM)).bytes_current;
        [freed as u64, log as u64]
    }
}

/// Plays `attack`, and checks what it leaves beyond what an idle attacker does.
fn check(validators: usize, stake: u64, attack: fn(&mut Attack)) {
    let calm = Attack::new(validators, stake).lasting_bytes();
    let mut attacked = Attack::new(validators, stake);
    attack(&mut attacked);
    let locks = attacked
        .cluster
        .validator(VICTIM)
        .look(&attacked.cluster.founding.address(0))
        .locks;
    assert!(
        locks.len() as u64 >= attacked.depth() - 1,
        "the attack leaves its locks"
    );

    let attacked = attacked.lasting_bytes();
    let reserves = ATTACKERS as u64 * (1 + stake);
    let [memory, log] = [0, 1].map(|kind| attacked[kind].saturating_sub(calm[kind]) / reserves);
    println!(
        "{validators} validators, stake {stake}: {memory} bytes of memory and {log} of log for each reserve"
    );
    assert!((1_000..=LIMIT).contains(&memory) && (1_000..=LIMIT).contains(&log));
}

#[test]
fn locks_that_a_minority_keeps_for_ever_are_paid_for() {
    check(4, 0, Attack::abandon_locks);
}

#[test]
fn frozen_accounts_are_paid_for() {
    check(4, 0, Attack::freeze);
}

#[test]
fn a_liar_cannot_feed_a_recovering_validator_more_than_was_paid_for() {
    for stake in [0, 2] {
        check(4, stake, |attack| {
            attack.freeze();
            attack.lie_in_recovery();
        });
    }
}

#[test]
fn a_recovery_does_not_multiply_locks_by_the_size_of_the_committee() {
    check(16, 0, |attack| {
        attack.freeze();
        attack.lie_in_recovery();
    });
}
