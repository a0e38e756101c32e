//! Asking peers, after a break in the hold on the anchor, whether another process has taken over. The rules are in `takeover.rs`
//! of `lantern-safety`. Each break has a new id, so no answer from before it counts.

use super::is_long_ago;
use crate::{net::Net, replica::Replica};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    ValidatorId,
    wire::{Report, RequestError},
};
use lantern_safety::Instant;

/// The latest roll call.
#[derive(Debug, Default)]
pub(crate) struct RollCall {
    /// The id of its questions, and when they are next sent. There is none once it has ended, either way.
    asking: Option<(u64, Instant)>,
    /// When a peer first objected to it.
    objected_at: Option<Instant>,
}

impl RollCall {
    pub fn begin(&mut self, replica: &mut Replica, net: &mut Net) {
        replica.begin_roll_call();
        self.objected_at = None;
        self.asking = Some((net.new_id(), replica.now().steady));
        self.tick(replica, net);
    }

    /// Whether an answer with this `id` is for it.
    pub fn awaits(&self, id: u64) -> bool {
        self.asking.is_some_and(|(asked, _)| asked == id)
    }

    pub fn on_report(&self, replica: &mut Replica, peer: ValidatorId, report: &Report) {
        if !(report.yours.as_ref()).is_some_and(|ours| replica.check_for_old_disk(ours)) {
            replica.note_no_successor(peer);
        }
    }

    pub fn on_refusal(&mut self, replica: &mut Replica, peer: ValidatorId, reason: RequestError) {
        if reason == RequestError::Fenced {
            self.objected_at.get_or_insert(replica.now().steady);
            replica.note_successor(peer);
        }
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) {
        let Some((id, ask_at)) = &mut self.asking else {
            return;
        };
        let now = replica.now().steady;
        let is_split = self.objected_at.is_some_and(|at| is_long_ago(replica, at));
        if replica.try_end_roll_call() {
            self.asking = None;
            net.request_round(replica);
        } else if !replica.safety().has_joined_durably()
            || (is_split && replica.give_up_on_consent())
        {
            // What is held must never leave. The next load takes any fence anew.
            self.asking = None;
            net.reload_at_once(replica);
        } else if now >= *ask_at {
            *ask_at = now + FIRST_RETRY;
            for peer in replica.others() {
                let request = replica.safety().question(peer).request();
                net.ask_at_once(replica, peer, *id, request);
            }
        }
    }
}
