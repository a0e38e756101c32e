//! Finding out whether payments need the validators that plead.
//!
//! Byzantine validators may answer polls, and withhold only their votes. So while someone pleads and transfers have to be
//! finished, we ask everyone for a vote on one of those, once a turn. Any vote will do, even one that refuses it.
//! Byzantine validators cannot fake a need by pleading, since the honest ones are a quorum by themselves.

use super::schedule::Timing;
use crate::validator::{
    interface::Audience, net::Net, replica::Replica, tuning::checkpoint::ROLL_CALL_TIMEOUT,
};
use lantern_protocol::{Header, SignedBatch, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(super) struct RollCall {
    /// The batch of the latest, and when it was sent.
    asked: Option<(Header, Instant)>,
    voters: BTreeSet<ValidatorId>,
    /// The peers that voted in the last one, for as long as the latest may still be answered.
    found: Option<BTreeSet<ValidatorId>>,
    /// Whether those were no quorum without the ones that pleaded.
    found_no_quorum: bool,
}

impl RollCall {
    pub fn on_vote(&mut self, voter: ValidatorId, header: &Header) {
        if self.asked.is_some_and(|(asked, _)| asked == *header) {
            self.voters.insert(voter);
        }
    }

    /// Whether the last one found no quorum of voters, leaving out the peers that are `excused`.
    pub fn lacks_quorum(&self, replica: &Replica, excused: impl Fn(&ValidatorId) -> bool) -> bool {
        self.found.as_ref().is_some_and(|voters| {
            let is_able = |peer: &_| voters.contains(peer) && !excused(peer);
            1 + replica.others().filter(is_able).count() < replica.network().quorum()
        })
    }

    /// Calls the roll if that is due. Returns whether those that vote, and are not `pleading`, are fewer than a quorum.
    pub fn tick<T>(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        pleading: &BTreeMap<ValidatorId, T>,
    ) -> bool {
        let now = replica.now().steady;
        if pleading.is_empty() {
            *self = Self::default();
            return false;
        }

        if let Some((_, at)) = self.asked {
            if now >= at + ROLL_CALL_TIMEOUT {
                self.found = Some(self.voters.clone());
                self.found_no_quorum =
                    self.lacks_quorum(replica, |peer| pleading.contains_key(peer));
            }
            if now < at + Timing::of(replica).turn.max(ROLL_CALL_TIMEOUT) {
                return self.found_no_quorum;
            }
        }

        if let Some(transfer) = replica.lately_collected()
            && let Ok(signed) = SignedBatch::new(replica.now().wall.0, vec![transfer])
        {
            self.asked = Some((signed.batch.header(), now));
            self.voters.clear();
            net.tell(replica, Audience::All, Request::Vote(signed));
        }
        self.found_no_quorum
    }
}
