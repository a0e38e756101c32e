use super::*;

/// A tracer whose times are milliseconds from its start.
struct Bench(Arc<Tracer>);

/// The zero of the validators' clocks is nothing like the gateway's.
const CLOCK_OFFSET_MS: u64 = 987_654_321;

impl Bench {
    fn at(&self, ms: u64) -> Instant {
        self.0.started + Duration::from_millis(ms)
    }

    /// Sends batch `id` at second `id`. Validator 0 votes at once, and validator 1 after `took_ms`.
    fn play(&self, id: u64, took_ms: u64, timing: Option<Timing>) -> BTreeMap<Stage, u64> {
        let sent = id * 1_000;
        self.0.sent_batch(self.at(sent), id);
        self.0.voted(self.at(sent + 1), 0, id);
        if let Some(timing) = timing {
            self.0.reported(1, id, timing);
        }
        self.0.voted(self.at(sent + took_ms), 1, id);
        // The receipts did not need this one.
        self.0.voted(self.at(sent + took_ms + 1), 2, id);

        let quorum = Quorum {
            batch: id,
            voters: vec![0, 1],
            queued: [3, 40, 41].map(|ms| (QueueCause::NextBatch, ms)).into(),
        };
        self.0.confirmed(self.at(sent + took_ms + 2), 0, &quorum);
        let trace = self.0.traces(0).pop().unwrap();
        assert_eq!(trace.last_voter, 1);
        assert_eq!(trace.stages_us.values().sum::<u64>(), (took_ms + 2) * 1_000);

        let stages = trace.stages_us.iter().filter(|(_, micros)| **micros > 0);
        stages.map(|(stage, us)| (*stage, us / 1_000)).collect()
    }

    /// The same, with an honest report of these delays.
    fn honest(&self, id: u64, out_ms: u64, sync_ms: u64, back_ms: u64) -> BTreeMap<Stage, u64> {
        let timing = Timing {
            arrived_us: (CLOCK_OFFSET_MS + id * 1_000 + out_ms) * 1_000,
            sync_us: sync_ms * 1_000,
            ..Timing::default()
        };
        self.play(id, out_ms + sync_ms + back_ms, Some(timing))
    }
}

#[test]
fn a_delay_is_charged_to_the_right_direction_whatever_the_clocks_say() {
    let bench = Bench(Tracer::new(3));
    let usual = [
        (Stage::RoundTrip, 80),
        (Stage::Sync, 5),
        (Stage::Gateway, 2),
    ];
    let usual_and = |extra| usual.into_iter().chain([extra]).collect();

    assert_eq!(bench.honest(1, 50, 5, 30), usual.into());
    assert_eq!(bench.honest(2, 350, 5, 30), usual_and((Stage::WayOut, 300)));
    assert_eq!(
        bench.honest(3, 50, 5, 230),
        usual_and((Stage::WayBack, 200))
    );

    // A route that has become longer for good is the new round trip.
    for id in 4..70 {
        bench.honest(id, 60, 5, 30);
    }
    assert_eq!(bench.honest(70, 60, 5, 30)[&Stage::RoundTrip], 90);
}

#[test]
fn no_report_changes_who_was_last_or_by_how_much() {
    let bench = Bench(Tracer::new(3));
    assert_eq!(bench.play(1, 500, None)[&Stage::Unexplained], 500);

    let extremes = [0, 1, 250_000, 500_001, u64::MAX];
    let lies = extremes.iter().flat_map(|&arrived_us| {
        extremes.map(|claimed| Timing {
            arrived_us,
            verify_us: claimed,
            sync_us: claimed,
            ..Timing::default()
        })
    });
    for (id, lie) in (2..).zip(lies) {
        bench.play(id, 500, Some(lie));
    }

    let breakdown = bench.0.breakdown(bench.at(27_000)).unwrap();
    assert_eq!(breakdown.all.last_voters[0].validator, 1);
    assert_eq!(breakdown.all.last_voters[0].vote_ms, 500.0);
    assert_eq!(breakdown.all.stages_ms[&Stage::Queue], 28.0);
}

#[test]
fn it_keeps_a_bounded_past() {
    let bench = Bench(Tracer::new(3));
    let batches = MAX_TRACES as u64 + 10;
    for id in 1..=batches {
        bench.play(id, 5, None);
    }

    assert_eq!(bench.0.traces(0).len(), MAX_TRACES);
    assert_eq!(bench.0.traces(batches - 2).len(), 2);
    assert!(bench.0.open.lock().batches.len() < 20);
    assert_eq!(bench.0.by_voter()[&1].payments, 3.0 * batches as f64);
    assert_eq!(bench.0.breakdown(bench.at(1_000 * batches + 60_000)), None);
}
