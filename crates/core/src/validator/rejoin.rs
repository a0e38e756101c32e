//! Old and lost disks: fence, then vote (P10).
//!
//! A validator that forgot its votes is one liar too many. Votes count only with others on the same
//! batch, and all that it can have voted on was issued by `t = now + Δ`. So it has a quorum of the others
//! fence at `t`: none of them votes on such a batch again. If a forgotten vote can still join a
//! certificate, an honest member of that quorum has already voted with it, and reports the lock or has
//! settled it. The validator follows them, adopts their locks, and only then votes.
//!
//! Byzantine peers can report any number of transfers that a sender in league with them has signed, so two rules bound
//! what is adopted. A slot keeps at most two, which is enough to stop all votes there. And a report is judged only once
//! its peer's feed has been followed. Our ledger then holds all that the peer's did, so an honest peer's locks lie within
//! the depth of an existing account, and any other report is refused whole. Dropping only the locks that look too deep would
//! turn a mistake about depth into a double spend, where this turns it into a stall.
//!
//! Every other start only follows a quorum, of which its own disk is one, and asks each peer for the last
//! position that it signed. If that shows the disk to be old, it recovers. If not, it adopts no locks: its
//! own are on its disk, and a disk that is old where nobody can tell counts among the `f` in any case.

use super::{Audience, Event, Record, Validator, post::Return};
use lantern_protocol::{
    BASE_DEPTH, Equivocation, Millis, Position, Signed, Slot, ValidatorId, Verify,
    wire::{Held, MAX_REPORT, Phase, Rejection, Reply, Report, Request},
};

const ASK_AGAIN: Millis = 500;
/// A feed that has not reached its report's position after this long never will.
const GIVE_UP: Millis = 2_000;
/// The least time between two reports to one peer.
const PACE: Millis = 100;

#[derive(Debug)]
enum Progress {
    Asking {
        id: u64,
        after: Option<Slot>,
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
        let fence =
            (self.now.wall + self.network.parameters().skew_ms).max(self.standing.fence + 1);
        self.standing = super::Standing {
            incarnation: fence,
            fence,
            recovering: true,
            found: None,
        };
        self.outbox.count(Event::Recovering);
        self.begin_rejoin();
    }

    pub(super) fn begin_rejoin(&mut self) {
        self.outbox.append(Record::Standing(self.standing));
        let through = if self.standing.recovering {
            self.standing.incarnation
        } else {
            self.now.wall
        };
        let ask = |_| Progress::Asking {
            id: self.post.new_id(),
            after: None,
            at: self.now.steady,
        };
        self.rejoin = Some(Rejoin {
            through,
            peers: self.network.validators().map(ask).collect(),
            followed_at: None,
        });
    }

    /// Step two, as the peer that is asked.
    pub(super) fn on_report_request(
        &mut self,
        to: Return,
        asker: ValidatorId,
        through: Millis,
        fence: bool,
        after: Option<Slot>,
    ) {
        let may_report_at =
            &mut self.follower.peer(asker).may_report_at[usize::from(to.letter.is_some())];
        if self.now.steady < *may_report_at {
            return self.reply_at_once(to, Reply::Rejected(Rejection::Busy));
        }
        *may_report_at = self.now.steady + PACE;
        if fence && through > self.standing.fence {
            // Only over batches that have had time to arrive, so a liar's fence stops no live one.
            // Nor over a cut that we have taken up, until we have begun on it or given it up.
            if through
                > self
                    .now
                    .wall
                    .saturating_sub(self.network.parameters().delay_ms)
                || self.turns.is_settling_by(through)
            {
                return self.reply_at_once(to, Reply::Rejected(Rejection::Early));
            }
            self.standing.fence = through;
            self.outbox.append(Record::Standing(self.standing));
            self.outbox.count(Event::Fenced);
        }
        let (held, more) = if fence {
            self.binding(through, after)
        } else {
            (Vec::new(), false)
        };
        let yours = self.follower.peer(asker).end.clone();
        self.reply(
            to,
            Reply::Report(Box::new(Report {
                position: self.position(),
                held,
                more,
                yours,
            })),
        );
    }

