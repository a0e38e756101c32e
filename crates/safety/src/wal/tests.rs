use crate::fixture::*;

#[test]
fn a_vote_cannot_be_opened_until_its_record_is_durable() {
    let mut node = Node::voting();
    let signed = batch(node.now.wall, &[alice(0, 1)]);
    let (vote, accepted) = node
        .safety
        .vote(node.now, &signed, &mut node.hints)
        .unwrap();
    let vote = node.safety.wal().release(vote).unwrap_err();

    // Neither writing the record is enough, nor a sync that stops just short of it.
    node.safety.take_record().unwrap();
    node.safety.on_synced(accepted.record.unwrap());
    let vote = node.safety.wal().release(vote).unwrap_err();

    node.safety.on_synced(node.safety.wal().end());
    assert!(node.safety.wal().release(vote).is_ok());
}

#[test]
fn the_thread_that_syncs_opens_a_vote_only_past_its_record() {
    let mut node = Node::voting();
    let signed = batch(node.now.wall, &[alice(0, 1)]);
    let voted = node.safety.vote(node.now, &signed, &mut node.hints);
    let (vote, accepted) = voted.unwrap();

    let vote = vote.release_at(accepted.record.unwrap()).unwrap_err();
    assert!(vote.release_at(node.safety.wal().end()).is_ok());
}

#[test]
fn a_repeated_vote_waits_for_the_first_ones_record() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 1)]);

    let again = batch(node.now.wall, &[alice(0, 1)]);
    let (vote, accepted) = node.safety.vote(node.now, &again, &mut node.hints).unwrap();
    assert_eq!(accepted.record, None);
    assert!(!node.safety.wal().is_durable(&vote));
}

#[test]
fn a_wrapped_value_stays_shut_and_shows_only_its_length() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 1)]);
    let pending = node.safety.wal().hold(77u32).map(Some);
    let pending = pending.map_with(5u8, |value, part| (value, part));

    assert!(!node.safety.wal().is_durable(&pending));
    assert_eq!(pending.encoded_len(), 6);
    assert_eq!(format!("{pending:?}"), "Pending(8)");
    assert_eq!(node.open(pending), (Some(77), 5));
}

#[test]
fn a_value_waits_for_later_records_only_if_asked_to() {
    let mut node = Node::voting();
    let pending = node.safety.wal().hold(());
    node.vote(&[alice(0, 1)]);

    let wal = node.safety.wal();
    assert!(wal.is_durable(&pending));
    assert!(!wal.is_durable(&wal.hold_longer(pending)));
}

#[test]
fn a_late_report_of_an_earlier_sync_changes_nothing() {
    let mut node = Node::voting();
    node.safety.on_synced(LogIndex(1));
    assert_eq!(node.safety.wal().synced(), node.safety.wal().end());
}

#[test]
#[should_panic(expected = "only what was written")]
fn a_record_that_the_driver_never_took_cannot_be_durable() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 1)]);
    node.safety.on_synced(node.safety.wal().end());
}

#[test]
fn the_callers_notes_are_logged_in_order() {
    let mut node = Node::voting();
    node.safety.log_note(Record::Cursors(Vec::new()));
    let jump = node.safety.log_note(Record::Jump(5));
    assert_eq!(node.safety.wal().untaken().count(), 2);
    assert!(matches!(
        node.sync()[..],
        [Record::Cursors(_), Record::Jump(5)]
    ));
    assert_eq!(jump.0 + 1, node.disk.len() as u64);
}

#[test]
#[should_panic(expected = "matches!(note")]
fn the_caller_cannot_log_a_record_that_replay_acts_on() {
    Node::wiped().safety.log_note(Record::Founded);
}
