//! Z740. What a holder hands over waits at its collector, ahead of the holder's own polls, fetches and votes.

use super::*;
use lantern_protocol::wire::Request;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Its links stay open. It counts the transfers that it hands over.
struct Holder(Box<dyn Machine>, Arc<AtomicUsize>);

impl Machine for Holder {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, Input::Linked((1..4).collect()));
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let effect = self.0.poll()?;
        if let Effect::Request(_, ask) = &effect
            && let Request::Finish(batch) = &ask.request
        {
            self.1.fetch_add(batch.signatures.len(), Relaxed);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn hand_overs_do_not_pile_up_at_collectors_that_read_nothing() {
    const LOCKS: usize = 2_000;
    let mut cluster = Cluster::new(Founding::new(4, &[100; LOCKS], Parameters::default()));
    let handed = Arc::new(AtomicUsize::new(0));
    cluster.wrap(0, |inner| Box::new(Holder(inner, handed.clone())));
    (1..4).for_each(|collector| cluster.pause(collector, 6_000));
    cluster.run(1_500);

    let pay_itself = |sender| cluster.founding.transfer(sender, 0, sender, 1);
    let abandoned: Vec<_> = (0..LOCKS).map(pay_itself).collect();
    cluster.vote(0, &cluster.batch(&abandoned)).unwrap();
    cluster.run(4_000);
    let unread = handed.load(Relaxed);
    assert!((1..LOCKS).contains(&unread), "{unread} were handed over");

    let is_finished = |cluster: &Cluster| cluster.validator(1).status().settled == LOCKS as u64;
    assert!(cluster.run_until(10_000, is_finished));
}
