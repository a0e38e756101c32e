//! Whether to sign. The wallet, the keyring and the treasury each ask this before a payment, and TypeScript has a port.
//!
//! **An id is signed only by an outbox that knows what took every earlier slot, and finds it in none.** Of two transfers for
//! one id in one lane, the later's signer had seen what took the earlier's slot, so at most one is certified. Across lanes,
//! [`Rules::may_hide`] does the same. Neither step trusts an outbox to be the newest or the only one. An old one has only more
//! to fetch. A signer that runs ahead of what has settled counts its own pending rows as known, and must check them again
//! before it sends what follows them.

use crate::Rules;
use lantern_protocol::decimal;
use serde::Serialize;

/// What a signer knows of one payment or one run, and of its account. It has no default, so that none can leave a question out.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Footing {
    /// Whether a transfer has paid it, or may yet.
    pub is_made: bool,
    /// Whether something is signed that must be seen to first.
    pub is_taken: bool,
    /// Whether the signer knows what took each earlier slot that could have paid it.
    pub is_whole: bool,
    /// Whether its owner has cancelled it since the call began.
    pub is_called_off: bool,
    /// Whether an earlier transfer may be this payment.
    pub is_doubted: bool,
    /// Whether a closed lane [may hide](Rules::may_hide) it.
    pub may_hide: bool,
    /// Whether the user has checked that no other copy of the key has paid it, in any slot.
    pub has_word: bool,
    /// What it would spend.
    #[serde(with = "decimal")]
    pub needed: u128,
    /// What the account can spend, once all that the signer has signed has settled.
    #[serde(with = "decimal")]
    pub spare: u128,
    /// Whether the read may have left out a contested transfer.
    pub is_undecided: bool,
    /// Whether nothing suggests that another copy of the key has signed for the next slot.
    pub is_alone: bool,
    /// Whether the signer has [looked](Turn::Look) since that became the next slot.
    pub has_looked: bool,
    /// Whether it needs a [marker](crate::marker), and the last slot does not hold that.
    pub lacks_marker: bool,
}

/// What to do next. Only the last two sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Turn {
    /// Report the earlier transfer.
    Made,
    /// See to what is signed already.
    Finish,
    /// Fetch the receipts that are lacking.
    Recall,
    /// Refuse: only a new call may pay it.
    CalledOff,
    /// Refuse, unless the user gives their word.
    Doubt,
    /// The same, until the closed lane is decided.
    MayBeHeld,
    /// Refuse: it would hold its slot, and never settle.
    Unfunded,
    /// Ask what else the key has signed. Finish that, or end its contest.
    Look,
    /// Sign its marker, store that, and have it certified.
    Mark,
    /// Sign it, store it, and then send it.
    Sign,
}

impl Rules {
    /// What to do next on this `footing`.
    pub fn turn(footing: Footing) -> Turn {
        let must_be_sure = !footing.has_word;
        // A third rival for a contested slot would be held with the other two.
        let may_have_rival = footing.is_undecided || !footing.is_alone;
        match footing {
            it if it.is_made => Turn::Made,
            it if it.is_taken => Turn::Finish,
            it if must_be_sure && !it.is_whole => Turn::Recall,
            it if it.is_called_off => Turn::CalledOff,
            it if must_be_sure && it.is_doubted => Turn::Doubt,
            it if must_be_sure && it.may_hide => Turn::MayBeHeld,
            it if it.needed > it.spare => Turn::Unfunded,
            it if may_have_rival && !it.has_looked => Turn::Look,
            it if it.lacks_marker => Turn::Mark,
            _ => Turn::Sign,
        }
    }
}
