//! The cheapest attacks: before each cut, one victim is given a receipt for each of many transfers. All votes but the liars' are real.

use super::*;
use lantern_protocol::{InclusionBuilder, Receipt};
use lantern_validator_rules::Defences;
use std::ops::Range;

/// Among four, a twentieth of a core stands for certificates of 67 signatures on a whole one.
const SLOWDOWN: u64 = 20;

impl Scene {
    pub(super) fn starved(mut self) -> Self {
        for &id in &self.honest {
            self.cluster.starve(id, SLOWDOWN);
        }
        self
    }

    /// A receipt for each of the next 16 transfers of `senders`. The validators that `hold_rivals` are shown other transfers.
    /// There are none if the last are still unsettled.
    fn prove(&mut self, senders: Range<usize>, hold_rivals: &[ValidatorId]) -> Vec<Entry> {
        let founding = self.cluster.founding.clone();
        let mut voters = self.honest.clone();
        voters.retain(|id| !hold_rivals.contains(id));
        let runs = |length, amount| -> Vec<_> {
            let run = |sender| {
                let next = self.cluster.account(voters[0], sender).next;
                (next..next + length).map(move |at| (sender, at))
            };
            let slots = senders.clone().flat_map(run);
            let pay = |(sender, at)| founding.transfer(sender, at, sender, amount);
            slots.map(pay).collect()
        };
        let (ours, rivals) = (runs(16, 1), runs(1, 2));
        let (signed, rivals) = (self.cluster.batch(&ours), self.cluster.batch(&rivals));

        let latency = std::mem::replace(&mut self.cluster.conditions.latency, 1);
        let client = self.cluster.add_client();
        (self.cluster).tell(client, hold_rivals.iter().copied(), Request::Vote(rivals));
        voters.truncate(founding.network.quorum() - self.liars.len());
        let certificate = self.cluster.collect(&signed, &voters, &self.liars);
        self.cluster.conditions.latency = latency;

        let builder = InclusionBuilder::new(&signed.batch);
        let is_covered = |leaf: &usize| {
            certificate.covers(&founding.network, *leaf as u16 / 16, *leaf as u16 % 16)
        };
        let receipt = |leaf: usize| {
            // A liar's vote covers no more than it must, or a voter would settle the whole batch from one receipt.
            let mut certificate = certificate.clone();
            let short = |run: usize| Shortfall {
                run: run as u16,
                accepted: if run == leaf / 16 {
                    leaf as u16 % 16 + 1
                } else {
                    0
                },
            };
            if let Some(&liar) = self.liars.last() {
                let (key, shortfalls) = (
                    &founding.keys[usize::from(liar)],
                    (0..senders.len()).map(short),
                );
                let vote = Vote::new(
                    &founding.network,
                    liar,
                    key,
                    &certificate.header,
                    shortfalls.collect(),
                );
                *certificate.votes.last_mut().unwrap() = vote;
            }
            let inclusion = builder.inclusion(leaf);
            Receipt {
                inclusion,
                certificate,
            }
        };
        let leaves = (0..ours.len()).filter(is_covered);
        leaves.map(|leaf| receipt(leaf).into()).collect()
    }

    /// The same for a stock: `f` honest validators hold rivals, and `victim` is the first.
    pub(super) fn put_by(&mut self, senders: Range<usize>, victim: ValidatorId) -> Vec<Entry> {
        let mut hold_rivals = self.honest.clone();
        hold_rivals.sort_by_key(|id| *id != victim);
        hold_rivals.truncate(self.liars.len());
        self.prove(senders, &hold_rivals)
    }

    pub(super) fn list(&mut self, victim: ValidatorId, receipts: Vec<Entry>) {
        let mut feeds = self.feeds.lock().unwrap();
        let feed = feeds.entry((self.liars[0], victim)).or_default();
        for receipt in receipts {
            let listing = receipt.listing(&self.cluster.founding.network);
            feed.unsent.insert(listing.id(), receipt);
            feed.listed.push(listing);
        }
    }

    /// What each honest validator has counted against each seat.
    pub(super) fn withheld(&self) -> Vec<Vec<u64>> {
        let counts = |&id| self.cluster.validator(id).conduct().peers.into_iter();
        let counts = self.honest.iter().map(counts);
        counts
            .map(|peers| peers.map(|peer| peer.withheld).collect())
            .collect()
    }

    #[track_caller]
    fn assert_exactly_the_liars_are_counted(&self) {
        let withheld = self.withheld();
        for seat in self.cluster.validators() {
            let witnesses = withheld
                .iter()
                .filter(|it| it[usize::from(seat)] > 0)
                .count();
            match self.liars.contains(&seat) {
                true => assert!(witnesses > self.liars.len(), "seat {seat}: {withheld:?}"),
                false => assert_eq!(witnesses, 0, "seat {seat}: {withheld:?}"),
            }
        }
    }