    /// One page of the locks from batches issued `through` a time, and whether more may follow.
    fn binding(&self, through: Millis, after: Option<Slot>) -> (Vec<Held>, bool) {
        let first_sender = after.map(|slot| slot.sender);
        let mut accounts: Vec<_> = (self.locks.iter())
            .filter(|(sender, _)| Some(**sender) >= first_sender)
            .filter(|(_, locked)| locked.iter().any(|lock| lock.issued <= through))
            .collect();

        // Each has a lock, so these fill the page even if the first was wholly on the last page.
        let enough = MAX_REPORT + 1;
        if accounts.len() > enough {
            accounts.select_nth_unstable_by_key(enough, |(sender, _)| **sender);
            accounts.truncate(enough);
        }
        accounts.sort_unstable_by_key(|(sender, _)| **sender);

        let locks = accounts.into_iter().flat_map(|(_, locked)| locked.iter());
        let later = locks.filter(|lock| Some(lock.signed.transfer.slot()) > after);
        let held: Vec<_> = later.take(MAX_REPORT).map(|lock| lock.held()).collect();
        let is_full = held.len() == MAX_REPORT;
        (held, is_full)
    }

    pub(super) fn on_report(&mut self, peer: ValidatorId, id: u64, report: Box<Report>) {
        if report
            .yours
            .as_ref()
            .is_some_and(|yours| self.proves_old_disk(yours))
        {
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
        let found = self.standing.found.map(|index| Position {
            index,
            ..self.position()
        });
        found.is_some_and(|found| signed.statement > found)
            && signed.signer == self.me
            && signed.verify(&self.network).is_ok()
    }

    /// Step three.
    pub(super) fn rejoin(&mut self) {
        let Some(mut rejoin) = self.rejoin.take() else {
            return;
        };
        for peer in self.others() {
            self.advance(peer, rejoin.through, &mut rejoin.peers[usize::from(peer)]);
        }
        let complete = rejoin
            .peers
            .iter()
            .filter(|progress| matches!(progress, Progress::Complete))
            .count();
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
                self.ask(
                    Audience::One(peer),
                    *id,
                    Request::Report {
                        through,
                        fence,
                        after: *after,
                    },
                );
            }
            Progress::Following(report, _) if self.follow_to(peer, report.position) => {
                // An ordinary restart has its own locks on its disk, and adopts none.
                let held = if fence { &report.held[..] } else { &[] };
                if !self.could_be_honest(held) {
                    self.outbox.count(Event::ReportRefused);
                    *progress = Progress::Asking {
                        id: self.post.new_id(),
                        after: None,
                        at: now + ASK_AGAIN,
                    };
                    return;
                }

                self.adopt(held);
                *progress = match held.last().filter(|_| report.more) {
                    Some(last) => Progress::Asking {
                        id: self.post.new_id(),
                        after: Some(last.slot()),
                        at: now + PACE,
                    },
                    None => Progress::Complete,
                };
            }
            // Its feed ends short of that position. It lied, or has lost its disk since, and may do better now.
            Progress::Following(_, came)
                if self.follower.peer(peer).is_exhausted_since(*came + GIVE_UP) =>
            {
                *progress = Progress::Asking {
                    id: self.post.new_id(),
                    after: None,
                    at: now,
                };
            }
            _ => {}
        }
    }

    /// Whether each of a peer's locks lies within the depth of an existing account. Its feed must have been followed.
    fn could_be_honest(&self, held: &[Held]) -> bool {
        by_sender(held).all(|locks| {
            let last = locks[locks.len() - 1].slot();
            self.ledger.get(&last.sender).is_some_and(|account| {
                let ahead = last.sequence.saturating_sub(account.next);
                ahead < BASE_DEPTH.into() || ahead < self.depth(&last.sender).into()
            })
        })
    }

    /// Takes on those of a peer's locks that have not settled. Only what changes is logged, so repeats cost no disk.
    fn adopt(&mut self, held: &[Held]) {
        for locks in by_sender(held) {
            let sender = locks[0].slot().sender;
            let next = self.ledger.next(&sender);

            let mut changed = Vec::new();
            for held in locks.iter().filter(|held| held.slot().sequence >= next) {
                let Some(lock) = self.locks.adopt(held).cloned() else {
                    continue;
                };
                self.outbox.count(if lock.rival.is_some() {
                    Event::Silenced
                } else {
                    Event::Adopted
                });
                if let Some(rival) = &lock.rival {
                    self.learn_equivocation(Equivocation {
                        first: lock.signed,
                        second: **rival,
                    });
                }
                changed.push(lock);
            }

            if !changed.is_empty() {
                self.outbox.append(Record::Locks(changed));
                self.make_overdue(sender);
            }
            // Even if no lock changed. This peer's feed may have brought the credit that funds what it reported.
            self.bound_forgotten(sender);
        }
    }
}

/// The locks of a verified report, one account at a time.
fn by_sender(held: &[Held]) -> impl Iterator<Item = &[Held]> {
    held.chunk_by(|a, b| a.slot().sender == b.slot().sender)
}
