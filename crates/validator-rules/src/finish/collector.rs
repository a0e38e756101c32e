//! The collector: it gathers the overdue transfers that holders send it, and does a gateway's job for them.
//!
//! It first locks them as it would any batch, so it issues only what it would vote for. It tells everyone of the
//! equivocations that it finds, so that their readers stop waiting for those locks.
//!
//! Only a window of transfers may be unanswered. While that is full, the validators that it needs are slow or
//! away, and more batches would only wait in front of the payments that they have yet to see.
//!
//! Peers charge us for all that we send, and our polls wait behind it. Byzantine holders can hand over any amount, so
//! what we send on is bounded: few proofs and certificates go to everyone, and the window shrinks while most peers are slow to answer.

use super::pacing::{Pacing, Window, finishable_locks, frozen_per_period};
use crate::{
    Source,
    event::Event,
    interface::Audience,
    net::Net,
    replica::{Finding, Replica},
    tuning::finish::{
        GATHER_DELAY, LONG_LINGER, MAX_COLLECTED, PERIOD, PROMPT_CERTIFICATES, PROOFS_AT_ONCE,
        PROOFS_PER_PERIOD,
    },
};
use lantern_core::{ROUND_TRIP_SPREAD, RateLimit};
use lantern_protocol::{
    Batch, Certificate, Header, Lane, MAX_BATCH, Shortfall, SignedBatch, SignedTransfer, Transfer,
    ValidatorId, Vote,
    wire::{Request, VoteRefusal},
};
use lantern_safety::{Duration, Instant, Pending};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A batch that this validator issued. Unlike a gateway, it answers no client, so it need not count leaf by leaf.
#[derive(Debug, Default)]
struct VoteRound {
    /// Our own vote, until its record is durable. That is before the batch is sent, and so before any honest vote comes.
    own_vote: Option<Pending<Vote>>,
    votes: BTreeMap<ValidatorId, Vote>,
    batch: Option<Arc<Batch>>,
    senders: Vec<Lane>,
    issued_at: Instant,
    /// Whether the time that a quorum took, or failed, to answer has been noted.
    is_timed: bool,
    /// How long a majority took, once it has answered.
    majority_took: Duration,
    /// When to send a certificate that is not complete.
    send_at: Option<Instant>,
    /// What the last certificate sent fell short by.
    sent: Option<Vec<Shortfall>>,
    /// How many certificates have been sent.
    times_sent: u32,
}

impl VoteRound {
    /// Tells the replica of the first transfer that each of `shortfalls` leaves out, and who has answered.
    fn note_shortfalls(&self, replica: &mut Replica, shortfalls: &[Shortfall]) {
        let Some(batch) = self.batch.as_ref().filter(|_| !shortfalls.is_empty()) else {
            return;
        };
        let runs: Vec<_> = batch.runs().collect();
        let first_left_out = |short: &Shortfall| {
            let leaf = (runs.get(usize::from(short.run))?.clone()).nth(short.accepted.into())?;
            Some(batch.transfers()[leaf])
        };
        let left_out = shortfalls.iter().filter_map(first_left_out);
        replica.note_unfinished(left_out, |peer| self.votes.contains_key(&peer));
    }
}

#[derive(Debug, Default)]
pub(super) struct Collector {
    /// Whose transfers each holder has sent since the last batch.
    senders: BTreeMap<ValidatorId, Vec<Lane>>,
    issue_at: Instant,
    rounds: BTreeMap<Header, VoteRound>,
    window: Window,
    /// The equivocations that it has found since the last tick, and will tell everyone of.
    found: Vec<Finding>,
    /// What those have cost. Each takes a whole period of it.
    proofs: RateLimit<PROOFS_PER_PERIOD>,
    /// A transfer that it has issued, for asking silent peers again, and the id that it asks by.
    question: Option<(SignedTransfer, u64)>,
}

impl Collector {
    /// Takes the first so many `leaves` of a holder's batch. It will send the rest again.
    pub fn on_handed_over(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        holder: ValidatorId,
        signed: &SignedBatch,
        leaves: usize,
    ) {
        let transfers = &signed.batch.transfers()[..leaves];
        self.lock_what_is_new(replica, holder, signed, leaves);

        // The holder may have missed these proofs when they were found, and not all are sent to everyone.
        let announced: BTreeSet<_> = self.found.iter().map(|proof| proof.lane()).collect();
        let known: Vec<_> = senders_of(transfers)
            .filter(|sender| !announced.contains(sender))
            .flat_map(|sender| replica.findings(&sender).collect::<Vec<_>>())
            .collect();
        tell(replica, net, Audience::One(holder), &known);

        self.gather(replica, holder, transfers);
    }

