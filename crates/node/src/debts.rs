//! How much processor time peers' requests may take: an eighth of a core in calm, and less in a backlog.
//!
//! Byzantine validators can ask for work without end. Fair queueing does not bound that, since it gives them every idle
//! thread, and an idle thread is not an idle core. What they send also costs the network and the kernel, which no queue here
//! sees. And in a backlog, whatever they get is taken from its draining.
//!
//! So each peer runs up a *debt* of processor time, and its requests wait while that is large. Time repays debts, the
//! more slowly the longer that gateways' messages wait. Debts are each peer's own, so finishing and reads, which ask
//! for little, never wait for a liar's. Answers are not counted, since they are how this validator catches up.

use crate::fair::{Class, FairQueue, Lane};
use lantern_net::thread_time;
use lantern_protocol::Network;
use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// What a peer may owe without waiting: a few of a collector's batches. A third of the committee can spend it at once.
const CREDIT: Duration = Duration::from_millis(20);

/// What any `f` peers together get in calm. A laggard spreads its fetches over all its peers, so that is ample.
const CORES_IN_CALM: f64 = 0.125;
/// Gateways' messages wait up to this long in calm. Peers get half as much at twice the wait, and so on.
const SHORTEST_WAIT: Duration = Duration::from_millis(80);
/// A longer wait takes no more from peers, since finishing and following must go on. Any `f` then get 5% of a core.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// Batches come in bursts, so even in a backlog some messages hardly wait, and one such moment would repay all debts.
/// So a long wait is remembered, and fades to half in this time.
const HALF_LIFE: Duration = Duration::from_secs(1);

pub(crate) struct Debts {
    faults: u32,
    books: Mutex<Books>,
}

struct Books {
    /// By validator id.
    debts: Vec<Duration>,
    repaid_at: Instant,
    /// The longest recent wait.
    wait: Duration,
}

/// Times one piece of work, if it is a peer's request. It reads this thread's processor time, or an honest peer would
/// owe for every pause of the process.
pub(crate) struct Stopwatch {
    lane: Lane,
    started: Option<Duration>,
}

impl Stopwatch {
    pub fn start(lane: Lane) -> Self {
        Self {
            lane,
            started: (lane.class == Class::Peer).then(thread_time),
        }
    }
}

impl Debts {
    pub fn new(network: &Network) -> Self {
        let books = Books {
            debts: vec![Duration::ZERO; network.size()],
            repaid_at: Instant::now(),
            wait: SHORTEST_WAIT,
        };
        Self {
            faults: network.faults().max(1) as u32,
            books: Mutex::new(books),
        }
    }

    /// Adds the work that `stopwatch` timed to its peer's debt. If that is too much, the peer is held in `queue`.
    pub fn charge<T>(&self, stopwatch: Stopwatch, queue: &FairQueue<T>) {
        if let Some(started) = stopwatch.started {
            self.add(stopwatch.lane.source, thread_time() - started, queue);
        }
    }

    fn add<T>(&self, peer: u64, time: Duration, queue: &FairQueue<T>) {
        let mut books = self.books.lock();
        let debt = &mut books.debts[peer as usize];
        *debt += time;
        if *debt > CREDIT {
            queue.hold(Class::Peer, peer, true);
        }
    }

    /// Repays debts for the time up to `now`, in which gateways' messages had to `wait` so long. Calls `release` with
    /// each peer that may be served again.
    ///
    /// Half of the repayment is in fixed parts, which liars cannot take from an honest peer. The other half is
    /// shared by those that still owe, so that a lone peer that is catching up gets it all.
    pub fn repay(&self, now: Instant, wait: Duration, mut release: impl FnMut(u64)) {
        let mut books = self.books.lock();
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut books.repaid_at, now));
        let faded = books
            .wait
            .mul_f64(0.5_f64.powf(elapsed.div_duration_f64(HALF_LIFE)));
        books.wait = wait.max(faded).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        let cores = CORES_IN_CALM * SHORTEST_WAIT.div_duration_f64(books.wait);
        let half = elapsed.mul_f64(cores / 2.0);

        let fixed_part = half / self.faults;
        let debtors = books
            .debts
            .iter()
            .filter(|debt| **debt > fixed_part)
            .count();
        let repayment = fixed_part + half / debtors.max(1) as u32;
        for (debt, peer) in books.debts.iter_mut().zip(0..) {
            let was_held = *debt > CREDIT;
            *debt = debt.saturating_sub(repayment);
            if was_held && *debt <= CREDIT {
                release(peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const LIARS: std::ops::Range<u64> = 0..33;
    const HONEST: u64 = 99;

    /// For a minute, each of `greedy` always has a request of 20 ms waiting, and an honest peer has one of 0.5 ms each
    /// second. Four in five of gateways' messages `wait`. Returns the percent of a core that the greedy got. The honest
    /// one must never wait.
    fn share_of(greedy: std::ops::Range<u64>, wait: Duration) -> u64 {
        let began = Instant::now();
        let books = Books {
            debts: vec![Duration::ZERO; 100],
            repaid_at: began,
            wait: SHORTEST_WAIT,
        };
        let debts = Debts {
            faults: 33,
            books: Mutex::new(books),
        };
        let queue = FairQueue::new();
        let ask = |peer| {
            queue.push(
                Lane {
                    class: Class::Peer,
                    source: peer,
                    connection: 0,
                },
                STEP,
                peer,
            )
        };
        greedy.for_each(ask);

        let mut spent = Duration::ZERO;
        for step in 1..=6_000 {
            let mut honest_waits = step % 100 == 0;
            if honest_waits {
                ask(HONEST);
            }
            while let Ok(Some(peer)) = queue.pop(Some(began)) {
                if peer == HONEST {
                    honest_waits = false;
                    debts.add(peer, Duration::from_micros(500), &queue);
                } else {
                    // What they can spend on credit at first is not a rate.
                    spent += if step > 1_000 {
                        2 * STEP
                    } else {
                        Duration::ZERO
                    };
                    debts.add(peer, 2 * STEP, &queue);
                    ask(peer);
                }
            }
            assert!(!honest_waits);
            let wait = if step % 5 == 0 { Duration::ZERO } else { wait };
            debts.repay(began + step * STEP, wait, |peer| {
                queue.hold(Class::Peer, peer, false)
            });
        }
        (100.0 * spent.div_duration_f64(5_000 * STEP)).round() as u64
    }

    #[test]
    fn in_a_backlog_a_third_of_the_committee_gets_a_twentieth_of_a_core_and_delays_no_other_peer() {
        assert!((4..=6).contains(&share_of(LIARS, Duration::from_millis(300))));
    }

    #[test]
    fn in_calm_a_third_of_the_committee_gets_an_eighth_of_a_core() {
        assert!((12..=13).contains(&share_of(LIARS, Duration::ZERO)));
    }

    #[test]
    fn in_calm_a_lone_peer_gets_half_of_that() {
        assert!(share_of(0..1, Duration::from_millis(10)) >= 6);
    }
}
