//! Taking hold of the anchor's row, between a replay and the validator's first input. `anchor.rs` in `lantern-safety` has the
//! rules, and why they are safe. This orders the steps, and adds four things:
//!
//! - The witness is heard too, and the harsher verdict wins. So an anchor that went back with the disk hides nothing.
//! - A start that needs a new life first holds the row for a *quarantine*. So any other holder then has a long silence behind it, and counts that as a break.
//! - No claim outlives a break in the hold on the row, and the quarantine begins again at each.
//! - A row is claimed only once it has stood still. A process that sees a live holder never claims it, or two would take turns
//!   at recovering for ever.

use super::{
    continuity::{Continuity, RowVersions},
    restore::Restore,
    tuning::anchor::{LIVE_LOOKS, STILL_LOOKS, TOUCH_INTERVAL},
    witness::{Start, Testimony, Witness},
};
use lantern_core::Time;
use lantern_protocol::{Digest, Millis};
use lantern_safety::{
    Record, WallTime,
    anchor::{Holder, Row, Standing, Swap},
};

/// What the driver must do next. After the first two, it gives the row that it gets to [`Anchoring::on_row`]. It repeats a
/// request until that is answered.
#[derive(Debug)]
pub enum Step {
    /// Wait so long, and then send the swap. With none, only read the row.
    Ask(Millis, Option<Swap>),
    /// Append the record and sync it, and then send the swap.
    Claim(Record, Swap),
    /// It holds the row: [finish](Restore::finish).
    Hold(Box<Held>),
    /// Another process runs with this key. This one must not.
    Yield,
}

/// What a start ends in.
#[derive(Debug)]
pub struct Held {
    /// What takes the validator's rounds.
    pub holder: Holder,
    /// As from [`Restore::consult`].
    pub witness: Witness,
    /// Likewise. No quarantine is left to wait for.
    pub start: Start,
}

/// One start of an anchored validator. The driver begins by reading the row.
#[derive(Debug)]
pub struct Anchoring {
    testimony: Testimony,
    trusts_disk: bool,
    address: String,
    entropy: Digest,
    /// Whether this process has run on the log already, and has had no need to claim the row since.
    is_reload: bool,
    /// The worst that any row has shown of the log.
    standing: Standing,
    /// The last row that it could not take at once, how often in a row it has been the same, and how often it has changed.
    watched: Option<Row>,
    still: u32,
    changes: u32,
    /// The run of the server that last answered.
    run: Option<Digest>,
    is_swapping: bool,
    /// What is left of the quarantine, once it has held the row.
    quarantine: Option<Millis>,
}

impl Anchoring {
    /// The first two are as for [`Restore::consult`]. `entropy` is random, and new for each start.
    /// `address` names the database in the settings.
    pub fn new(
        testimony: Testimony,
        trusts_disk: bool,
        is_reload: bool,
        entropy: [u8; 32],
        address: String,
    ) -> Self {
        Self {
            testimony,
            trusts_disk,
            address,
            entropy: Digest::of(&[b"claims", &entropy]),
            is_reload,
            standing: Standing::Whole,
            watched: None,
            still: 0,
            changes: 0,
            run: None,
            is_swapping: false,
            quarantine: None,
        }
    }

    /// The worst that the anchor has shown of the log, so far.
    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// Takes the versions in the anchor's answer, before its row.
    pub fn on_versions(
        &mut self,
        restore: &Restore,
        continuity: &mut Continuity,
        now: Time,
        versions: RowVersions,
    ) {
        if continuity.is_break(&restore.network, now, versions) {
            self.quarantine.take();
        }
        // A server's files can be put back only while it is stopped. So only a change within one run shows a live holder.
        if self.run.replace(versions.run) != Some(versions.run) {
            (self.watched, self.still) = (None, 0);
        }
    }

