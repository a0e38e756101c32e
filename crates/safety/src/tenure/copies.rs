//! Copies that joined with no anchor before peers heard of an enrolment. Nothing can stop one, so the enrolment waits instead.
//!
//! 1. Each validator keeps every key's latest tenure with no anchor, and passes it on, even once an enrolment outranks it.
//! 2. A copy on an older build signs none. So a peer also logs each fence that it reports for while it knows of no anchor.
//! 3. A tenure *clears* the fences that its log took, those that an earlier enrolment cleared, and those from before its operator's
//!    word that no copy runs. What a copy cleared counts for nothing, since an earlier copy may still vote.
//! 4. Until its enrolment is established, a process counts no answer once it is shown a tenure that it has not cleared. Nor does
//!    it count a peer that names such a fence. That proves nothing, so a liar's word is only as bad as its silence.
//!
//! # Why that is safe
//!
//! Let both have joined. At one moment `n - f - 1` peers held the copy's tenure, and at another as many held the enrolment. One
//! honest peer is among both, and answered again after the later moment. It then showed the earlier tenure, which would have barred
//! the copy or stopped the enrolment. For an older build, that peer reported before it held the enrolment, and so named the fence.
//!
//! That peer keeps the copy's tenure through a lost disk, as `tenure.rs` argues. `docs/anchors.md` lists the limits.

use super::{Answer, Tenancy};
use crate::{Record, Safety, WallTime};
use lantern_protocol::{Signed, ValidatorId, wire::Tenure};

/// What the tenures that peers have shown in our name add up to.
#[derive(Debug, Default)]
pub(super) struct Past {
    unanchored: WallTime,
    cleared: WallTime,
    /// The greatest with no anchor.
    pub last_without_anchor: Option<Tenure>,
}

impl Past {
    pub fn note(&mut self, shown: Tenure) {
        if shown.is_anchored {
            self.cleared = self.cleared.max(WallTime(shown.cleared));
        } else {
            // A farewell is no copy's. It stands just past what its enrolment had cleared.
            let bound = match shown.is_farewell() {
                true => &mut self.cleared,
                false => &mut self.unanchored,
            };
            *bound = WallTime(shown.since).max(*bound);
            self.last_without_anchor = self.last_without_anchor.max(Some(shown));
        }
    }
}

impl Tenancy {
    pub(super) fn is_latest_unanchored(&self, signed: &Signed<Tenure>) -> bool {
        // Farewells in a row differ only in their dates.
        let rank = |it: &Signed<Tenure>| (it.statement.since, it.statement.attested);
        !signed.statement.is_anchored
            && signed.statement.since > 0
            && Some(rank(signed)) > self.unanchored.get(&signed.signer).map(rank)
    }

    fn last_unanchored(&self, signer: ValidatorId) -> WallTime {
        WallTime((self.unanchored.get(&signer)).map_or(0, |held| held.statement.since))
    }
}

impl Safety {
    fn cleared(&self) -> WallTime {
        WallTime(self.tenure_of(self.me).map_or(0, |own| own.cleared))
    }

    pub(super) fn has_more_to_clear(&self) -> bool {
        self.tenancy.past.cleared > self.cleared()
    }

    /// Rule 3, for the tenure that it signs `now`. A word from a fast clock must not clear copies that have yet to start.
    pub(super) fn take_clearance(&mut self, now: Option<WallTime>) -> WallTime {
        let word = self.tenancy.alone_at.take_if(|_| now.is_some()).min(now);
        (self.cleared().max(self.tenancy.past.cleared))
            .max(self.tenancy.last_unanchored(self.me))
            .max(word.unwrap_or_default())
    }

    /// Rule 4.
    pub(super) fn usable_answers(&self) -> Vec<&Answer> {
        let (shown, cleared) = (self.tenancy.past.unanchored, self.cleared());
        (self.tenancy.told.values())
            .filter(|answer| !self.is_enrolling() || shown.max(answer.reported) <= cleared)
            .collect()
    }

    /// Whether enough peers hold its enrolment, but a copy may run.
    pub fn suspects_copy(&self) -> bool {
        !self.needs_tenure()
            && !self.tenancy.is_undated
            && self.keep_tenure(&Vec::from_iter(self.tenancy.told.values()))
            && !self.keep_tenure(&self.usable_answers())
    }

    pub(super) fn log_reported(&mut self, asker: ValidatorId, fence: WallTime) {
        if self.tenancy.reported.get(&asker) < Some(&fence) {
            self.tenancy.reported.insert(asker, fence);
            self.wal.append(Record::Reported(vec![(asker, fence)]));
        }
    }

    pub(super) fn relog_copies(&mut self) {
        if !self.tenancy.reported.is_empty() {
            let fences = self.tenancy.reported.clone().into_iter().collect();
            self.wal.append(Record::Reported(fences));
        }
        if let Some(time) = self.tenancy.alone_at {
            self.wal.append(Record::Alone(time));
        }
    }
}
