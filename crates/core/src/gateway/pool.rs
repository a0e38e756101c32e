//! The transfers that wait for a receipt, by sender.
//!
//! A run starts at the sender's lowest transfer here, since a validator accepts no run that starts beyond
//! the account's next sequence. So while one run is in flight, the next must either wait for its
//! certificate or repeat it. Repeating saves a round trip and costs every validator the signatures again,
//! so each batch has only so much room for it.

use super::{
    Client, Failure, Ticket,
    context::{AskId, Context},
    flight::Short,
    verdict::Verdict,
};
use hashbrown::HashMap;
use lantern_protocol::{Address, MAX_BATCH, MAX_RUN, Millis, SignedTransfer, Slot, api::Code};
use std::collections::{BTreeSet, VecDeque};

/// The most tickets that can wait for one transfer, beyond the first.
const MAX_ECHOES: usize = 32;

/// A transfer, and who waits for it.
pub struct Pooled {
    pub signed: SignedTransfer,
    pub since: Millis,
    client: Client,
    ticket: Ticket,
    echoes: Vec<Ticket>,
    was_held_up: bool,
}

impl Pooled {
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        std::iter::once(self.ticket).chain(self.echoes.iter().copied())
    }

    fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }
}

/// A sender's latest run that is out for votes.
#[derive(Clone, Copy)]
struct Flying {
    flight: AskId,
    /// The sequence after its last.
    end: u64,
    since: Millis,
}

