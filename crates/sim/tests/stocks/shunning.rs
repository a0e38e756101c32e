//! Attacks on the runbook: on whom it names, and on what is left once they are shunned.

use super::*;
use lantern_protocol::SignedBatch;
use lantern_validator_rules::Defences;
use std::ops::Range;

impl Scene {
    /// Step 3 of the runbook.
    fn shun(&mut self, seats: &[ValidatorId]) {
        let defences = Defences {
            deliveries_per_s: 4.try_into().unwrap(),
            shunned: seats.iter().copied().collect(),
        };
        (self.honest.iter()).for_each(|&id| self.cluster.defend(id, defences.clone()));
    }

    /// A batch of its own for each of the next 16 transfers of `senders`, with real votes. Those who `hold_rivals` are shown others.
    fn certify_singly(
        &mut self,
        senders: Range<usize>,
        hold_rivals: &[ValidatorId],
        voters: &[ValidatorId],
    ) -> Vec<(SignedBatch, Certificate)> {
        let founding = self.cluster.founding.clone();
        let (mut rivals, mut batches) = (Vec::new(), Vec::new());
        for sender in senders {
            let next = self.cluster.account(voters[0], sender).next;
            let run = (next..next + 16).map(|at| founding.transfer(sender, at, sender, 1));
            let run = Vec::from_iter(run);
            batches.extend((1..=16).map(|length| self.cluster.batch(&run[..length])));
            rivals.push(founding.transfer(sender, next, sender, 2));
        }

        let latency = std::mem::replace(&mut self.cluster.conditions.latency, 1);
        let (stranger, rivals) = (self.cluster.add_client(), self.cluster.batch(&rivals));
        (self.cluster).tell(stranger, hold_rivals.to_vec(), Request::Vote(rivals));
        let ask = |signed: &SignedBatch| {
            (self.cluster).tell(stranger, voters.to_vec(), Request::Vote(signed.clone()))
        };
        let asked = Vec::from_iter(batches.iter().map(ask));
        let end = self.cluster.now() + 2_000;
        let mut stock = Vec::new();
        for (signed, id) in batches.into_iter().zip(asked) {
            let header = signed.batch.header();
            let mut votes =
                Vec::from_iter((self.liars.iter()).map(|&it| founding.blind_vote(it, &header)));
            for _ in voters {
                if let Some((_, Reply::Vote { vote, .. })) = self.cluster.await_reply(id, end) {
                    votes.push(vote);
                }
            }
            votes.sort_by_key(|vote| vote.voter);
            let certificate = Certificate { header, votes };
            if certificate.covers(&founding.network, 0, header.leaves - 1) {
                stock.push((signed, certificate));
            }
        }
        self.cluster.conditions.latency = latency;
        stock
    }

    /// As an unlisted gateway would: each batch, and then its first certificate.
    fn show(&mut self, victim: ValidatorId, stock: Vec<(SignedBatch, Certificate)>) {
        let stranger = self.cluster.add_client();
        for (signed, _) in &stock {
            (self.cluster).tell(stranger, [victim], Request::Vote(signed.clone()));
        }
        self.cluster.run(100);
        for (_, certificate) in stock {
            (self.cluster).tell(stranger, [victim], Request::Certify(certificate));
        }
    }
}

/// Bug Z4351. A shunned liar still votes in private, and anyone can bring its stock.
#[test]
fn a_shunned_liars_stock_of_small_batches_stops_no_checkpoints() {
    let mut scene = Scene::new(4).starved();
    scene.shun(&scene.liars.clone());
    let mut stock = Vec::new();
    scene.play(3, |scene, left| {
        let victim = scene.signer();
        if left == 14 {
            let first = 3 + 128 * (scene.wall() / TURN % 8) as usize;
            let voters = Vec::from_iter(scene.honest.iter().copied().filter(|id| *id != victim));
            stock = scene.certify_singly(first..first + 128, &[victim], &voters);
            assert_eq!(stock.len(), 2_048);
        } else if left == 5 {
            scene.show(victim, std::mem::take(&mut stock));
        }
    });
}

/// Nobody lies. Each batch's first certificate is free, and only the proposer gets it.
#[test]
fn a_strangers_small_batches_stop_no_checkpoints() {
    Scene::with_liars(4, 0).starved().play(2, |scene, left| {
        if (1..=3).contains(&left) {
            let (first, proposer) = (3 + 128 * left as usize, scene.proposer().unwrap());
            let voters = Vec::from_iter(scene.honest.iter().copied().filter(|id| *id != proposer));
            let fresh = scene.certify_singly(first..first + 128, &[], &voters);
            assert_eq!(fresh.len(), 2_048);
            scene.show(proposer, fresh);
        }
    });
}

