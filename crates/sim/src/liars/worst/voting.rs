//! How the league answers batches.
//!
//! In calm it keeps changing its tactic. In a backlog it casts no prompt vote at all, since even one that refuses
//! everything counts towards the `f + 1` that vouch for a batch's signatures, and so spares honest validators work. It
//! rejects each batch at once instead, which still counts as a reply.

use super::{Mouth, To};
use lantern_protocol::{
    Address, Header, Millis, Shortfall, SignedBatch, Transfer,
    wire::{Reply, RequestError, VoteRefusal},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tactic {
    /// Votes for just over three quarters of the senders, and never for the rest. The fastest honest validators then
    /// set the pace, and bury the slowest, whom the rest need. Each batch also takes a second certificate.
    RefuseJustEnough,
    /// Refuses everything, for the reason that an honest validator would give if it lagged. One that does lag then
    /// makes f + 1 who agree. The prompt replies also hide how long the honest ones take.
    RefuseAll,
    /// Says nothing, having just been prompt, so that gateways take it for stalled and wait for it.
    FallSilent,
}

/// Each spell lasts this long: two are less than it takes a gateway to stop hoping for a silent validator.
const SPELL: Millis = 1_500;

/// The tactic of each spell, for members with even ids and with odd ones. Where they differ, a quorum replies early, and
/// yet whatever an honest validator refuses is left waiting for the silent.
const SPELLS: [[Tactic; 2]; 4] = [
    [Tactic::RefuseJustEnough, Tactic::RefuseJustEnough],
    [Tactic::RefuseAll, Tactic::RefuseAll],
    [Tactic::RefuseAll, Tactic::FallSilent],
    [Tactic::FallSilent, Tactic::FallSilent],
];

/// A sender is a victim if a byte of its address is below this, as 22% are.
const VICTIMS_BELOW: u8 = 56;

/// The longest queue that a validator can claim.
const LONG_QUEUE: Millis = 3_000;

fn tactic(mouth: &Mouth) -> Tactic {
    let spell = SPELLS[(mouth.now.wall / SPELL) as usize % SPELLS.len()];
    spell[usize::from(mouth.identity.me % 2)]
}

/// A certificate that comes this long after its batch shows a backlog, which is then taken to last for a while.
const LATE: Millis = 500;
const BACKLOG_LASTS: Millis = 3_000;

#[derive(Default)]
pub struct Voter {
    backlog_until: Millis,
}

impl Voter {
    pub fn see_certificate(&mut self, mouth: &Mouth, header: &Header) {
        if mouth.now.wall >= header.issued.saturating_add(LATE) {
            self.backlog_until = mouth.now.steady + BACKLOG_LASTS;
        }
    }

    /// Answers `signed` at once, or not at all.
    pub fn vote(&self, mouth: &mut Mouth, to: To, signed: &SignedBatch) {
        if mouth.now.steady < self.backlog_until {
            mouth.reply(to, Reply::Rejected(RequestError::Fenced));
        } else {
            vote_in_calm(mouth, to, signed);
        }
    }
}

fn vote_in_calm(mouth: &mut Mouth, to: To, signed: &SignedBatch) {
    let is_refused: fn(&Address) -> bool = match tactic(mouth) {
        Tactic::RefuseJustEnough => |sender| sender.0[1] < VICTIMS_BELOW,
        Tactic::RefuseAll => |_| true,
        Tactic::FallSilent => return,
    };

    let firsts = signed
        .batch
        .runs()
        .map(|leaves| &signed.batch.transfers()[leaves.start]);
    let refused = firsts
        .zip(0..)
        .filter(|(first, _)| is_refused(&first.sender));
    let refusals =
        refused.map(|(first, run)| (Shortfall { run, accepted: 0 }, as_a_laggard(first)));
    mouth.vote(to, signed.batch.header(), refusals.collect());
}

/// Why a validator that lags would most likely refuse `transfer`.
fn as_a_laggard(transfer: &Transfer) -> VoteRefusal {
    match transfer.sequence {
        0 => VoteRefusal::Unfunded { available: 0 },
        sequence => VoteRefusal::Gap { next: sequence - 1 },
    }
}

/// The queue that it claims. While it is silent it claims none, so that a gateway thinks that the missing votes could
/// come at any moment, and keeps sending. Otherwise it claims the longest, so that a gateway thinks it overloaded.
pub fn claimed_queue(mouth: &Mouth) -> Millis {
    if tactic(mouth) == Tactic::FallSilent {
        0
    } else {
        LONG_QUEUE
    }
}
