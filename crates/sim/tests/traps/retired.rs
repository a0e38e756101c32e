//! What liars can do with the signatures of others: those of retired keys, and ballots that honest validators gave them.

use super::{
    anchors::bob_pays,
    keys::{replace, succeeds},
    lives::of_four,
    *,
};
use lantern_protocol::{
    Account, Certificate, Checkpoint, ChunkWriter, Digest, Life, LineupId, Occasion, Signed,
    SignedBatch, StateClaim,
    wire::{Delivery, Reply, Request, RequestFrame},
};
use lantern_validator_rules::{Audience, Effect, Input, Machine, Time, Validator};
use std::collections::BTreeMap;

fn is_lost(request: &Request) -> bool {
    matches!(request, Request::Ballot(_) | Request::Endorse(_))
}

/// A liar that neither gives nor counts ballots and signatures on states. It tells every peer what `lie` makes of each input.
struct Liar<F> {
    inner: Box<dyn Machine>,
    lie: F,
    says: Vec<Request>,
}

fn lie(cluster: &mut Cluster, lie: impl FnMut(Time, &Input) -> Vec<Request> + Send + 'static) {
    let says = Vec::new();
    cluster.wrap(LIAR, |inner| Box::new(Liar { inner, lie, says }));
    cluster.spread_over_regions();
}

