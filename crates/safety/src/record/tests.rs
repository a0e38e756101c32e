use crate::fixture::*;

#[test]
fn a_batch_is_found_in_a_vote_and_in_a_whole_entry() {
    let signed = batch(WallTime(1), &[alice(0, 1)]);
    let voted = Record::Voted(signed.clone(), Vec::new());
    let learnt = Record::Learnt(entry(&signed, &[]).into());
    assert_eq!(voted.batch(), Some(&signed.batch));
    assert_eq!(learnt.batch(), Some(&signed.batch));
    assert_eq!(Record::Founded.batch(), None);
}
