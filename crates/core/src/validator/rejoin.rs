//! Old and lost disks: fence, then vote (P10).
//!
//! A validator that forgot its votes is one liar too many. Votes count only with others on the same
//! batch, and all that it can have voted on was issued by `t = now + Δ`. So it has a quorum of the others
//! fence at `t`: none of them votes on such a batch again. If a forgotten vote can still join a
//! certificate, an honest member of that quorum has already voted with it, and reports the lock or has
//! settled it. The validator follows them, adopts their locks, and only then votes.
//!
//! Every other start only follows a quorum, of which its own disk is one, and asks each peer for the last
//! position that it signed. If that shows the disk to be old, it recovers. If not, it adopts no locks: its
//! own are on its disk, and a disk that is old where nobody can tell counts among the `f` in any case.

use super::{
    Audience, Event, Record, Validator,
    locks::Lock,
    post::Return,
    spares::{Place, place},
    trail,
};
use lantern_protocol::{
    Equivocation, MAX_RUN, Millis, Position, Signed, ValidatorId, Verify,
    wire::{Held, Phase, Rejection, Reply, Report, Request},
};

const ASK_AGAIN: Millis = 500;
/// A feed that has not reached its report's position after this long never will.
const GIVE_UP: Millis = 2_000;
/// The least time between two reports to one peer.
const PACE: Millis = 100;
/// A report ends with the account that takes it past this many locks and ids.
const PAGE: usize = MAX_RUN;
/// A peer's next page waits this long for each spare in its last. Liars can make up any number.
const PAUSE_PER_SPARE: Millis = 1;

#[derive(Debug)]
enum Progress {
    Asking {
        id: u64,
        after: Option<Place>,
        at: Millis,
    },
    /// With the time at which it came.
    Following(Box<Report>, Millis),
    Complete,
}

#[derive(Debug)]
pub(super) struct Rejoin {
    /// Only locks from batches issued up to this time can bind us.
    through: Millis,
    peers: Vec<Progress>,
    /// Since when `f` peers have been followed. Any quorum that we can follow has so many honest ones, besides us.
    followed_at: Option<Millis>,
}

impl Validator {
    pub(super) fn phase(&self) -> Phase {
        match self.rejoin {
            None => Phase::Voting,
            Some(_) if self.standing.recovering => Phase::Recovering,
            Some(_) => Phase::Joining,
        }
    }

    /// Step one: fences itself beyond all that it can have signed, as a new incarnation.
    pub(super) fn begin_recovery(&mut self) {
        let fence = (self.now.wall + self.network.parameters().skew_ms).max(self.standing.fence + 1);
        self.standing = super::Standing { incarnation: fence, fence, recovering: true, found: None };
        self.outbox.count(Event::Recovering);
        self.begin_rejoin();
    }

    pub(super) fn begin_rejoin(&mut self) {
        self.outbox.append(Record::Standing(self.standing));
        let through = if self.standing.recovering { self.standing.incarnation } else { self.now.wall };
        let ask = |_| Progress::Asking { id: self.post.new_id(), after: None, at: self.now.steady };
        self.rejoin =
            Some(Rejoin { through, peers: self.network.validators().map(ask).collect(), followed_at: None });
    }

    /// Step two, as the peer that is asked.
    pub(super) fn on_report_request(
        &mut self,
        to: Return,
        asker: ValidatorId,
        through: Millis,
        fence: bool,
        after: Option<Place>,
    ) {
        let may_report_at = &mut self.follower.peer(asker).may_report_at[usize::from(to.letter.is_some())];
        if self.now.steady < *may_report_at {
            return self.reply_at_once(to, Reply::Rejected(Rejection::Busy));
        }
        *may_report_at = self.now.steady + PACE;
        if fence && through > self.standing.fence {
            // Only over batches that have had time to arrive, so a liar's fence stops no live one.
            // Nor over a cut that we have taken up, until we have begun on it or given it up.
            if through > self.now.wall.saturating_sub(self.network.parameters().delay_ms)
                || self.turns.is_settling_by(through)
            {
                return self.reply_at_once(to, Reply::Rejected(Rejection::Early));
            }
            self.standing.fence = through;
            self.outbox.append(Record::Standing(self.standing));
            self.outbox.count(Event::Fenced);
        }
        let (held, more) = if fence { self.binding(through, after) } else { (Vec::new(), false) };
        let yours = self.follower.peer(asker).end.clone();
        self.reply(to, Reply::Report(Box::new(Report { position: self.position(), held, more, yours })));
    }

    /// One page of the locks from batches issued `through` a time, and whether more may follow.
    fn binding(&self, through: Millis, after: Option<Place>) -> (Vec<Held>, bool) {
        let mut binding: Vec<_> = (self.locks.iter())
            .filter(|(sender, locked)| {
                Some(**sender) >= after.map(|(slot, _)| slot.sender)
                    && locked.locks.iter().any(|it| it.issued <= through)
            })
            .collect();
        if binding.len() > PAGE + 1 {
            binding.select_nth_unstable_by_key(PAGE + 1, |(sender, _)| **sender);
            binding.truncate(PAGE + 1);
        }
        binding.sort_unstable_by_key(|(sender, _)| **sender);
        let (mut held, mut size) = (Vec::new(), 0);
        for (&sender, _) in binding {
            if size >= PAGE {
                break;
            }
            let Some(part) = self.locks.held(sender, self.ledger.next(&sender), after) else { continue };
            size += part.locks.len() + part.trails.iter().map(|trail| trail.ids.len()).sum::<usize>();
            held.push(part);
        }
        // An account that was cut short fills the page, so the next page resumes inside it.
        (held, size >= PAGE)
    }

