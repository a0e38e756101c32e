//! The latest certificates, for a validator whose link broke while they were on their way.
//!
//! It holds locks that only those can release. Without them it would take thousands of final transfers for abandoned, and
//! refuse their senders' next ones, until it had fetched them from peers that are busy with the same outage.

use super::{context::Context, ids::RequestId, tuning::peers::LATEST_BATCHES};
use lantern_protocol::{Certificate, ValidatorId, wire::Request};
use std::collections::VecDeque;

/// Oldest first. Each has an id that is above those of the requests before it.
#[derive(Default)]
pub struct Certificates(VecDeque<(RequestId, Certificate)>);

impl Certificates {
    /// Keeps one that has just been sent.
    pub fn keep(&mut self, context: &mut Context, certificate: Certificate) {
        if self.0.len() == LATEST_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back((context.next_id(), certificate));
    }

    /// Sends `validator` those that hold its vote, unless it has answered something later.
    pub fn send_again(&self, context: &mut Context, validator: ValidatorId) {
        let answered = context.peers.answered(validator);
        for (id, certificate) in &self.0 {
            if *id > answered && (certificate.votes.iter()).any(|vote| vote.voter == validator) {
                context.ask(vec![validator], Request::Certify(certificate.clone()));
            }
        }
    }
}
