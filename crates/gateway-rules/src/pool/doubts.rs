//! The slots in which validators may hold another transfer of this gateway's. A rival there could split the votes.
//!
//! The gateway cannot know what they hold, but they do: one denies no receipt for a slot that it has locked, and it has the
//! lock finished by itself. So there is one rule. **A transfer for a slot in doubt goes only once a quorum has denied that
//! slot's receipt, or has [shown](super::inquiries) no rival.** Otherwise the holders finish theirs, and its receipt is the
//! answer. Links keep their order, so a denial comes after every batch that went before.
//!
//! A slot is in doubt if the gateway has let go of another transfer for it. Every slot is, for a *spell* after it has
//! forgotten those, at a restart or an overflow. A spell ends once a quorum has shown that it has no locks, or has had the
//! time and the peers to finish them. Its end frees no sender that it has held back. A gateway that is cut off can check nothing,
//! so it says [`SiblingMessage::Reconnected`] before it passes anything more, and its siblings have a spell for what they are passed.
//!
//! What was let go is never offered to anyone, since its owner may have called it off. A call-off is the exception: it is
//! the owner's last word on its slot, so it takes the place of the payment, which is then handed the call-off.

use super::{Pooled, sender::Sender, sendings::Sendings};
use crate::{Effect, Failure, SiblingMessage, context::Context, tuning::MAX_LET_GO};
use hashlink::LruCache;
use lantern_core::ROUND_LIFETIME;
use lantern_protocol::{SignedTransfer, Slot, Transfer};
use lantern_safety::Instant;
use lantern_wallet_rules::calls_off;

pub struct Doubts {
    /// In the order in which they were last let go.
    let_go: LruCache<Slot, (SignedTransfer, Sendings), ahash::RandomState>,
    has_overflowed: bool,
    own: Option<Spell>,
    for_siblings: Option<Spell>,
}

struct Spell {
    forgot: Instant,
    /// When validators last could not finish their locks, if that was later.
    could_not_finish: Instant,
}

impl Spell {
    fn beginning(now: Instant) -> Self {
        Self {
            forgot: now,
            could_not_finish: now,
        }
    }

    /// Returns whether it is over.
    fn tick(&mut self, context: &Context) -> bool {
        // The locks of `f` or fewer do not stop a quorum's denial, and that many may be lying.
        if !context.peers.has_voters(context.now)
            || context.peers.stranded(context.now).len() > context.network.faults()
        {
            self.could_not_finish = context.now;
        }
        context.peers.had_no_locks_since(self.forgot)
            || context.now >= self.could_not_finish + ROUND_LIFETIME
    }
}

impl Doubts {
    pub fn new(context: &Context) -> Self {
        Self {
            let_go: LruCache::with_hasher(MAX_LET_GO, context.hasher()),
            has_overflowed: false,
            own: Some(Spell::beginning(context.now)),
            for_siblings: None,
        }
    }

    /// Takes a transfer that has left the pool for this `failure`, and tells whoever waits for it.
    pub fn let_go(&mut self, context: &mut Context, pooled: &Pooled, failure: &Failure) {
        let (signed, sendings) = (pooled.signed, pooled.sendings);
        let (slot, answer) = (signed.transfer.slot(), sendings.answer(failure));
        (pooled.tickets()).for_each(|ticket| context.unconfirm(ticket, slot, &answer));

        let matters = sendings.has_left || calls_off(&signed.transfer);
        if matters && self.check_wanted(&signed.transfer).is_ok() {
            self.keep(signed, sendings);
        }
    }

    /// Notes a `call_off` that has met its payment in the pool, with that one's `sendings`.
    pub fn call_off(&mut self, call_off: SignedTransfer, sendings: Sendings) {
        self.keep(call_off, sendings.of_a_rival());
    }

    fn keep(&mut self, signed: SignedTransfer, sendings: Sendings) {
        let is_full = self.let_go.len() == self.let_go.capacity();
        let earlier = (self.let_go).insert(signed.transfer.slot(), (signed, sendings));
        self.has_overflowed |= earlier.is_none() && is_full;
    }

    /// Fails with the call-off of `transfer`, if it has seen one.
    pub fn check_wanted(&self, transfer: &Transfer) -> Result<(), Box<SignedTransfer>> {
        match self.let_go.peek(&transfer.slot()) {
            Some((kept, _)) if calls_off(&kept.transfer) && !calls_off(transfer) => {
                Err(Box::new(*kept))
            }
            _ => Ok(()),
        }
    }

    /// The sendings with which `transfer` enters the pool, or else its call-off.
    pub fn admit(&self, transfer: &Transfer) -> Result<Sendings, Box<SignedTransfer>> {
        match self.let_go.peek(&transfer.slot()) {
            None => Ok(Sendings::default()),
            Some((kept, sendings)) if kept.transfer == *transfer => Ok(*sendings),
            Some((_, sendings)) => (self.check_wanted(transfer)).map(|()| sendings.of_a_rival()),
        }
    }

    /// The sendings of the transfer that it has for `slot`.
    pub fn sendings(&self, slot: Slot) -> Option<Sendings> {
        Some(self.let_go.peek(&slot)?.1)
    }

    pub fn doubt_siblings(&mut self, now: Instant) {
        self.for_siblings = Some(Spell::beginning(now));
    }

    /// The slot whose receipt a quorum must deny, before the sender's next run may go.
    pub fn slot_to_clear(&self, context: &Context, sender: &Sender) -> Option<Slot> {
        let is_all_in_doubt = self.own.is_some() || sender.held_back_for.is_some();
        if !is_all_in_doubt && self.for_siblings.is_none() && !sender.has_rival {
            return None;
        }
        let is_in_doubt = |pooled: &&Pooled| {
            is_all_in_doubt
                || pooled.sendings.is_in_doubt()
                || (self.for_siblings.is_some() && pooled.is_from_a_sibling(context))
        };
        Some(sender.unchecked().find(is_in_doubt)?.signed.transfer.slot())
    }

    pub fn tick(&mut self, context: &mut Context) {
        // What it forgets while a quorum votes is old, and has long been finished.
        if std::mem::take(&mut self.has_overflowed)
            && !context.peers.has_voters(context.now)
            && self.own.replace(Spell::beginning(context.now)).is_none()
        {
            let tell = |to| Effect::Tell {
                to,
                message: SiblingMessage::Reconnected,
            };
            (context.effects).extend((0..context.settings.siblings).map(tell));
        }
        for spell in [&mut self.own, &mut self.for_siblings] {
            spell.take_if(|it| it.tick(context));
        }
    }
}