    /// Has everyone told of a new `proof` at the next tick, unless they have lately been told of too many.
    fn announce(&mut self, now: Instant, proof: Finding) {
        if self.proofs.debt(now) < PROOFS_AT_ONCE * PERIOD.0 {
            self.proofs.charge(now, PERIOD.0);
            self.found.push(proof);
        }
    }

    /// Locks the runs within those `leaves` that hold a transfer which we have neither settled nor locked. Most holders send the
    /// same ones, and a Byzantine holder can send any that it overhears, so the others must cost us no memory.
    fn lock_what_is_new(
        &mut self,
        replica: &mut Replica,
        holder: ValidatorId,
        signed: &SignedBatch,
        leaves: usize,
    ) {
        let transfers = signed.batch.transfers();
        let mut new = Vec::new();
        let mut tried_at = Vec::new();
        for run in signed.batch.runs().take_while(|run| run.start < leaves) {
            let run = run.start..run.end.min(leaves);
            let sender = transfers[run.start].lane();
            let locked = replica.safety().locks().of(&sender);
            let is_known = |transfer: &Transfer| {
                let lock = locked.and_then(|locked| locked.get(transfer.sequence));
                lock.is_some_and(|lock| lock.signed.transfer == *transfer)
                    || transfer.sequence < replica.safety().ledger().next(&sender)
            };
            if !transfers[run.clone()].iter().all(is_known) {
                new.extend(run.map(|leaf| signed.get(leaf)));
                tried_at.push((
                    sender,
                    locked.map_or(Instant::ZERO, |locked| locked.tried_at()),
                ));
            }
        }

        // No vote comes of this, so our own lineup will do, and the holder need not know of our latest floors.
        let Ok(new) =
            SignedBatch::under(replica.lineup().clone(), signed.batch.header().issued, new)
        else {
            return;
        };
        let Ok(equivocations) = replica.lock_without_voting(&new, holder) else {
            return;
        };
        for proof in equivocations {
            self.announce(replica.now().steady, proof);
        }

        // Nobody collects votes on a holder's batch, so it does not count as a try.
        for (sender, at) in tried_at {
            replica.set_tried_at(&sender, at);
        }
    }

    /// Notes the senders of a holder's `transfers` that have locks here, for the next batch that we issue.
    pub fn gather(&mut self, replica: &Replica, holder: ValidatorId, transfers: &[Transfer]) {
        if self.senders.values().all(Vec::is_empty) {
            self.issue_at = replica.now().steady + GATHER_DELAY;
        }

        let theirs = self.senders.entry(holder).or_default();
        theirs.extend(
            senders_of(transfers).filter(|sender| replica.safety().locks().of(sender).is_some()),
        );
        theirs.truncate(MAX_BATCH);
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, pacing: &Pacing) {
        let now = replica.now().steady;
        let one_way = Duration(replica.network().parameters().delay_ms);
        let is_over = |round: &VoteRound| now >= round.issued_at + one_way * 2;

        // A round that is over lingers no longer, or its last votes would be lost.
        let is_due =
            |round: &VoteRound| round.send_at.is_some_and(|at| at <= now || is_over(round));
        let lingering = self.rounds.iter().filter(|(_, round)| is_due(round));
        for header in lingering.map(|(header, _)| *header).collect::<Vec<_>>() {
            self.certify(replica, net, header);
        }
        self.rounds.retain(|_, round| !is_over(round));

        tell(
            replica,
            net,
            Audience::All,
            &std::mem::take(&mut self.found),
        );

        self.ask_the_silent(replica, net);

        let faults = replica.network().faults();
        for (header, round) in &mut self.rounds {
            if !round.is_timed && now >= round.issued_at + one_way {
                round.is_timed = true;
                self.window
                    .on_answer(faults, header.leaves as usize, one_way);
            }
        }

        let unanswered = self.rounds.iter().filter(|(_, round)| !round.is_timed);
        let room = (self.window).room(unanswered.map(|(header, _)| header.leaves as usize));
        if now >= self.issue_at && room > 0 && !self.senders.is_empty() {
            let stuck = self.take_gathered(replica, pacing, pacing.share.budget(replica, room));
            for signed in super::in_batches(replica, stuck, MAX_COLLECTED) {
                self.issue(replica, net, signed);
            }
        }
    }

