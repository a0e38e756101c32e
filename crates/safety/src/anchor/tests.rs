use super::{Displaced, Head, Holder, Mark, Row, Standing, Swap};
use crate::fixture::*;

/// An anchored validator that votes, with its row.
struct Anchored {
    node: Node,
    holder: Holder,
    row: Row,
}

fn replayed(disk: &[Record], from: u64) -> Replay {
    let mut replay = replay(&opening_accounts(), LogIndex(from));
    for record in &disk[from as usize..] {
        let batch_at = |index: LogIndex| disk[index.0 as usize].batch().cloned();
        (replay.record(record.clone(), batch_at, &mut Permits::default())).unwrap();
    }
    replay
}

impl Anchored {
    fn new() -> Self {
        let disk = vec![Record::Founded, Record::Anchor(Mark::founding([1; 32]))];
        let mut replay = replayed(&disk, 0);
        let row = Row::Held(replay.head().unwrap(), 0);
        let holder = replay.hold(row).unwrap();
        let mut node = Node::start(disk);
        node.safety = replay.finish();
        let node = node.joined();
        let mut anchored = Self { node, holder, row };
        anchored.round().unwrap();
        anchored
    }

    /// Begins a round, syncs its records, and returns its swap.
    fn begin_round(&mut self) -> Swap {
        let round = self.node.safety.begin_round();
        self.node.sync();
        self.holder.on_durable(round);
        self.holder.swap().unwrap()
    }

    fn end_round(&mut self, swap: Swap) -> Result<(), Displaced> {
        self.row = swap.apply(self.row);
        let confirmed = self.holder.on_answer(self.row)?;
        self.node.safety.on_anchored(confirmed);
        Ok(())
    }

    fn round(&mut self) -> Result<(), Displaced> {
        let swap = self.begin_round();
        self.end_round(swap)
    }

    fn vote(&mut self, transfer: SignedTransfer) -> Pending<lantern_protocol::Vote> {
        let Node {
            safety, hints, now, ..
        } = &mut self.node;
        let signed = batch(now.wall, &[transfer]);
        safety.vote(*now, &signed, hints).unwrap().0
    }

    fn opens<T>(&self, pending: &Pending<T>) -> bool {
        self.node.safety.wal().is_durable(pending)
    }

    fn head(&self) -> Option<Head> {
        self.row.head()
    }
}

#[test]
fn a_vote_waits_for_the_anchor_and_not_only_for_the_disk() {
    let mut it = Anchored::new();
    let vote = it.vote(alice(0, 1));
    let swap = it.begin_round();
    assert!(!it.opens(&vote));
    it.end_round(swap).unwrap();
    assert!(it.opens(&vote));
}

#[test]
fn the_thread_that_syncs_cannot_open_an_anchored_vote() {
    let mut it = Anchored::new();
    let vote = it.vote(alice(0, 1));
    assert!(vote.release_at(crate::LogIndex(u64::MAX)).is_err());
}

#[test]
fn a_vote_that_logs_nothing_waits_for_a_round_that_begins_after_it() {
    let mut it = Anchored::new();
    drop(it.vote(alice(0, 1)));
    let earlier = it.begin_round();
    let end = it.node.safety.wal().end();
    let vote = it.vote(alice(0, 1));
    assert_eq!(it.node.safety.wal().end(), end);

    it.end_round(earlier).unwrap();
    assert!(!it.opens(&vote));
    it.round().unwrap();
    assert!(it.opens(&vote));
}

#[test]
fn of_two_copies_with_rival_locks_only_the_first_is_confirmed() {
    let [mut first, mut second] = [Anchored::new(), Anchored::new()];
    let votes = [first.vote(alice(0, 1)), second.vote(alice(0, 2))];
    first.round().unwrap();
    second.row = first.row;
    assert_eq!(second.round(), Err(Displaced));
    assert_eq!(second.row, first.row);
    assert_eq!(
        [first.opens(&votes[0]), second.opens(&votes[1])],
        [true, false]
    );

    let judged = |it: &Anchored| replayed(&it.node.disk, 0).judge(first.head());
    assert_eq!(first.node.disk.len(), second.node.disk.len());
    assert_eq!(
        [judged(&first), judged(&second)],
        [Standing::Whole, Standing::Old]
    );
}

#[test]
fn of_two_copies_that_sign_different_states_only_the_first_is_confirmed() {
    let mut copies = [Anchored::new(), Anchored::new()];
    for (transfers, Anchored { node, .. }) in (1..).zip(&mut copies) {
        let attempt = (node.safety).begin_attempt(
            node.now,
            node.now.wall,
            &Default::default(),
            Instant::ZERO,
        );
        drop(node.safety.sign_state(attempt.unwrap(), state(transfers)));
    }
    let [mut first, mut second] = copies;
    first.round().unwrap();
    second.row = first.row;
    assert_eq!(second.round(), Err(Displaced));
}

#[test]
fn a_swap_whose_answer_was_lost_is_repeated_unchanged_and_a_late_copy_does_nothing() {
    let mut it = Anchored::new();
    drop(it.vote(alice(0, 1)));
    let lost = it.begin_round();
    it.row = lost.apply(it.row);

    let later = it.vote(bob(0, 1));
    assert_eq!(it.begin_round(), lost);
    it.end_round(lost).unwrap();
    assert!(!it.opens(&later));

    let next = it.holder.swap().unwrap();
    it.end_round(next).unwrap();
    assert!(it.opens(&later));
    assert_eq!(lost.apply(it.row), it.row);
}

#[test]
fn a_row_that_is_emptied_or_restored_displaces_its_holder() {
    let early = Anchored::new().row;
    for row in [Row::Empty, early] {
        let mut it = Anchored::new();
        drop(it.vote(alice(0, 1)));
        it.round().unwrap();
        it.row = row;
        assert_eq!(it.round(), Err(Displaced));
    }
}

#[test]
fn a_start_holds_the_row_only_at_the_very_end_of_its_log() {
    let mut it = Anchored::new();
    drop(it.vote(alice(0, 1)));
    let swap = it.begin_round();

    let mut replay = replayed(&it.node.disk, 0);
    assert_eq!(replay.judge(it.head()), Standing::Whole);
    assert!(replay.hold(it.row).is_none());
    assert!(replay.hold(swap.apply(it.row)).is_some());
}

#[test]
fn the_running_hash_outlives_pruning() {
    let mut it = Anchored::new();
    let early = it.head();
    it.node.settle(&[alice(0, 1)]);
    let covered = it.node.safety.wal().end();
    it.node.safety.relog_state(covered, Vec::new());
    drop(it.vote(bob(0, 1)));
    it.round().unwrap();

    let replay = replayed(&it.node.disk, covered.0);
    assert_eq!(replay.head(), it.head());
    assert_eq!(replay.judge(early), Standing::Doubted);
}

#[test]
fn a_claim_outlasts_a_crash() {
    for standing in [Standing::Doubted, Standing::Old] {
        let mut disk = Anchored::new().node.disk;
        let mut replay = replayed(&disk, 0);
        assert_eq!(replay.judge(None), Standing::Doubted);
        disk.push(replay.claim(standing, None, lantern_protocol::Digest([2; 32])));
        let row = Row::Held(replay.head().unwrap(), 0);

        let mut replay = replayed(&disk, 0);
        replay.hold(row).unwrap();
        assert_eq!(replay.standing(), Some(standing));
        assert_eq!(replay.is_trusted(), standing != Standing::Old);
    }
}
