//! Rosters give seats new keys. Validator 3 lies only by what the test signs for it.

use super::{
    anchors::bob_pays,
    floors::Editor,
    lives::{certify, life, of_four},
    reboots::reboot,
    *,
};
use lantern_gateway_rules::{Call, Response};
use lantern_protocol::{
    Batch, CompactProof, Counters, Invalid, Life, Nonce, Position, Query, Read, ReadBarrier,
    Signed, Step, encode,
    wire::{Claims, RelayPayload, RelayedMessage, Reply, Request, RequestError, RequestFrame},
};
use lantern_sim::ScriptedGateway;
use lantern_validator_rules::{Effect, Input, Machine, Record, Time, Validator};

/// Has the operators of `voters` give each of `seats` its next key, and waits until those have opened that.
pub(super) fn replace(cluster: &mut Cluster, seats: &[ValidatorId], voters: &[ValidatorId]) {
    let draft = cluster.draft_of_keys(voters[0], seats);
    (voters.iter()).for_each(|&id| cluster.approve(id, Some(&draft)));
    let has_it = |it: &Cluster, id| it.is_running(id) && it.rosters(id).id() == draft.id();
    let is_open = |it: &Cluster| voters.iter().all(|&id| has_it(it, id));
    assert!(cluster.run_until(30_000, is_open), "the roster opens");
}

pub(super) fn succeeds(cluster: &mut Cluster, seat: ValidatorId) {
    cluster.hand_over(seat);
    cluster.start(seat);
    joins(cluster, seat);
}

/// A process that never hears of a roster, as a thief's would not.
struct Unaware(Box<dyn Machine>);