    /// The batch is long out of date. So an honest peer turns it down at once, whatever its stage, its ledger or its disk.
    fn ask_the_silent(&self, replica: &mut Replica, net: &mut Net) {
        for peer in replica.take_silent(|peer| net.heard_at(peer)) {
            let (transfer, id) = self.question.expect("a silence follows a try");
            let batch = SignedBatch::under(replica.lineup().clone(), 0, vec![transfer]);
            let batch = batch.expect("one transfer is a batch");
            net.ask_at_once(replica, peer, id, Request::Vote(batch));
        }
    }

    /// `peer` has turned down the request with that `id`.
    pub fn on_rejected(&self, replica: &mut Replica, peer: ValidatorId, id: u64) {
        if self.question.is_some_and(|(_, asked)| asked == id) {
            replica.end_silence(peer);
        }
    }

    /// Gives up its batches, with its own votes on them. Holders will hand those transfers over again.
    pub fn forget_rounds(&mut self) {
        self.rounds.clear();
    }

    fn issue(&mut self, replica: &mut Replica, net: &mut Net, signed: SignedBatch) {
        let Ok((vote, _)) = replica.vote(&signed, Source::Validator(replica.me())) else {
            return;
        };

        let round = VoteRound {
            own_vote: Some(vote.map(lantern_safety::Consent::sign)),
            batch: Some(signed.batch.clone()),
            senders: senders_of(signed.batch.transfers()).collect(),
            issued_at: replica.now().steady,
            ..VoteRound::default()
        };
        self.rounds.insert(signed.batch.header(), round);
        (self.question).get_or_insert_with(|| (signed.get(0), net.new_id()));
        net.tell(replica, Audience::All, Request::Vote(signed));
    }

    /// Takes at `most` so many transfers from what holders have sent. What does not fit, they will send again.
    fn take_gathered(
        &mut self,
        replica: &Replica,
        pacing: &Pacing,
        most: usize,
    ) -> Vec<SignedTransfer> {
        // One sender from each holder in turn, in a secret order, so that Byzantine holders cannot fill the batch.
        let lists = std::mem::take(&mut self.senders);
        let holders = replica.shuffle(lists.keys().copied());
        let longest = lists.values().map(Vec::len).max().unwrap_or(0);
        let nth_of_each = |at: usize| {
            let lists = holders.iter().map(|holder| &lists[holder]);
            lists.filter_map(move |list| list.get(at))
        };

        // Far holders hand over what near ones did, while that is still out for votes.
        let unanswered = self.rounds.values().filter(|round| !round.is_timed);
        let mut seen: BTreeSet<_> = unanswered.flat_map(|round| &round.senders).collect();
        let in_turn = (0..longest)
            .flat_map(nth_of_each)
            .filter(|sender| seen.insert(*sender));

        let mut uncontested = Vec::new();
        let mut frozen = Vec::new();
        for sender in in_turn.filter(|sender| pacing.is_worth_trying(replica, sender)) {
            if replica.is_frozen(sender) {
                frozen.push(sender);
            } else {
                uncontested.push(sender);
            }
            if uncontested.len() >= most {
                break;
            }
        }
        frozen.truncate(frozen_per_period(replica));

        let senders = uncontested.into_iter().chain(frozen).take(most);
        share_out(replica, senders.collect(), most)
    }

    /// Looks in a voter's refusals for transfers that conflict with those that we issued.
    pub fn on_refusals(
        &mut self,
        replica: &mut Replica,
        header: &Header,
        refusals: &[VoteRefusal],
    ) {
        if !self.rounds.contains_key(header) {
            return;
        }

        for refusal in refusals {
            let VoteRefusal::Conflict(theirs) = refusal else {
                continue;
            };
            // Their lock may be a rival, or an opening that blocks the next slot of the row that it would cut.
            let slot = theirs.transfer.slot();
            let below = replica.safety().ledger().below(&slot.lane());
            let ours = (below.filter(|_| slot.opens())).map_or(slot, |row| row.next_slot());
            if let Some(locked) = replica.safety().locks().of(&ours.lane())
                && let Some(lock) = locked.get(ours.sequence)
                && let Some(&first) = lock.against(&theirs.transfer)
                && let Some(finding) = Finding::between(first, **theirs)
                && replica.learn_finding(finding)
            {
                self.announce(replica.now().steady, finding);
            }
        }
    }

