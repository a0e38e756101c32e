//! One subscription to an account's payments.
//!
//! A subscriber reads several validators' feeds, its *sources*, and gets each payment from the first that
//! shows it. It misses nothing as long as one source is honest and in reach.
//!
//! Positions in different feeds are unrelated, so changing sources takes a *handover*. The new sources
//! start where their feeds ended a moment ago. Then a quorum read begins. A validator that answers it holds
//! every payment certified before it began, and so every payment that the new sources skipped. Once an old
//! source has answered and been read to its end, nothing has fallen between the two. Until then the cursor
//! names only the old sources. No clock is trusted.

use super::{Client, Cursor, Effect, Ticket, context::Context};
use lantern_protocol::{
    Address, Bundle, Millis, Position, Slot, ValidatorId, api::PaymentEvent, wire::Payments,
};
use std::collections::{BTreeMap, BTreeSet};

/// No validator has this incarnation, so each starts from the oldest that it keeps.
const OLDEST: Position = Position { incarnation: Millis::MAX, index: 0 };

/// How long a handover waits for an old source that does not answer.
const PATIENCE: Millis = 8_000;

/// How often a cursor is sent although no payment came.
const CURSOR_EVERY: Millis = 2_000;

/// How many payments are remembered at least, so that each source does not repeat them.
const REMEMBERED: usize = 8_192;

pub struct Source {
    pub position: Position,
    /// Whether it has been read to its end, and so can share a poll with others that have.
    pub live: bool,
    /// When it last gave a page.
    pub served: Millis,
    /// Whether the subscriber has every payment in it before `position`.
    whole: bool,
    /// When it answered the handover's read, and whether it has since been read to its end.
    met: Option<(Millis, bool)>,
}

struct Handover {
    to: Vec<ValidatorId>,
    started: Millis,
}

pub struct Subscriber {
    pub client: Client,
    pub account: Address,
    pub sources: BTreeMap<ValidatorId, Source>,
    /// Whether a subscriber with no sources yet starts from the oldest, and not from now.
    from_oldest: bool,
    handover: Option<Handover>,
    seen: [BTreeSet<Slot>; 2],
    next_cursor: Millis,
}

impl Subscriber {
    pub fn new(now: Millis, client: Client, account: Address, cursor: Option<Cursor>) -> Self {
        let named = cursor.iter().flat_map(|cursor| &cursor.0);
        Self {
            client,
            account,
            sources: named.map(|&(validator, at)| (validator, Source::new(now, at, true))).collect(),
            from_oldest: cursor.is_some(),
            handover: None,
            seen: Default::default(),
            next_cursor: 0,
        }
    }

    /// Moves towards having `home` as its sources. Returns whether a handover's read must begin.
    pub fn advance(&mut self, context: &mut Context, ticket: Ticket, home: &[ValidatorId]) -> bool {
        let mut read = false;
        if self.sources.is_empty() {
            self.adopt(context, home, true);
        } else if self.handover.is_some() {
            self.finish_handover(context.now);
        } else if !home.is_empty() && !self.sources.keys().eq(home) {
            self.adopt(context, home, false);
            self.sources.values_mut().for_each(|source| source.met = None);
            self.handover = Some(Handover { to: home.to_vec(), started: context.now });
            read = true;
        }
        if context.now >= self.next_cursor && !self.sources.is_empty() {
            self.emit(context, ticket, Vec::new(), false);
        }
        read
    }

    /// `validator` has answered the read of the handover that `started` then.
    pub fn met(&mut self, now: Millis, started: Millis, validator: ValidatorId) {
        if self.handover.as_ref().is_some_and(|handover| handover.started == started)
            && let Some(source) = self.sources.get_mut(&validator)
        {
            source.met.get_or_insert((now, false));
        }
    }

    /// Takes a page that was asked of `validator` at `asked`, starting at or before this subscriber's
    /// position. `bundles` are its payments to this account.
    pub fn read(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        (validator, asked): (ValidatorId, Millis),
        page: &Payments,
        bundles: &[Bundle],
    ) {
        let Some(source) = self.sources.get_mut(&validator) else { return };
        let ended = page.until >= page.end;
        let ahead = source.position.incarnation == page.until.incarnation && source.position > page.until;
        if ahead && !ended {
            return;
        }
        (source.position, source.served) = (page.until, context.now);
        source.live |= ended;
        if let Some((at, passed)) = &mut source.met {
            *passed |= ended && asked > *at;
        }
        let bundles: Vec<_> = bundles.iter().filter_map(|bundle| self.unseen(bundle)).collect();
        // One source's word is enough for a gap: it may be the only honest one.
        if page.gap || !bundles.is_empty() {
            self.emit(context, ticket, bundles, page.gap);
        }
    }

    fn adopt(&mut self, context: &Context, home: &[ValidatorId], whole: bool) {
        for &validator in home {
            let position = context.peers.position(validator).filter(|_| !(whole && self.from_oldest));
            let source = Source::new(context.now, position.unwrap_or(OLDEST), whole);
            self.sources.entry(validator).or_insert(source);
        }
    }

    fn finish_handover(&mut self, now: Millis) {
        let Some(Handover { to, started }) = &self.handover else { return };
        let old = || self.sources.values().filter(|source| source.whole);
        let passed = |source: &Source| source.met.is_some_and(|(_, passed)| passed);
        let silent = |source: &Source| now >= source.served + PATIENCE;
        let absent = |source: &Source| silent(source) || (source.met.is_none() && now >= started + PATIENCE);
        if !old().all(|source| passed(source) || absent(source)) {
            return;
        }
        if old().any(passed) {
            self.sources.retain(|validator, _| to.contains(validator));
            self.sources.values_mut().for_each(|source| source.whole = true);
        } else if old().all(silent) {
            if self.sources.values().all(silent) {
                // It is this gateway that is cut off. The old sources may yet return.
                self.sources.retain(|_, source| source.whole);
            } else {
                // Nobody is left to say what lay between, so the new sources start from their oldest.
                self.sources =
                    to.iter().map(|&validator| (validator, Source::new(now, OLDEST, true))).collect();
            }
        } else {
            self.sources.retain(|_, source| source.whole);
        }
        self.handover = None;
    }

    fn unseen(&mut self, bundle: &Bundle) -> Option<Bundle> {
        if self.seen[0].len() >= REMEMBERED {
            self.seen = [BTreeSet::new(), std::mem::take(&mut self.seen[0])];
        }
        let [recent, older] = &mut self.seen;
        let mut new = |slot: Slot| !older.contains(&slot) && recent.insert(slot);
        let inclusions: Vec<_> =
            bundle.inclusions.iter().filter(|it| new(it.transfer.slot())).cloned().collect();
        (!inclusions.is_empty()).then(|| Bundle { inclusions, certificate: bundle.certificate.clone() })
    }

    fn emit(&mut self, context: &mut Context, ticket: Ticket, bundles: Vec<Bundle>, gap: bool) {
        let whole = self.sources.iter().filter(|(_, source)| source.whole);
        let cursor = Cursor(whole.map(|(&validator, source)| (validator, source.position)).collect());
        let event = PaymentEvent { bundles, cursor: cursor.to_string(), gap };
        context.effects.push_back(Effect::Payments { ticket, event });
        self.next_cursor = context.now + CURSOR_EVERY;
    }
}

impl Source {
    fn new(now: Millis, position: Position, whole: bool) -> Self {
        Self { position, live: false, served: now, whole, met: None }
    }
}