impl Machine for Unaware {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Reply(_, it, _) if matches!(it.reply, Reply::Rosters(_)) => {}
            Input::Request(_, it) if matches!(it.request, Request::Ballot(_)) => {}
            _ => self.0.handle(now, input),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Seat 0 has a new key, which has not started. Its old one votes on, in a process whose replies are edited.
fn with_a_stolen_key(edit: impl FnMut(&mut Reply) + Send + 'static) -> Cluster {
    let mut cluster = of_four();
    cluster.wrap(0, |inner| Editor::wrap(Box::new(Unaware(inner)), edit));
    cluster.run(1_000);
    replace(&mut cluster, &[0], &[1, 2, LIAR]);
    assert!(cluster.is_voting(0));
    cluster
}

fn query(cluster: &Cluster, wallet: usize) -> Query {
    let (nonce, account) = (Nonce([7; 16]), cluster.founding.address(wallet));
    Query { nonce, account }
}

/// Acceptance test 4.
#[test]
fn dark_seats_are_replaced_under_load_and_as_many_others_can_then_stop() {
    let founding = Founding::new(7, &[100, 1_000, 0], Parameters::default());
    let mut cluster = Cluster::new(founding);
    [5, 6].into_iter().for_each(|id| cluster.crash(id));
    let mut gateway = ScriptedGateway::start(&mut cluster);
    gateway.run(&mut cluster, 11_000);
    let mut receipts = Vec::new();
    let mut pay_until = |cluster: &mut Cluster, is_done: &dyn Fn(&Cluster) -> bool| loop {
        let signed = (cluster.founding).transfer(BOB, receipts.len() as u64, SHOP, 1);
        let began = cluster.now();
        receipts.push(gateway.pay(cluster, signed).unwrap());
        let read = gateway.call(cluster, Call::Read(query(cluster, SHOP)));
        let Ok(Response::Read(proof)) = read else {
            panic!("{read:?}");
        };
        let balance = proof.verify(&gateway.network, &query(cluster, SHOP));
        assert_eq!(balance.unwrap().amount, receipts.len() as u128);
        assert!(cluster.now() < began + 500, "nothing waits");
        gateway.run(cluster, 97);
        if is_done(cluster) {
            break;
        }
    };

    pay_until(&mut cluster, &|_| true);
    let draft = cluster.draft_of_keys(0, &[5, 6]);
    (0..5).for_each(|id| cluster.approve(id, Some(&draft)));
    pay_until(&mut cluster, &|it| it.rosters(0).number() == 1);
    for id in [5, 6] {
        cluster.hand_over(id);
        cluster.start(id);
    }
    pay_until(&mut cluster, &|it| it.is_voting(5) && it.is_voting(6));
    let caught_up = cluster.now() + 1_000;
    pay_until(&mut cluster, &|it| it.now() > caught_up);
    [0, 1].into_iter().for_each(|id| cluster.crash(id));
    pay_until(&mut cluster, &|_| true);

    let verify = |bundle: &lantern_protocol::Bundle| bundle.verify(&gateway.network);
    assert_eq!(receipts.iter().try_for_each(verify), Ok(()));
    let stale = gateway.network.at_genesis();
    assert_eq!(receipts[0].verify(&stale), Ok(()));
    assert_eq!(
        receipts.last().unwrap().verify(&stale),
        Err(Invalid::Committee)
    );
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_new_key_gets_back_a_vote_that_its_predecessor_gave_in_secret() {
    let mut cluster = of_four();
    // Nobody can finish what is locked, since a rival has as many locks.
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
    cluster.collect(&rival, &[2, LIAR], &[]);
    cluster.crash(0);
    cluster.heal();
    replace(&mut cluster, &[0], &[1, 2, LIAR]);
    succeeds(&mut cluster, 0);

    scatter(&mut cluster);
    let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
    let votes = cluster.collect(&rival, &[0, 2], &[LIAR]);
    assert_eq!(votes.votes.len(), 3);
    let is_certified = votes.covers(&cluster.founding.network, 0, 0);
    assert!(!is_certified, "money was spent twice");
}

/// The thief and the liar would sign anything. The new key has not even started.
#[test]
fn a_retired_key_and_a_liar_get_no_vote_or_read_in_the_closed_committee() {
    let mut cluster = with_a_stolen_key(|_| {});
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let batch = cluster.batch_under(Lineup::ZERO, &[payment]);
    assert!(cluster.vote(0, &batch).is_ok());
    let read = Request::Read(Read::new(vec![query(&cluster, SHOP)]));
    for honest in [1, 2] {
        assert_eq!(cluster.vote(honest, &batch), Err(RequestError::Fenced));
        let refusal = Reply::Rejected(RequestError::Fenced);
        assert_eq!(cluster.ask(honest, read.clone()), Some(refusal));
    }
}

/// Bug Z4600. A quorum needs an honest validator's help, as `f + 1` would not.
#[test]
fn nor_can_they_prove_a_balance_to_a_reader_that_has_not_heard_of_the_roster() {
    let cluster = with_a_stolen_key(|_| {});
    let (founding, query) = (&cluster.founding, query(&cluster, SHOP));
    let (read, credited) = (Read::new(vec![query]), 1_000_000);
    let counters = Counters {
        credited,
        ..Counters::default()
    };
    let result = read.result(read.tree(&[counters]).root());
    let sign = |seat| Signed::new(&founding.network, seat, &founding.key(seat, 0), result);
    let signers = [0, LIAR].map(|seat| (seat, sign(seat).signature));
    let proof = CompactProof::new(0, (0, 1), [(counters, Vec::new(), signers)]);

    let read_by = |number| proof.read(&founding.knowing(number), &query);
    for number in [1, 0] {
        let refusal = read_by(number).err();
        assert_eq!(
            refusal,
            Some(Invalid::Quorum),
            "a false balance is believed"
        );
    }
}

/// The lineup passes every floor, and the header would have the retired key's vote count.
#[test]
fn nor_under_a_lineup_of_the_new_one() {
    let mut cluster = with_a_stolen_key(|_| {});
    let mut signed = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let honest = signed.clone();
    let mut header = signed.batch.header();
    header.committee = 0;
    let transfers = signed.batch.transfers().to_vec();
    signed.batch = Batch::with_header(header, transfers).unwrap().into();
    let reply = cluster.ask(1, Request::Vote(signed));
    assert!(!matches!(reply, Some(Reply::Vote { .. })));
    assert!(cluster.vote(1, &honest).is_ok());
}

/// With the liar's and its own, validator 2 would have a quorum's barriers, and none from a voter of what the new key certifies.
#[test]
fn a_retired_key_gives_no_barrier_for_its_successor() {
    let mut cluster = with_a_stolen_key(|_| {});
    let read = Read {
        queries: vec![query(&cluster, SHOP)],
        lineup: cluster.lineup(),
    };
    let id = cluster.tell(cluster.client(), [2], Request::Read(read.clone()));
    let Some((_, Reply::ReadBarrier(own))) = cluster.await_reply(id, cluster.now() + 500) else {
        panic!("validator 2 gives its barrier");
    };
    let mut is_answered_with = |signer: ValidatorId, incarnation: u64| {
        let founding = cluster.founding.clone();
        let sign = |signer, incarnation| {
            let barrier = ReadBarrier {
                read: read.id(),
                position: Position {
                    incarnation,
                    index: 0,
                },
                skipped: Vec::new(),
            };
            Signed::new(&founding.network, signer, &founding.key(signer, 0), barrier)
        };
        let barriers = vec![sign(signer, incarnation), own.clone(), sign(LIAR, 0)];
        cluster.tell(cluster.client(), [2], Request::AwaitBarriers(barriers));
        cluster.await_reply(id, cluster.now() + 1_000).is_some()
    };
    assert!(!is_answered_with(0, 0), "a read can be stale");
    assert!(!is_answered_with(0, Life::lowest(1).unwrap().into()));
    assert!(is_answered_with(1, 0));
}

/// Bugs Z630 and Z632. A driver may be slow to hang up, and the thief names a life of the new key.
#[test]
fn a_retired_keys_report_admits_nobody() {
    let mut cluster = with_a_stolen_key(|reply| {
        if let Reply::LifeReport(report) = reply {
            report.life = Life::new(1, 5).unwrap();
        }
    });
    cluster.keep_link(2, 0);
    cluster.wipe(2);
    cluster.start(2);
    let is_admitted = cluster.run_until(60_000, |it| it.is_voting(2));
    assert!(!is_admitted, "it counted the liars of two committees");
}

/// Bug Z630.
#[test]
fn a_retired_key_is_not_heard_through_a_relay() {
    let mut cluster = of_four();
    let is_answered = |cluster: &mut Cluster| {
        let (id, request) = (0, Request::Lodge(Claims::default()));
        let message = RelayedMessage {
            to: 1,
            generation: 0,
            payload: encode(&RelayPayload::Request(RequestFrame { id, request })),
        };
        let founding = &cluster.founding;
        let relayed = Signed::new(&founding.network, 0, &founding.key(0, 0), message);
        cluster.ask(1, Request::Relayed(relayed)).is_some()
    };
    assert!(is_answered(&mut cluster));
    replace(&mut cluster, &[0], ALL);
    assert!(!is_answered(&mut cluster));
}

/// Bug Z637. The thief names a place far on in the feed of a life to come.
#[test]
fn no_place_in_a_retired_keys_feed_is_kept() {
    let far = Position {
        incarnation: Life::new(1, 1 << 50).unwrap().into(),
        index: 1 << 40,
    };
    for restarts in [false, true] {
        let mut cluster = of_four();
        let edit = move |reply: &mut Reply| {
            if let Reply::Page(page) = reply {
                page.until = far;
            }
        };
        cluster.wrap(0, |inner| Editor::wrap(Box::new(Unaware(inner)), edit));
        let logged_cursor = |cluster: &mut Cluster| {
            cluster.run(11_000);
            bob_pays(cluster, &[1, 2, LIAR]);
            cluster.run(1_000);
            let cursor = cluster
                .disk(1)
                .latest_first()
                .find_map(|record| match record {
                    Record::Cursors(cursors) => Some(cursors[0].0),
                    _ => None,
                });
            cursor.unwrap()
        };
        assert_eq!(logged_cursor(&mut cluster), far);
        replace(&mut cluster, &[0], &[1, 2, LIAR]);
        if restarts {
            cluster.run(200);
            cluster.crash(1);
            cluster.start(1);
            joins(&mut cluster, 1);
        }
        assert_eq!(logged_cursor(&mut cluster), Position::default());
    }
}

/// The liar approves, and falls silent. A standby of the old key may have voted, so `trust` is not enough.
#[test]
fn a_new_key_on_its_predecessors_store_can_be_admitted_only_by_the_stronger_word() {
    let mut cluster = of_four();
    replace(&mut cluster, &[0], ALL);
    cluster.run(100);
    assert!(cluster.validator(0).safety().is_retired() && !cluster.is_voting(0));
    cluster.crash(LIAR);
    cluster.give_new_key(0);
    cluster.trust_disk(0);
    cluster.start(0);
    assert!(
        !cluster.run_until(60_000, |it| it.is_voting(0)),
        "it has jumped"
    );
    cluster.vouch_for_key(0);
    joins(&mut cluster, 0);
    assert_eq!(life(&cluster, 0).generation(), 1);
    bob_pays(&mut cluster, HONEST);
}

/// Its predecessor stopped before the roster, so nothing but the key says that this is a new life.
#[test]
fn so_can_one_whose_store_has_not_heard_of_the_roster() {
    let mut cluster = of_four();
    cluster.crash(0);
    replace(&mut cluster, &[0], &[1, 2, LIAR]);
    cluster.crash(LIAR);
    cluster.give_new_key(0);
    cluster.trust_disk(0);
    cluster.start(0);
    assert!(
        !cluster.run_until(60_000, |it| it.is_voting(0)),
        "it has jumped"
    );
    cluster.start(LIAR);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z638. With an anchor too, and through pruning, a crash, a reboot of all and a lost disk.
#[test]
fn a_new_key_is_then_a_validator_like_any_other() {
    for is_anchored in [false, true] {
        let founding = founding_of_four();
        let mut cluster = match is_anchored {
            true => Cluster::anchored(founding),
            false => Cluster::new(founding),
        };
        for seat in [0, 1, 0] {
            replace(&mut cluster, &[seat], ALL);
            cluster.give_new_key(seat);
            cluster.start(seat);
            joins(&mut cluster, seat);
            prune(&mut cluster, HONEST, 1);
        }
        let before = life(&cluster, 0);
        cluster.crash(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        assert_eq!((life(&cluster, 0), before.generation()), (before, 2));

        ALL.iter().for_each(|&id| reboot(&mut cluster, id));
        ALL.iter().for_each(|&id| joins(&mut cluster, id));
        cluster.wipe(2);
        cluster.start(2);
        joins(&mut cluster, 2);
        bob_pays(&mut cluster, HONEST);
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

#[test]
fn a_validator_and_a_gateway_catch_up_with_many_committees() {
    let founding = Founding::new(
        7,
        &[100, 100, 0],
        founding_of_four().network.parameters().clone(),
    );
    let mut cluster = Cluster::new(founding);
    cluster.crash(6);
    let up = [0, 1, 2, 3, 4, 5];
    for seat in [0, 1, 2, 3, 4].repeat(2) {
        replace(&mut cluster, &[seat], &up);
        succeeds(&mut cluster, seat);
        bob_pays(&mut cluster, &up);
    }
    cluster.start(6);
    assert!(cluster.run_until(10_000, |it| it.is_voting(6) && it.rosters(6).number() == 10));
    [0, 1].into_iter().for_each(|id| cluster.crash(id));
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    ScriptedGateway::start(&mut cluster)
        .pay(&mut cluster, payment)
        .unwrap();
}

/// The liar's vote to open reaches only the seat that is replaced, and that one's own is lost.
#[test]
fn a_retired_validator_still_passes_its_roster_on() {
    let mut cluster = of_four();
    let draft = cluster.draft_of_keys(0, &[0]);
    cluster.loses_votes_to_open = true;
    ALL.iter().for_each(|&id| cluster.approve(id, Some(&draft)));
    let is_final = |it: &Cluster, id| {
        it.rosters(id)
            .next()
            .is_some_and(|it| it.step == Step::Commit)
    };
    assert!(cluster.run_until(20_000, |it| ALL.iter().all(|&id| is_final(it, id))));
    [1, 2, LIAR]
        .into_iter()
        .for_each(|id| cluster.cut_one_way(0, id));
    [1, 2].into_iter().for_each(|id| cluster.cut(id, LIAR));
    cluster.loses_votes_to_open = false;
    assert!(cluster.run_until(20_000, |it| it.validator(0).safety().is_retired()));
    cluster.run(100);
    assert_eq!(cluster.rosters(1).number(), 0);

    cluster.crash(LIAR);
    cluster.heal();
    assert!(cluster.run_until(20_000, |it| it.rosters(1).number() == 1));
}