/// Bug Z4352. The liar hands a collector transfers whose funds only that collector has yet heard of.
#[test]
fn a_liar_has_no_honest_seat_counted_as_a_withholder() {
    let mut scene = Scene::new(4);
    let (founding, liar) = (scene.cluster.founding.clone(), scene.liars[0]);
    for collector in [0, 1] {
        let payers = (0..256).map(|nth| 3 + 2 * (256 * usize::from(collector) + nth));
        let credits = Vec::from_iter(
            payers
                .clone()
                .map(|at| founding.transfer(at + 1, 0, at, 90)),
        );
        let spends = Vec::from_iter(payers.map(|at| founding.transfer(at, 0, at + 1, 150)));

        scene.cluster.conditions.latency = 1;
        let credits = scene.cluster.batch(&credits);
        let certificate = scene.cluster.collect(&credits, &[0, 1], &[liar]);
        scene.cluster.conditions.latency = 100;
        let (credits, spends) = (
            Entry::Batch(credits.batch, certificate),
            scene.cluster.batch(&spends),
        );
        scene.cluster.deliver(collector, credits).unwrap();
        (scene.cluster).tell(liar, [collector], Request::Finish(spends));
        scene.cluster.run(15_000);
    }
    let withheld = scene.withheld();
    assert!(
        withheld.iter().all(|it| it[2] == 0),
        "seat 2 is framed: {withheld:?}"
    );
}

/// Bug Z4352. Seat 2 signs some transfers, and is then `away`. Seat 3 holds rivals, so every try fails for want of seat 2.
fn frame_a_seat_that_is_away(leave: fn(&mut Cluster), away: Millis) {
    let mut scene = Scene::with_liars(4, 0);
    scene.cluster.conditions.latency = 1;
    let founding = scene.cluster.founding.clone();
    let [ours, rivals] = [1, 2].map(|amount| {
        let transfers = Vec::from_iter((3..67).map(|at| founding.transfer(at, 0, at, amount)));
        scene.cluster.batch(&transfers)
    });
    let cluster = &mut scene.cluster;
    cluster.vote(3, &rivals).unwrap();
    let certificate = cluster.collect(&ours, &[0, 1, 2], &[]);
    leave(cluster);
    cluster.run(away);
    assert!(cluster.count(0, Event::Finished) + cluster.count(1, Event::Finished) > 0);

    let stock = Entry::Batch(ours.batch, certificate);
    cluster.deliver(0, stock).unwrap();
    cluster.run(4_000);
    cluster.pause(2, 0);
    cluster.start(2);
    cluster.run(30_000);
    assert_eq!(scene.withheld(), [[0; 4]; 4]);
}

#[test]
fn nor_one_that_was_down_or_paused() {
    for away in [2_000, 30_000] {
        frame_a_seat_that_is_away(|cluster| cluster.crash(2), away);
        frame_a_seat_that_is_away(|cluster| cluster.pause(2, 1_000_000), away);
    }
}

/// What it costs to shun the wrong seat. Every quorum needs the shunned seat, whose feed nobody can follow.
#[test]
fn reads_wait_while_an_honest_seat_is_shunned_beside_a_dark_liar() {
    let mut scene = Scene::new(4);
    let defences = Defences {
        shunned: [2].into(),
        ..Defences::default()
    };
    (0..2).for_each(|id| scene.cluster.defend(id, defences.clone()));
    let stock = scene.put_by(3..4, 2);
    assert!(scene.cluster.read(0, &[0, 1, 2]).is_some());
    scene.deliver(2, stock);
    scene.cluster.run(60_000);
    assert_eq!(scene.cluster.read(0, &[0, 1, 2]), None);
    (0..2).for_each(|id| scene.cluster.defend(id, Defences::default()));
    assert!(scene.cluster.read(0, &[0, 1, 2]).is_some());
}

/// What the fix of Z4351 costs: most of an unlisted gateway's certificates are dropped, so validators finish its payments.
#[test]
fn an_unlisted_gateways_payments_settle_while_a_liar_is_shunned() {
    let mut scene = Scene::new(4);
    scene.shun(&scene.liars.clone());
    let (cluster, honest) = (&mut scene.cluster, scene.honest.clone());
    for payer in 3..1_003 {
        let batch = cluster.batch(&[cluster.founding.transfer(payer, 0, 0, 1)]);
        let certificate = cluster.collect(&batch, &honest, &[]);
        assert!(certificate.covers(&cluster.founding.network, 0, 0));
        cluster.tell(
            cluster.client(),
            honest.clone(),
            Request::Certify(certificate),
        );
    }
    assert!(cluster.count(0, Event::Shed) > 0);
    let has_all = |it: &Cluster| honest.iter().all(|&id| it.account(id, 0).balance == 1_100);
    assert!(cluster.run_until(3_000, has_all));
}