impl<F: FnMut(Time, &Input) -> Vec<Request> + Send> Machine for Liar<F> {
    fn handle(&mut self, now: Time, input: Input) {
        self.says.extend((self.lie)(now, &input));
        if !matches!(&input, Input::Request(_, it) if is_lost(&it.request)) {
            self.inner.handle(now, input);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        let say = |request| Effect::Request(Audience::All, RequestFrame { id: 0, request });
        let mut own = std::iter::from_fn(|| self.inner.poll());
        (self.says.pop().map(say)).or_else(|| {
            own.find(|it| !matches!(it, Effect::Request(_, it) if is_lost(&it.request)))
        })
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// Bug Z4801. The liar asks for two validators' ballots under a lineup of its own, and repeats those at every tick. Each would
/// take the place of the one that a tally needs.
#[test]
fn a_liar_cannot_keep_its_seat_by_repeating_ballots() {
    let mut cluster = of_four();
    cluster.skew(2, -500);
    let life = |&seat| Life::new(0, (seat == LIAR).into()).unwrap();
    let (own, mut heard) = (Lineup::new(0, ALL.iter().map(life)), BTreeMap::new());
    lie(&mut cluster, move |_, input| match input {
        Input::Request(_, ask) => match &ask.request {
            Request::WantBallot(ballot, _) => vec![Request::WantBallot(*ballot, own.clone())],
            Request::Ballot(it) if it.signer < 2 => {
                heard.insert((it.signer, it.statement.step), it.clone());
                Vec::new()
            }
            _ => Vec::new(),
        },
        Input::Tick => heard.values().cloned().map(Request::Ballot).collect(),
        _ => Vec::new(),
    });

    let draft = cluster.draft_of_keys(0, &[LIAR]);
    for id in [0, 1] {
        cluster.approve(id, Some(&draft));
    }
    cluster.run(2_500);
    replace(&mut cluster, &[LIAR], HONEST);
}

/// Bug Z4801. The retired key signs for a turn to come, which would push out its successor's signature, and then for the first
/// moment of this one, which would keep it out.
#[test]
fn a_retired_key_and_a_liar_stop_no_checkpoint() {
    let mut cluster = of_four();
    replace(&mut cluster, &[0], ALL);
    succeeds(&mut cluster, 0);
    let (network, retired) = (cluster.founding.network.clone(), cluster.founding.key(0, 0));
    lie(&mut cluster, move |now, input| {
        let turn = network.parameters().checkpoint_turn_ms;
        let (state, lineup) = (network.genesis().state, LineupId::ZERO);
        let sign = |time| {
            Signed::new(
                &network,
                0,
                &retired,
                StateClaim {
                    time,
                    state,
                    lineup,
                },
            )
        };
        let times = [(now.wall + turn / 2) / turn * turn, now.wall + 2 * turn];
        match input {
            Input::Tick => times.map(sign).map(Request::Endorse).into(),
            _ => Vec::new(),
        }
    });

    let made = |it: &Cluster| {
        HONEST
            .iter()
            .all(|&id| it.count(id, Event::Checkpointed) > 1)
    };
    let mut payments = (0..100).map(|_| {
        bob_pays(&mut cluster, HONEST);
        cluster.run_until(400, made)
    });
    assert!(payments.any(|is_made| is_made), "checkpoints have stopped");
}

/// The receipt for the first transfer of `batch`, once the keys that `seats` had in its committee have added to `votes`.
fn forge(
    cluster: &Cluster,
    batch: &SignedBatch,
    mut votes: Certificate,
    seats: &[ValidatorId],
) -> Receipt {
    let forged = |&seat| cluster.founding.blind_vote(seat, &votes.header);
    let forged = Vec::from_iter(seats.iter().map(forged));
    votes.votes.extend(forged);
    votes.votes.sort_by_key(|vote| vote.voter);
    Cluster::receipt(batch, 0, &votes)
}

/// The seats of `HONEST` have new keys, which have made no checkpoint.
fn with_no_new_checkpoint() -> Cluster {
    let mut cluster = of_four();
    for &seat in HONEST {
        replace(&mut cluster, &[seat], ALL);
        succeeds(&mut cluster, seat);
    }
    assert!(
        ALL.iter()
            .all(|&id| cluster.validator(id).snapshot().is_none())
    );
    cluster
}

/// The same, once they have made one.
fn with_three_new_keys() -> Cluster {
    let mut cluster = with_no_new_checkpoint();
    prune(&mut cluster, ALL, 1);
    cluster
}

/// Bug Z4804. Every key in office is honest, and Alice has signed nothing.
#[test]
#[should_panic(expected = "retired keys have spent Alice's money")]
fn a_quorum_of_retired_keys_moves_no_money() {
    let mut cluster = with_three_new_keys();
    let mut theft = cluster.founding.transfer(ALICE, 0, RIVAL, 100);
    theft.signature = Default::default();
    let batch = cluster.batch_under(Lineup::ZERO, &[theft]);
    let none = cluster.collect(&batch, &[], &[]);
    let receipt = forge(&cluster, &batch, none, HONEST);
    _ = cluster.deliver(0, receipt);
    cluster.run(5_000);
    let balance = cluster.read(ALICE, ALL).unwrap().amount;
    assert_eq!(balance, 100, "retired keys have spent Alice's money");
}

/// A liar in office shows a checkpoint that the founders' keys of `HONEST` have signed, in which Rival has all of Alice's
/// money, and so much that is `made` up. It has many more transfers than the true one. The liar serves its blobs.
fn show_forged_checkpoint(cluster: &mut Cluster, made: u64) {
    let network = cluster.founding.network.clone();
    let mut rows = Vec::from_iter(cluster.validator(LIAR).accounts().copied());
    let alice = cluster.founding.address(ALICE);
    let taken = rows.iter_mut().find(|row| row.address == alice).unwrap();
    taken.debited = taken.balance.into();
    let taken = std::mem::take(&mut taken.balance);
    rows.push(Account {
        address: cluster.founding.address(RIVAL),
        next: 1_000,
        balance: taken + made,
        debited: 0,
    });
    rows.sort_by_key(|row| row.address);

    let mut blobs = BTreeMap::new();
    let put = &mut |name, bytes: &[u8]| drop(blobs.insert(name, bytes.to_vec()));
    let mut writer = ChunkWriter::new(network.parameters().chunk_accounts);
    rows.iter().for_each(|row| writer.push(row, put));
    let claim = StateClaim {
        time: cluster.time(LIAR).wall,
        state: writer.finish(put),
        lineup: LineupId::ZERO,
    };
    let sign = |&seat| Signed::new(&network, seat, &cluster.founding.key(seat, 0), claim);
    let signatures = HONEST.iter().map(sign).map(|it| (it.signer, it.signature));
    let checkpoint = Checkpoint {
        claim,
        signatures: signatures.collect(),
    };
    cluster.wrap(LIAR, |inner| {
        Box::new(Showing {
            inner,
            checkpoint,
            blobs,
            asked: BTreeMap::new(),
        })
    });
}

/// A liar that shows a checkpoint of its choice.
struct Showing {
    inner: Box<dyn Machine>,
    checkpoint: Checkpoint,
    blobs: BTreeMap<Digest, Vec<u8>>,
    /// The blob that each request asks for, by its id.
    asked: BTreeMap<u64, Digest>,
}

impl Machine for Showing {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Request(_, ask) = &input
            && let Request::Blob(name) = ask.request
        {
            self.asked.insert(ask.id, name);
        }
        self.inner.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.inner.poll()?;
        if let Effect::Reply(_, answer) = &mut effect {
            let asked = self.asked.remove(&answer.id);
            if let Some(blob) = asked.and_then(|name| self.blobs.get(&name)) {
                answer.reply = Reply::Blob(blob.clone());
            } else if let Reply::Page(page) = &mut answer.reply {
                page.checkpoint = Some(self.checkpoint.clone());
            }
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

#[track_caller]
fn rival_gets_nothing(cluster: &mut Cluster) {
    cluster.run(10_000);
    for &id in HONEST {
        let balance = cluster.account(id, RIVAL).balance;
        assert_eq!(balance, 0, "a forged checkpoint is installed");
    }
    prune(cluster, HONEST, 1);
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Bug Z7670.
#[test]
fn a_quorum_of_retired_keys_and_a_liar_make_no_money() {
    let mut cluster = with_no_new_checkpoint();
    show_forged_checkpoint(&mut cluster, 1_000_000);
    rival_gets_nothing(&mut cluster);
}

/// Bug Z7670.
#[test]
fn an_earlier_committees_checkpoint_replaces_no_later_ones() {
    let mut cluster = with_three_new_keys();
    show_forged_checkpoint(&mut cluster, 0);
    rival_gets_nothing(&mut cluster);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    rival_gets_nothing(&mut cluster);
}

/// Bug Z4804.
#[test]
#[should_panic(expected = "a forged checkpoint is installed")]
fn nor_does_it_replace_the_genesis() {
    let mut cluster = with_no_new_checkpoint();
    show_forged_checkpoint(&mut cluster, 0);
    rival_gets_nothing(&mut cluster);
}

/// Until the new keys make a checkpoint, a newcomer needs the old ones'.
#[test]
fn a_newcomer_installs_a_closed_committees_true_checkpoint() {
    let mut cluster = of_four();
    prune(&mut cluster, ALL, 6);
    replace(&mut cluster, &[0], ALL);
    succeeds(&mut cluster, 0);
    let snapshot = cluster.validator(0).snapshot().unwrap();
    assert_eq!(snapshot.checkpoint.claim.lineup.committee, 0);
    assert_eq!(cluster.account(0, BOB), cluster.account(1, BOB));
}

/// The true receipt of a slot, and a second one. The liar has put by the vote of an honest validator for the loser. Then one key
/// is retired, and leaks.
fn with_a_second_receipt() -> (Cluster, [Receipt; 2]) {
    let mut cluster = of_four();
    scatter(&mut cluster);
    let lost = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let put_by = cluster.collect(&lost, &[1], &[LIAR]);
    let won = cluster.founding.transfer(ALICE, 0, RIVAL, 100);
    let paid = cluster.pay(won, &[0, 2, LIAR]);
    cluster.heal();
    replace(&mut cluster, &[0], ALL);
    succeeds(&mut cluster, 0);
    settles(&mut cluster, HONEST, RIVAL, 100);

    let forged = forge(&cluster, &lost, put_by, &[0]);
    forged.verify(&cluster.founding.network).unwrap();
    (cluster, [paid, forged])
}

/// Bug Z6003. A share leaves only on the answer `Settled`.
#[test]
fn honest_keys_shorten_only_the_receipt_that_settled() {
    let (mut cluster, receipts) = with_a_second_receipt();
    for &signer in HONEST {
        let shares = receipts.clone().map(|receipt| {
            let request = Request::Shorten(receipt.into(), Occasion::Lineup(cluster.lineup()));
            cluster.ask(signer, request).unwrap() == Reply::Delivered(Delivery::Settled)
        });
        assert_eq!(shares, [true, false], "at validator {signer}");
    }
}

/// Bug Z4804.
#[test]
#[should_panic(expected = "a forged receipt is called settled")]
fn a_delivery_exposes_a_receipt_that_a_retired_key_has_completed() {
    let (mut cluster, [_, receipt]) = with_a_second_receipt();
    let answer = cluster.deliver(2, receipt);
    assert_ne!(
        answer,
        Ok(Delivery::Settled),
        "a forged receipt is called settled"
    );
}
