use crate::fixture::*;

fn accounts(node: &Node) -> Vec<Account> {
    let rows = (0..SHARDS).flat_map(|shard| node.safety.ledger().shard(shard));
    rows.copied().collect()
}

/// A validator with one of everything that must last: a balance, a lock, a parked transfer and a life.
fn busy_node() -> Node {
    let mut node = Node::wiped().joined();
    let mut signed = batch(node.now.wall, &[alice(0, 5), alice(1, 1), alice(2, FUNDS)]);
    signed.lineup = node.lineup();
    let (_, accepted) = node
        .safety
        .vote(node.now, &signed, &mut node.hints)
        .unwrap();
    let known = Known {
        batch_record: accepted.record,
        ..Known::default()
    };
    node.settle_entry(
        entry(
            &signed,
            &[Shortfall {
                run: 0,
                accepted: 1,
            }],
        ),
        known,
    );
    node.settle(&[bob(1, 7)]);
    node.sync();
    node
}

fn assert_nothing_was_lost(before: &Node, mut after: Node) {
    assert_eq!(after.safety.phase(), Phase::Joining);
    assert_eq!(accounts(&after), accounts(before));
    assert_eq!(after.safety.ledger().transfers(), 1);
    assert_eq!(after.locked(ALICE), [alice(1, 1)]);
    assert_eq!(after.safety.floors(), before.safety.floors());
    assert_eq!(after.settle(&[bob(0, 1)]).woken.len(), 1);
}

#[test]
fn a_restart_loses_nothing() {
    let node = busy_node();
    assert_nothing_was_lost(&node, Node::start(node.disk.clone()));
}

#[test]
fn pruning_loses_nothing_that_was_logged_again() {
    let mut node = busy_node();
    let covered = node.safety.wal().end();
    assert_eq!(node.safety.relog_state(covered, Vec::new()).len(), 1);
    node.sync();

    node.safety.relog_locks(covered);
    let lengths = node
        .sync()
        .into_iter()
        .map(|record| encode(&record).len() as u64);
    assert!((node.safety.locks().bytes() as u64).abs_diff(lengths.sum()) < 16);

    let pruned = Node::start_on(&accounts(&node), covered, node.disk.clone());
    assert_nothing_was_lost(&node, pruned);
}

/// Under load those are a quarter of a second's transfers, and every validator would stop at once to copy them.
#[test]
fn a_lock_whose_own_record_will_be_replayed_is_not_logged_again() {
    for has_restarted in [false, true] {
        let mut node = Node::voting();
        node.vote(&[alice(0, 5)]);
        let covered = node.vote(&[bob(0, 7)]).record.unwrap();
        node.sync();
        if has_restarted {
            node = node.crash().joined();
            node.sync();
        }

        node.safety.relog_locks(covered);
        let [Record::Locks(locks)] = &node.sync()[..] else {
            panic!("the locks fit in one record")
        };
        assert!(locks.iter().map(|lock| lock.signed).eq([alice(0, 5)]));

        let pruned = Node::start_on(&accounts(&node), covered, node.disk.clone());
        assert_eq!(pruned.locked(ALICE), [alice(0, 5)]);
        assert_eq!(pruned.locked(BOB), [bob(0, 7)]);
    }
}

#[test]
fn a_parked_entry_that_will_be_replayed_is_not_logged_again() {
    let mut node = Node::voting();
    let covered = node.settle(&[bob(1, 7)]).entry.index;
    assert!(node.safety.relog_state(covered, Vec::new()).is_empty());
}

#[test]
fn records_that_the_checkpoint_already_holds_do_nothing() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 5)]);
    node.safety.relog_locks(node.safety.wal().end());
    node.settle(&[alice(0, 5)]);
    node.sync();

    let again = Node::start_on(&accounts(&node), LogIndex(0), node.disk.clone());
    assert_eq!(accounts(&again), accounts(&node));
    assert_eq!(again.locked(ALICE), []);
}

/// The record of a lock that this transfer beat may have been pruned.
#[test]
fn a_transfer_that_settled_before_a_restart_gets_no_new_vote() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 5)]);
    node.sync();
    assert_eq!(
        node.crash().joined().refusal(&[alice(0, 5)]),
        Some((0, VoteRefusal::Settled))
    );
}

