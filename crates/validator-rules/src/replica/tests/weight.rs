//! The weight of the log, by which checkpoints fall due.

use super::*;

#[test]
fn the_logs_weight_counts_replayed_and_new_records_whether_or_not_they_were_taken() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(ALICE, 0, 1)]);
    let weight = replica.log_weight();

    let new: u64 = take_records(&mut replica).iter().map(record_weight).sum();
    assert_eq!(weight, record_weight(&Record::Founded) + new);
    assert_eq!(weight, replica.log_weight());
}

/// Checkpoints fall due by weight, so a weight far below the truth would let the disk fill.
#[test]
fn a_large_records_weight_is_near_its_length() {
    let run = (0..200)
        .map(|sequence| pay(ALICE, sequence, 1))
        .collect::<Vec<_>>();
    let signed = batch(&run);
    let shortfalls: Vec<_> = (0..200).map(|run| Shortfall { run, accepted: 0 }).collect();
    let mut certificate = certificate(&signed, &shortfalls[..20]);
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
        Record::Proofs(vec![equivocation(ALICE, 0); 100]),
    ];
    for record in records {
        let percent = 100 * record_weight(&record) / encode(&record).len() as u64;
        assert!(
            (95..=110).contains(&percent),
            "{percent}% for kind {}",
            encode(&record)[0]
        );
    }
    assert!(record_weight(&Record::Founded) > 0);
}