    pub(super) fn deliver(&mut self, victim: ValidatorId, receipts: Vec<Entry>) {
        let stranger = self.cluster.add_client();
        for receipt in receipts {
            (self.cluster).tell(stranger, [victim], Request::Deliver(receipt));
        }
    }
}

/// Bug Z3601. Nobody lies. The proposer does not vote, so it logs each receipt by itself, and its signers finish the transfers.
#[test]
fn a_strangers_receipts_stop_no_checkpoints() {
    Scene::with_liars(4, 0).starved().play(2, |scene, left| {
        if (1..=3).contains(&left) {
            let (first, honest) = (3 + 128 * left as usize, scene.honest.clone());
            let proposer = scene.proposer().unwrap();
            scene.honest.retain(|id| *id != proposer);
            let receipts = scene.prove(first..first + 128, &[]);
            scene.honest = honest;
            scene.deliver(proposer, receipts);
        }
    });
}

/// In each turn 128 accounts put a stock by. It is spent before the cut, by a stranger and through the liar's feed.
fn spend_stocks(scene: Scene, most: usize) {
    let mut stock = Vec::new();
    scene.play(most, |scene, left| {
        let victim = scene.signer();
        if left == 14 {
            let first = 3 + 128 * (scene.wall() / TURN % 8) as usize;
            stock = scene.put_by(first..first + 128, victim);
        } else if left == 5 {
            scene.list(victim, stock.clone());
            scene.deliver(victim, std::mem::take(&mut stock));
        }
    });
}

/// Bug L2.
#[test]
#[should_panic(expected = "no checkpoint in 3 turns")]
fn a_liars_stock_of_receipts_stops_no_checkpoints() {
    spend_stocks(Scene::new(4).starved(), 3);
}

#[test]
fn nor_does_it_once_operators_shun_the_liar_and_lower_the_meter() {
    let mut scene = Scene::new(4).starved();
    let defences = Defences {
        deliveries_per_s: 4.try_into().unwrap(),
        shunned: scene.liars.iter().copied().collect(),
    };
    (scene.honest.iter()).for_each(|&id| scene.cluster.defend(id, defences.clone()));
    spend_stocks(scene, 2);
}

/// Puts a stock by, and spends it after a `wait`.
fn count_withholders(validators: usize, wait: Millis) {
    let mut scene = Scene::new(validators);
    scene.cluster.conditions.latency = 100;
    for senders in (3..).step_by(2).take(validators / 2) {
        let mut stock = scene.put_by(senders..senders + 2, 0);
        stock.retain(|receipt| receipt.transfers().len() == 16);
        assert_eq!(stock.len(), 2);
        scene.cluster.run(wait);
        scene.deliver(0, stock);
    }
    scene.cluster.run(10_000);
    scene.assert_exactly_the_liars_are_counted();
}

#[test]
fn a_stock_counts_against_exactly_the_liars() {
    count_withholders(4, 3_000);
    count_withholders(31, 2_000);
}

/// The victim's lock is beaten before anyone has a proof, so the account is never frozen. Nobody can fetch from it for a while,
/// as if it had thousands of receipts.
#[test]
fn so_does_a_rival_that_is_beaten_at_once() {
    for validators in [4, 31] {
        let mut scene = Scene::new(validators);
        scene.cluster.conditions.latency = 100;
        let victims = scene.honest[..scene.liars.len()].to_vec();
        let defences = Defences {
            shunned: victims.iter().copied().collect(),
            ..Defences::default()
        };
        (scene.honest.iter()).for_each(|&id| scene.cluster.defend(id, defences.clone()));
        let mut stock = scene.prove(3..11, &victims);
        stock.retain(|receipt| receipt.transfers().len() == 16);
        (victims.iter()).for_each(|&victim| scene.deliver(victim, stock.clone()));

        scene.cluster.run(12_000);
        assert_eq!(
            scene
                .cluster
                .validator(scene.liars[0] - 1)
                .status()
                .contested,
            0
        );
        (scene.honest.iter()).for_each(|&id| scene.cluster.defend(id, Defences::default()));
        scene.cluster.run(6_000);
        scene.assert_exactly_the_liars_are_counted();
    }
}

/// A collector that has a run's first receipts tries the rest, and an honest signer that lacks those refuses it for the gap.
#[test]
fn receipts_that_are_dripped_count_against_no_honest_signer() {
    let mut scene = Scene::new(4);
    scene.cluster.conditions.latency = 300;
    let stock = scene.put_by(3..35, 0);
    scene.cluster.run(3_000);
    for length in 1..=16 {
        let receipts = stock.iter().filter(|it| it.transfers().len() == length);
        scene.deliver(1, receipts.cloned().collect());
        scene.cluster.run(700);
    }
    scene.cluster.run(10_000);
    scene.assert_exactly_the_liars_are_counted();
}