    pub fn on_vote(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        pacing: &mut Pacing,
        header: Header,
        vote: Vote,
    ) {
        let Some(round) = self.rounds.get_mut(&header) else {
            return;
        };

        let before = round.votes.len();
        if let Some(pending) = round.own_vote.take() {
            match replica.safety().wal().release(pending) {
                Ok(own) => _ = round.votes.insert(own.voter, own),
                Err(pending) => round.own_vote = Some(pending),
            }
        }
        round.votes.entry(vote.voter).or_insert(vote);

        let now = replica.now().steady;
        let quorum = replica.network().quorum();
        let took = now - round.issued_at;

        // A debt of ours would delay every honest peer. The last of a quorum may be late for its own reasons, and no sooner
        // with a shorter batch.
        let majority = replica.network().size() / 2 + 1;
        if before < majority {
            round.majority_took = took;
        }
        if before < quorum && round.votes.len() >= quorum {
            if !std::mem::replace(&mut round.is_timed, true) {
                let (faults, answered) = (replica.network().faults(), header.leaves as usize);
                self.window.on_answer(faults, answered, round.majority_took);
            }
            pacing.on_round(took, now);
        }

        let whole = round
            .votes
            .values()
            .filter(|vote| vote.shortfalls.is_empty());
        if whole.count() >= quorum {
            round.votes.retain(|_, vote| vote.shortfalls.is_empty());
            self.certify(replica, net, header);
        } else if round.votes.len() >= quorum {
            // These votes certify only a part of the batch. More may still come, and cover more.
            let may_yet_vote = |peer| !round.votes.contains_key(&peer) && net.reaches(peer, now);
            if round.times_sent >= PROMPT_CERTIFICATES {
                round.send_at.get_or_insert(now + LONG_LINGER);
            } else if replica.network().validators().any(may_yet_vote) {
                round.send_at.get_or_insert(now + ROUND_TRIP_SPREAD);
            } else {
                self.certify(replica, net, header);
            }
        }
    }

    /// Sends a round's votes as a certificate, unless they cover no more than the last one sent.
    fn certify(&mut self, replica: &mut Replica, net: &mut Net, header: Header) {
        let round = self
            .rounds
            .get_mut(&header)
            .expect("the round is under way");
        let votes = round.votes.values().cloned().collect();
        let certificate = Certificate { header, votes };
        let shortfalls = certificate.shortfalls(replica.network());

        round.send_at = None;
        round.note_shortfalls(replica, &shortfalls);
        if round.sent.as_ref() == Some(&shortfalls) {
            return;
        }
        if shortfalls.is_empty() {
            self.rounds.remove(&header);
        } else {
            round.sent = Some(shortfalls);
            round.times_sent += 1;
        }

        replica.count(Event::Finished);
        net.tell(
            replica,
            Audience::All,
            Request::Certify(certificate.clone()),
        );
        replica.on_certificate(Source::Validator(replica.me()), certificate);
    }
}

/// At `most` so many of the transfers that `senders` have locked. The longest runs are cut short, so that none crowds
/// out another.
fn share_out(replica: &Replica, mut senders: Vec<&Lane>, most: usize) -> Vec<SignedTransfer> {
    let locks = replica.safety().locks();
    senders.sort_by_cached_key(|sender| locks.of(sender).map(|locked| locked.count()));

    let mut taken = Vec::new();
    for (nth, sender) in senders.iter().enumerate() {
        let share = (most - taken.len()) / (senders.len() - nth);
        taken.extend(finishable_locks(replica, sender).take(share));
    }
    taken
}

/// Sends `findings`, if there are any.
fn tell(replica: &Replica, net: &mut Net, to: Audience, findings: &[Finding]) {
    let (mut proofs, mut hints) = (Vec::new(), Vec::new());
    for finding in findings {
        match *finding {
            Finding::Rivals(proof) => proofs.push(proof),
            Finding::Blocked(hint) => hints.push(hint),
        }
    }
    if !proofs.is_empty() {
        net.tell(replica, to, Request::Proofs(proofs));
    }
    if !hints.is_empty() {
        net.tell(replica, to, Request::Blocked(hints));
    }
}

fn senders_of(transfers: &[Transfer]) -> impl Iterator<Item = Lane> {
    let runs = transfers.chunk_by(|a, b| a.sender == b.sender);
    runs.map(|run| run[0].lane())
}