#[test]
fn a_certificate_without_its_batch_is_damage() {
    let Entry::Batch(_, certificate) = entry(&batch(WallTime(1), &[alice(0, 5)]), &[]) else {
        unreachable!()
    };
    let mut replay = replay(&opening_accounts(), LogIndex(0));
    assert!(!replay.is_trusted());
    replay
        .record(Record::Founded, |_| None, &mut Permits::default())
        .unwrap();
    assert!(replay.is_trusted());
    assert_eq!(replay.next_index(), LogIndex(1));

    let replayed = replay.record(
        Record::Certified(LogIndex(0), certificate),
        |_| None,
        &mut Permits::default(),
    );
    assert_eq!(replayed.unwrap_err(), MissingBatch);
}

#[test]
fn a_certificate_is_never_replayed_on_another_batch() {
    let mut node = Node::voting();
    let other = node.vote(&[bob(0, 7)]).record;
    let known = Known {
        batch_record: other,
        ..Known::default()
    };
    node.settle_entry(entry(&batch(node.now.wall, &[alice(0, 5)]), &[]), known);
    let [voted, certified] = node.sync().try_into().unwrap();

    let mut replay = replay(&opening_accounts(), LogIndex(0));
    let replayed = replay.record(
        certified,
        |_| voted.batch().cloned(),
        &mut Permits::default(),
    );
    assert_eq!(replayed.unwrap_err(), MissingBatch);
    assert_eq!(replay.ledger().transfers(), 0);
}

/// Random votes, rivals, settlements, checkpoints and crashes, with batches that are logged whole or in part.
#[test]
fn no_run_of_votes_prunes_and_crashes_changes_a_lock() {
    let locks = |node: &Node| {
        let locked = [ALICE, BOB].map(|it| node.safety.locks().of(&it.lane(0)));
        let all = locked.into_iter().flatten().flat_map(|it| it.iter());
        Vec::from_iter(all.map(|lock| lock.into_owned()))
    };
    for seed in 0..50_u64 {
        let mut draws = 0_u64;
        let mut random = |below: u64| {
            draws += 1;
            u64::from(Digest::of(&[&encode(&(seed, draws))]).0[0]) % below
        };
        let mut node = Node::voting();
        let (mut base, mut cut) = ((opening_accounts(), LogIndex(0)), None);
        for _ in 0..40 {
            let mut runs = Vec::new();
            for (sender, recipient) in [(ALICE, BOB), (BOB, ALICE)] {
                let next = node.safety.ledger().next(&sender.lane(0));
                let first = (next + random(4)).saturating_sub(2);
                let run = first..first + random(6);
                runs.push(Vec::from_iter(
                    run.map(|it| pay(sender, it, recipient, 1 + random(9) / 8)),
                ));
            }
            match random(8) {
                0..=3 if !runs.concat().is_empty() => {
                    let signed = batch(WallTime(node.now.wall.0 - random(3)), &runs.concat());
                    _ = node.safety.vote(node.now, &signed, &mut node.hints);
                }
                4 => {
                    let (sender, recipient) = [(ALICE, BOB), (BOB, ALICE)][random(2) as usize];
                    let next = node.safety.ledger().next(&sender.lane(0));
                    let run = (next..=next + random(4)).map(|it| pay(sender, it, recipient, 1));
                    node.settle(&Vec::from_iter(run));
                }
                5 => match cut.take() {
                    None => {
                        cut = Some((accounts(&node), node.safety.wal().end()));
                        node.safety.relog_state(node.safety.wal().end(), Vec::new());
                    }
                    Some(cut) => {
                        node.safety.relog_locks(cut.1);
                        base = cut;
                    }
                },
                _ => {}
            }
            node.sync();
            let replayed = Node::start_on(&base.0, base.1, node.disk.clone());
            assert_eq!(locks(&replayed), locks(&node), "seed {seed}");
            if random(8) == 0 {
                node = replayed.joined();
            }
        }
    }
}