/// A sender whose lowest transfer has fallen short.
struct Stall {
    since: Millis,
    verdicts: u32,
    failure: Failure,
    /// Whose stalled transfers these count among, and how many.
    charged: Option<(Client, usize)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Turn {
    /// It waits for a flight.
    #[default]
    None,
    Ready,
    At(Millis),
}

#[derive(Default)]
struct Sender {
    /// In order of sequence, and never empty.
    transfers: VecDeque<Pooled>,
    flying: Option<Flying>,
    stall: Option<Box<Stall>>,
    turn: Turn,
    /// How often its run has begun with a slot that was said to be settled.
    settled_runs: u32,
}

/// Who goes in a batch, and when. An entry counts only while its sender's [`Turn`] agrees.
#[derive(Default)]
struct Turns {
    ready: VecDeque<Address>,
    later: BTreeSet<(Millis, Address)>,
}

pub struct Pool {
    senders: HashMap<Address, Sender, ahash::RandomState>,
    turns: Turns,
}

/// Why a transfer was not pooled.
pub enum Unpooled {
    /// This other transfer has its slot.
    Rival(Box<SignedTransfer>),
    Crowded,
}

impl Pool {
    pub fn new(context: &Context) -> Self {
        Self { senders: HashMap::with_hasher(context.hasher()), turns: Turns::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    pub fn ready(&self) -> usize {
        self.turns.ready.len()
    }

    /// Tells the client that its transfer at `slot` is held up, but once only, since a liar can have it sent
    /// again and again. Returns whether it still waits.
    pub fn hold_up(&mut self, context: &mut Context, slot: Slot) -> bool {
        let Some(sender) = self.senders.get_mut(&slot.sender) else { return false };
        let Ok(at) = sender.find(slot.sequence) else { return false };
        let pooled = &mut sender.transfers[at];
        if !std::mem::replace(&mut pooled.was_held_up, true) {
            context.clients.hold_up(pooled.client);
        }
        true
    }

    pub fn insert(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        signed: SignedTransfer,
    ) -> Result<(), Unpooled> {
        let address = signed.transfer.sender;
        let sender = self.senders.entry(address).or_default();
        let at = match sender.find(signed.transfer.sequence) {
            Ok(at) => return sender.transfers[at].echo(ticket, &signed),
            Err(at) => at,
        };
        if sender.transfers.len() >= 4 * MAX_RUN && at > 0 {
            return Err(Unpooled::Crowded);
        }
        // Most senders have one transfer, and a deque would make room for four.
        sender.transfers.reserve_exact(sender.transfers.is_empty().into());
        let (since, echoes) = (context.now, Vec::new());
        sender.transfers.insert(at, Pooled { signed, since, client, ticket, echoes, was_held_up: false });
        context.clients.hold(client);
        if at == 0 || sender.flying.is_some_and(|flying| signed.transfer.sequence < flying.end) {
            // Whatever is in flight lacks this transfer.
            sender.flying = None;
            self.turns.now(address, sender);
        } else if sender.turn == Turn::None && sender.stall.is_none() {
            self.turns.now(address, sender);
        }
        Ok(())
    }

    /// Takes out the transfer at `slot`, if `wanted` says so, and lets its successors go on.
    pub fn take(
        &mut self,
        context: &mut Context,
        slot: Slot,
        wanted: impl FnOnce(&SignedTransfer) -> bool,
    ) -> Option<Pooled> {
        let sender = self.senders.get_mut(&slot.sender)?;
        let at = sender.find(slot.sequence).ok().filter(|&at| wanted(&sender.transfers[at].signed))?;
        let pooled = sender.transfers.remove(at)?;
        context.clients.release(pooled.client, true);
        if at == 0 {
            sender.unstall(context);
        }
        match sender.transfers.front() {
            None => drop(self.senders.remove(&slot.sender)),
            Some(head) if sender.flying.is_none_or(|flying| flying.end <= head.sequence()) => {
                sender.flying = None;
                self.turns.now(slot.sender, sender);
            }
            Some(_) => {}
        }
        Some(pooled)
    }

    /// Money has reached `address`, so a run that lacked it need rest no longer.
    pub fn credit(&mut self, address: Address) {
        if let Some(sender) = self.senders.get_mut(&address)
            && sender.flying.is_none()
            && sender.stall.as_ref().is_some_and(|stall| stall.verdicts < 4)
        {
            self.turns.now(address, sender);
        }
    }

    pub fn wake(&mut self, now: Millis) {
        while let Some(&(due, address)) = self.turns.later.first().filter(|(due, _)| *due <= now) {
            self.turns.later.pop_first();
            if let Some(sender) = self.senders.get_mut(&address).filter(|it| it.turn == Turn::At(due)) {
                self.turns.now(address, sender);
            }
        }
    }

    /// The runs for the next batch. At most `repeats` of their transfers are in flight already, and a
    /// sender repeats only after `spacing`. Follow with [`Self::launched`].
    pub fn next_runs(&mut self, now: Millis, mut repeats: usize, spacing: Millis) -> Vec<SignedTransfer> {
        let mut transfers = Vec::with_capacity(self.turns.ready.len().min(MAX_BATCH));
        while let Some(address) = self.turns.ready.pop_front() {
            let Some(sender) = self.senders.get_mut(&address).filter(|it| it.turn == Turn::Ready) else {
                continue;
            };
            let length = sender.run_length();
            if transfers.len() + length > MAX_BATCH {
                self.turns.ready.push_front(address);
                break;
            }
            sender.turn = Turn::None;
            if let Some(flying) = sender.flying {
                let repeated = flying.end.saturating_sub(sender.transfers[0].sequence()) as usize;
                if repeated >= length {
                    continue;
                }
                if repeated > repeats || now < flying.since + spacing {
                    self.turns.at(address, sender, (flying.since + spacing).max(now + spacing / 2 + 1));
                    continue;
                }
                repeats -= repeated;
            }
            transfers.extend(sender.transfers.iter().take(length).map(|pooled| pooled.signed));
        }
        transfers
    }

    /// The run that ends at `last` has left in `flight`.
    pub fn launched(&mut self, now: Millis, flight: AskId, last: Slot) {
        let sender = self.senders.get_mut(&last.sender).expect("the run was just taken from it");
        sender.flying = Some(Flying { flight, end: last.sequence + 1, since: now });
    }

    /// Rests a sender whose run fell short, or lets it go. Returns how long it has been stalled, unless the
    /// news is stale or it is gone.
    pub fn fell_short(&mut self, context: &mut Context, short: &Short) -> Option<Millis> {
        let (address, now) = (short.slot.sender, context.now);
        let sender = self.senders.get_mut(&address)?;
        let latest = sender.flying.take_if(|flying| flying.flight == short.flight).is_some();
        if sender.transfers[0].sequence() != short.slot.sequence {
            if latest {
                self.turns.now(address, sender);
            }
            return None;
        }
        let fresh = || Stall { since: now, verdicts: 0, failure: Code::Pending.into(), charged: None };
        let age = now - sender.stall.get_or_insert_with(|| Box::new(fresh())).since;
        if latest {
            let least = if short.refused { 10 } else { 100 };
            let rest = (age / 4).clamp(least, 500).max(context.clients.rest(sender.transfers[0].client));
            self.turns.at(address, sender, now + rest);
        }
        if let Some(failure) = short.verdict.as_ref().and_then(|verdict| sender.judge(context, verdict)) {
            self.let_go(context, address, &failure);
            return None;
        }
        Some(age)
    }

    /// The slots to ask receipts for, now that the sender's first is said to be settled. Nobody says how
    /// many more are, so it reaches further each time.
    pub fn maybe_settled(&mut self, address: Address) -> Vec<Slot> {
        let Some(sender) = self.senders.get_mut(&address) else { return Vec::new() };
        let reach = 1 << (2 * sender.settled_runs).min(10);
        sender.settled_runs += 1;
        sender.transfers.iter().take(reach).map(|pooled| pooled.signed.transfer.slot()).collect()
    }

    /// Lets go of every sender that is ready to go and cannot.
    pub fn let_go_ready(&mut self, context: &mut Context, failure: &Failure) {
        while let Some(address) = self.turns.ready.pop_front() {
            self.let_go(context, address, failure);
        }
    }

    fn let_go(&mut self, context: &mut Context, address: Address, failure: &Failure) {
        let Some(mut sender) = self.senders.remove(&address) else { return };
        sender.unstall(context);
        let unknown = matches!(failure.code, Code::Pending | Code::Unavailable);
        let rest = Failure::from(if unknown { failure.code } else { Code::MissingPredecessor });
        for (at, pooled) in sender.transfers.iter().enumerate() {
            context.clients.release(pooled.client, false);
            let failure = if at == 0 { failure } else { &rest };
            pooled.tickets().for_each(|it| context.unconfirm(it, pooled.signed.transfer.slot(), failure));
        }
    }
}

impl Pooled {
    /// The slot has been submitted again.
    fn echo(&mut self, ticket: Ticket, signed: &SignedTransfer) -> Result<(), Unpooled> {
        if self.signed.transfer != signed.transfer {
            return Err(Unpooled::Rival(Box::new(self.signed)));
        }
        if self.tickets().all(|known| known != ticket) {
            if self.echoes.len() == MAX_ECHOES {
                return Err(Unpooled::Crowded);
            }
            self.echoes.push(ticket);
        }
        Ok(())
    }
}

impl Sender {
    fn find(&self, sequence: u64) -> Result<usize, usize> {
        self.transfers.binary_search_by_key(&sequence, Pooled::sequence)
    }

    /// How many consecutive transfers its next run takes. One that keeps failing only probes.
    fn run_length(&self) -> usize {
        let limit = MAX_RUN >> self.stall.as_ref().map_or(0, |stall| (2 * stall.verdicts).min(8));
        let sequences = self.transfers[0].sequence()..;
        self.transfers.iter().zip(sequences).take(limit).take_while(|(it, at)| it.sequence() == *at).count()
    }

    /// Notes a verdict on its first transfer. Returns the reason to let it go, if the time has come.
    fn judge(&mut self, context: &mut Context, verdict: &Verdict) -> Option<Failure> {
        let stall = self.stall.as_mut()?;
        stall.verdicts += 1;
        if verdict.failure.code != Code::Pending {
            stall.failure = verdict.failure.clone();
        }
        if verdict.blamed {
            if let Some((client, count)) = stall.charged.take() {
                context.clients.unstall(client, count);
            }
            let (client, count) = (self.transfers[0].client, self.transfers.len());
            stall.charged = context.clients.stall(context.now, client, count).then_some((client, count));
        }
        let until = match stall.failure.code {
            _ if verdict.blamed && stall.charged.is_none() => 0,
            // More than `f` locks on another transfer leave this one no quorum, unless it has one already.
            Code::Conflict if verdict.agreed && verdict.settled.is_empty() => 0,
            Code::Pending => self.transfers[0].since + context.settings.pending_hold_ms,
            _ => stall.since + context.settings.refused_hold_ms,
        };
        (context.now >= until).then(|| stall.failure.clone())
    }

    fn unstall(&mut self, context: &mut Context) {
        if let Some((client, count)) = self.stall.take().and_then(|stall| stall.charged) {
            context.clients.unstall(client, count);
        }
    }
}

impl Turns {
    fn now(&mut self, address: Address, sender: &mut Sender) {
        if std::mem::replace(&mut sender.turn, Turn::Ready) != Turn::Ready {
            self.ready.push_back(address);
        }
    }

    fn at(&mut self, address: Address, sender: &mut Sender, due: Millis) {
        sender.turn = Turn::At(due);
        self.later.insert((due, address));
    }
}
