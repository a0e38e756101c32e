use crate::fixture::*;

/// Checkpoints fall due by weight, so a weight far below the truth would let the disk fill.
#[test]
fn a_large_records_weight_is_near_its_length() {
    let run = alices_run(0..200);
    let signed = batch(WallTime(1), &run);
    let shortfalls: Vec<_> = (0..200).map(|run| Shortfall { run, accepted: 0 }).collect();
    let Entry::Batch(_, mut certificate) = entry(&signed, &shortfalls[..20]) else {
        unreachable!()
    };
    certificate.votes = vec![certificate.votes[0].clone(); 67];
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&signed.batch).inclusion(0),
        certificate: certificate.clone(),
    };
    let end = Signed::new(&network(), 0, &key(0), Position::default());

    let records = [
        Record::Voted(signed.clone(), Vec::new()),
        Record::Certified(LogIndex(0), certificate.clone()),
        Record::Learnt(Entry::Batch(signed.batch.clone(), certificate).into()),
        Record::Learnt(Arc::new(receipt.into())),
        Record::Locks(
            run.iter()
                .map(|&signed| ReportedLock::from(signed).into())
                .collect(),
        ),
        Record::Cursors(vec![(Position::default(), Some(end)); 100]),
        Record::Proofs(vec![alice_equivocates(0); 100]),
    ];
    for record in records {
        let percent = 100 * record.weight() / encode(&record).len() as u64;
        assert!(
            (95..=110).contains(&percent),
            "{percent}% for kind {}",
            encode(&record)[0]
        );
    }
    assert!(Record::Founded.weight() > 0);
}

#[test]
fn a_batch_is_found_in_a_vote_and_in_a_whole_entry() {
    let signed = batch(WallTime(1), &[alice(0, 1)]);
    let voted = Record::Voted(signed.clone(), Vec::new());
    let learnt = Record::Learnt(entry(&signed, &[]).into());
    assert_eq!(voted.batch(), Some(&signed.batch));
    assert_eq!(learnt.batch(), Some(&signed.batch));
    assert_eq!(Record::Founded.batch(), None);
}
