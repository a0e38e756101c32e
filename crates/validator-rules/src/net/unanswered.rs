//! The fetches that a peer has not answered on its own link.
//!
//! A link may carry short requests, and lose or hold up long ones. So an answer speaks only for fetches that are no longer than its
//! own. A fetch is relayed too, once one that was no longer has gone unanswered for too long.
//!
//! A busy peer is as slow over a short request as a long one, and a relayed copy would only feed its queue. So we wait as long as
//! we ever do on an open link, unless the peer was on time with a fetch that was at most half as long.

use crate::tuning::{
    ANSWER_TIMEOUT,
    fetching::{FETCH_WINDOW, MAX_FETCHES},
};
use lantern_core::{LONGEST_WAIT, SILENT_AFTER};
use lantern_safety::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
struct Sent {
    id: u64,
    /// How many entries it asked for.
    length: usize,
    at: Instant,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Unanswered {
    /// Oldest first.
    sent: Vec<Sent>,
    /// The length of the last that was answered in time. All within the least window count alike.
    timely_length: Option<usize>,
    /// The length of one that was answered, but was held up for being long.
    slow_length: Option<usize>,
}

impl Unanswered {
    /// Notes a fetch, and returns whether the link has seemed to lose such ones, up to the time that we have `heard_until`.
    pub fn on_fetch(&mut self, id: u64, length: usize, at: Instant, heard_until: Instant) -> bool {
        // The oldest show the loss, and the newest will show that it has ended.
        if self.sent.len() == 2 * MAX_FETCHES {
            self.sent.remove(MAX_FETCHES);
        }
        self.sent.push(Sent { id, length, at });
        self.slow_length.is_some_and(|slow| slow <= length)
            || (self.sent.iter())
                .any(|sent| sent.length <= length && heard_until >= sent.at + self.patience(sent))
    }

    fn patience(&self, sent: &Sent) -> Duration {
        match self.timely_length {
            Some(timely) if 2 * timely <= sent.length => SILENT_AFTER,
            _ => LONGEST_WAIT,
        }
    }

    pub fn on_answer(&mut self, id: u64, now: Instant) {
        let Some(&answered) = self.sent.iter().find(|sent| sent.id == id) else {
            return;
        };
        self.sent.retain(|sent| sent.length > answered.length);
        if now < answered.at + ANSWER_TIMEOUT {
            self.timely_length = Some(answered.length.max(*FETCH_WINDOW.start()));
            self.slow_length.take_if(|slow| *slow <= answered.length);
        } else if (self.patience(&answered)..LONGEST_WAIT).contains(&(now - answered.at)) {
            self.slow_length.get_or_insert(answered.length);
        }
    }
}
