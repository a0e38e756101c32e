//! Reads one record on several threads, and finds just what a single [`Checker`] would.
//!
//! Every member sees every event, and keeps the books of its own senders. Only a read concerns them all,
//! since anyone may pay its account. Bounds are sums over transfers, so each member gives its part as things
//! stood at that event, and the first judges the read by their total. Shards cannot do that, for they share
//! no order of events.

use crate::{Address, Checker, Event, Micros, Setup, Summary, books::Bounds};
use std::{io, num::NonZeroU8, panic::resume_unwind, thread};

/// Which senders a checker answers for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    index: u8,
    count: u8,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn has(self, sender: &Address) -> bool {
        sender[0] % self.count == self.index
    }

    /// Whether it also answers for what concerns no sender.
    pub fn is_first(self) -> bool {
        self.index == 0
    }
}

/// Checks one record as it is made, faster than a [`Checker`] can.
pub struct Team(Vec<Checker>);

impl Team {
    /// A team of `threads` that has seen nothing yet. A shard gets one: its timelines have no parts.
    pub fn new(setup: &Setup, threads: NonZeroU8) -> io::Result<Self> {
        let count = if setup.shard.is_some() {
            1
        } else {
            threads.get()
        };
        let members = (0..count).map(|index| Checker::with_share(setup, Share { index, count }));
        members.collect::<io::Result<_>>().map(Self)
    }

    /// Takes the next events, each with when it happened. This starts threads, so give it many at a time.
    pub fn record(&mut self, events: &[(Micros, Event)]) {
        let mut parts: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = (self.0.iter_mut())
                .map(|member| scope.spawn(|| member.follow_all(events)))
                .collect();
            let ended = threads.into_iter().map(|thread| thread.join());
            ended
                .map(|part| {
                    part.unwrap_or_else(|panic| resume_unwind(panic))
                        .into_iter()
                })
                .collect()
        });
        for (at, event) in events.iter().filter(|(_, event)| event.query().is_some()) {
            let bounds = parts
                .iter_mut()
                .filter_map(Iterator::next)
                .reduce(Bounds::plus);
            self.0[0].read(*at, event, &bounds.expect("each member bounds each read"));
        }
    }

    /// Ends the record. Every honest payment must have its receipt by now.
    pub fn finish(self) -> Summary {
        let mut summaries = self.0.into_iter().map(Checker::finish);
        let mut summary = summaries.next().expect("a team has a member");
        summaries.for_each(|other| summary.merge(other));
        summary
    }
}

impl Checker {
    fn follow_all(&mut self, events: &[(Micros, Event)]) -> Vec<Bounds> {
        events
            .iter()
            .filter_map(|(at, event)| self.follow(*at, event))
            .collect()
    }
}