    pub(super) fn on_report(&mut self, peer: ValidatorId, id: u64, report: Box<Report>) {
        if report.yours.as_ref().is_some_and(|yours| self.proves_old_disk(yours)) {
            self.outbox.count(Event::OldDisk);
            return self.begin_recovery();
        }
        if let Some(rejoin) = &mut self.rejoin
            && let progress = &mut rejoin.peers[usize::from(peer)]
            && matches!(progress, Progress::Asking { id: asked, .. } if *asked == id)
        {
            *progress = Progress::Following(report, self.now.steady);
        }
    }

    fn proves_old_disk(&self, signed: &Signed<Position>) -> bool {
        let found = self.standing.found.map(|index| Position { index, ..self.position() });
        found.is_some_and(|found| signed.statement > found)
            && signed.signer == self.me
            && signed.verify(&self.network).is_ok()
    }

    /// Step three.
    pub(super) fn rejoin(&mut self) {
        let Some(mut rejoin) = self.rejoin.take() else { return };
        for peer in self.others() {
            self.advance(peer, rejoin.through, &mut rejoin.peers[usize::from(peer)]);
        }
        let complete = rejoin.peers.iter().filter(|progress| matches!(progress, Progress::Complete)).count();
        if complete + usize::from(!self.standing.recovering) < self.network.quorum() {
            if complete >= self.network.faults() {
                rejoin.followed_at.get_or_insert(self.now.steady);
            }
            self.rejoin = Some(rejoin);
            return;
        }
        self.join();
    }

    /// Whether it has caught up with some peers, and has since waited in vain for the rest of a quorum.
    pub(super) fn is_rejoin_held_up(&self) -> bool {
        let followed_at = self.rejoin.as_ref().and_then(|it| it.followed_at);
        followed_at.is_some_and(|at| self.now.steady >= at + self.cut_lag())
    }

    /// Votes at once, after an [`Effect::Reload`](super::Effect::Reload) that says so. The disk has been in
    /// this process's hands since it last voted, so there is nothing to ask of its peers, unless it was damaged.
    pub fn resume(&mut self) {
        if self.phase() == Phase::Joining {
            self.rejoin = None;
            self.join();
        }
    }

    fn join(&mut self) {
        (self.standing.recovering, self.standing.found) = (false, None);
        self.joined_at = self.outbox.append(Record::Standing(self.standing));
        // A cut that it signed before may have held anything that it has caught up to.
        self.checkpointer.floor = self.now.steady;
        self.outbox.count(Event::Joined);
    }

    fn advance(&mut self, peer: ValidatorId, through: Millis, progress: &mut Progress) {
        let (now, fence) = (self.now.steady, self.standing.recovering);
        let is_too_soon = fence && self.now.wall < through + self.network.parameters().delay_ms;
        match progress {
            Progress::Asking { id, after, at } if now >= *at && !is_too_soon => {
                *at = now + ASK_AGAIN;
                self.ask(Audience::One(peer), *id, Request::Report { through, fence, after: *after });
            }
            Progress::Following(report, _) if self.follow_to(peer, report.position) => {
                report.held.retain(|_| fence);
                let last = report.held.last().and_then(|held| held.locks.last());
                let after = last.filter(|_| report.more).map(|last| place(&last.transfer));
                let spares: usize =
                    std::mem::take(&mut report.held).into_iter().map(|held| self.adopt(held)).sum();
                let at = now + PACE + spares as Millis * PAUSE_PER_SPARE;
                *progress = match after {
                    Some(_) => Progress::Asking { id: self.post.new_id(), after, at },
                    None => Progress::Complete,
                };
            }
            // Its feed ends short of that position. It lied, or has lost its disk since, and may do better now.
            Progress::Following(_, came) if self.follower.peer(peer).is_exhausted_since(*came + GIVE_UP) => {
                *progress = Progress::Asking { id: self.post.new_id(), after: None, at: now };
            }
            _ => {}
        }
    }

    /// Takes on a peer's locks, as far as a vote of ours could have been on them. Returns how many
    /// spares that added.
    fn adopt(&mut self, held: Held) -> usize {
        let sender = held.locks[0].transfer.sender;
        let Some(next) = self.ledger.get(&sender).map(|account| account.next) else { return 0 };
        let (mut changed, mut spares) = (false, Vec::new());
        for signed in
            held.locks.into_iter().filter(|it| (next..next + MAX_RUN as u64).contains(&it.transfer.sequence))
        {
            let new = Lock { signed, rival: None, issued: 0 };
            let (lock, is_new) = self.locks.open(sender).get_or_insert(new);
            let (first, mut event) = (lock.signed, is_new.then_some(Event::Adopted));
            if first.transfer != signed.transfer && lock.rival.is_none() {
                lock.rival = Some(Box::new(signed));
                event = Some(Event::Silenced);
            }
            changed |= event.is_some() | (std::mem::take(&mut lock.issued) > 0);
            event.into_iter().for_each(|event| self.outbox.count(event));
            if first.transfer != signed.transfer {
                self.learn_equivocation(Equivocation { first, second: signed });
            }
            spares.extend(self.locks.keep_spare(signed).then_some(signed));
        }
        if self.locks.of(&sender).is_none() {
            return 0;
        }
        let locked = self.locks.open(sender);
        for reported in held.trails {
            changed |= locked.trails.len() < trail::MAX_TRAILS && trail::add(&mut locked.trails, reported);
        }
        trail::trim(&mut locked.trails, next);
        if changed {
            self.outbox.append(Record::Locks(vec![(sender, locked.clone())]));
            self.make_overdue(sender);
        }
        let added = spares.len();
        if added > 0 {
            self.outbox.append(Record::Spares(spares));
        }
        added
    }
}