    /// Takes the anchor's answer. Every record of `restore` has been replayed.
    pub fn on_row(&mut self, restore: &mut Restore, continuity: &mut Continuity, row: Row) -> Step {
        restore.replay.locate_anchor(&self.address);
        if std::mem::take(&mut self.is_swapping)
            && let Some(holder) = restore.replay.hold(row)
        {
            if !continuity.is_unbroken() {
                self.forget_claim(restore);
            }
            let step = self.on_held(restore, row, holder);
            if matches!(step, Step::Hold(_)) {
                continuity.on_held();
            }
            return step;
        }
        self.quarantine = None;
        let shown = match row {
            Row::Restored(head) => restore.replay.judge(Some(head)).max(Standing::Doubted),
            _ => restore.replay.judge(row.head()),
        };
        self.standing = self.standing.max(shown);
        // At a reload, this process has claimed the row for that already.
        if restore.is_copy && !self.is_reload {
            self.standing = self.standing.max(Standing::Doubted);
        }

        if self.standing == Standing::Whole {
            Step::Ask(0, Some(self.swap_to_end(restore, row)))
        } else if (row.head().is_none() && shown != Standing::Old) || self.has_stood_still(row) {
            self.claim(restore, row)
        } else if self.changes >= LIVE_LOOKS {
            Step::Yield
        } else {
            Step::Ask(TOUCH_INTERVAL.0, None)
        }
    }

    /// Another process may have been admitted since this log made its claim.
    fn forget_claim(&mut self, restore: &mut Restore) {
        (self.is_reload, restore.follows_break) = (false, true);
        if restore.replay.is_recovering() {
            restore.replay.distrust(WallTime::default());
        }
    }

    fn has_stood_still(&mut self, row: Row) -> bool {
        match self.watched.replace(row) {
            Some(before) if before == row => self.still += 1,
            Some(_) if row.head().is_none() => self.still = 0,
            Some(_) => (self.still, self.changes) = (0, self.changes + 1),
            None => {}
        }
        self.still >= STILL_LOOKS
    }

    fn claim(&mut self, restore: &mut Restore, row: Row) -> Step {
        // The record lengthens the log, which could hide from the witness that it was short.
        let is_exposed = self.testimony.exposes(restore.replay.position());
        if is_exposed {
            self.standing = Standing::Old;
        }
        // Another's claim may be a stray start's, which an operator can overrule. But this very log has got further.
        let claims = [row.head(), restore.head()].map(|it| it.map(|head| head.claim()));
        let is_behind = self.standing == Standing::Old && claims[0] == claims[1];
        if is_exposed || is_behind {
            restore.condemn();
        }
        // Nor may it cancel an operator's word. A log that the row shows to be old recovers all the same.
        // A founder's is one too, since a claim ends any life that has run.
        let end = match &mut self.testimony {
            Testimony::Word(end) | Testimony::Vouched(end) | Testimony::Alone(end) => Some(end),
            _ => None,
        };
        if let Some(end) = end.filter(|end| **end == restore.replay.position().index) {
            *end += 1;
        }
        self.is_reload = false;
        let record = (restore.replay).claim(self.standing, row.head(), self.entropy);
        Step::Claim(record, self.swap_to_end(restore, row))
    }

    fn swap_to_end(&mut self, restore: &Restore, row: Row) -> Swap {
        self.is_swapping = true;
        Swap {
            expects: row.head(),
            new: restore
                .head()
                .expect("a log that is whole or has claimed has a head"),
        }
    }

    /// Sits out the quarantine, if it needs a new life, and keeps the row moving meanwhile.
    fn on_held(&mut self, restore: &mut Restore, row: Row, holder: Holder) -> Step {
        let (witness, start) = restore.consult(self.testimony, self.trusts_disk);
        let quarantine = match start {
            Start::Restart => 0,
            Start::Doubt if self.is_reload => 0,
            _ => Restore::quarantine(&restore.network),
        };
        let left = self.quarantine.get_or_insert(quarantine);
        let wait = TOUCH_INTERVAL.0.min(*left);
        *left -= wait;
        match wait {
            0 => Step::Hold(Box::new(Held {
                holder,
                witness,
                start,
            })),
            _ => Step::Ask(wait, Some(self.swap_to_end(restore, row))),
        }
    }
}
