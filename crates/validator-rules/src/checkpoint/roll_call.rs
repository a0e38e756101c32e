//! Finding out whether payments need the validators that ask.
//!
//! Byzantine validators may answer polls, and withhold only their votes. So while someone asks and transfers have to be
//! finished, we ask everyone for a vote on one of those, once a turn. Any vote will do, even one that refuses it.
//! Byzantine validators cannot fake a need by asking, since the honest ones are a quorum by themselves.

use super::schedule::Timing;
use crate::{interface::Audience, net::Net, replica::Replica, tuning::ANSWER_TIMEOUT};
use lantern_protocol::{Header, SignedBatch, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(super) struct RollCall {
    /// The batch of the latest, and when it was sent.
    asked: Option<(Header, Instant)>,
    voters: BTreeSet<ValidatorId>,
    /// What the last one showed, for as long as the latest may still be answered.
    found_no_quorum: bool,
}

impl RollCall {
    pub fn on_vote(&mut self, voter: ValidatorId, header: &Header) {
        if self.asked.is_some_and(|(asked, _)| asked == *header) {
            self.voters.insert(voter);
        }
    }

    /// Calls the roll if that is due. Returns whether those that vote, and are not `asking`, are fewer than a quorum.
    pub fn tick(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        asking: &BTreeMap<ValidatorId, Instant>,
    ) -> bool {
        let now = replica.now().steady;
        if asking.is_empty() {
            *self = Self::default();
            return false;
        }

        if let Some((_, at)) = self.asked {
            if now >= at + ANSWER_TIMEOUT {
                let is_able = |peer: &_| self.voters.contains(peer) && !asking.contains_key(peer);
                let able = 1 + replica.others().filter(is_able).count();
                self.found_no_quorum = able < replica.network().quorum();
            }
            if now < at + Timing::of(replica).turn.max(ANSWER_TIMEOUT) {
                return self.found_no_quorum;
            }
        }

        if let Some(transfer) = replica.lately_collected()
            && let Ok(signed) = SignedBatch::under(
                replica.lineup().clone(),
                replica.now().wall.0,
                vec![transfer],
            )
        {
            self.asked = Some((signed.batch.header(), now));
            self.voters.clear();
            net.tell(replica, Audience::All, Request::Vote(signed));
        }
        self.found_no_quorum
    }
}
