//! Who proposes a cut, and which cut a signer takes up.
//!
//! Time is cut into *turns*. Each has a proposer, and two backup proposers who speak a little later if it has not.
//!
//! The best cut wins: a later turn's, and within a turn the proposer's before a backup's. Whatever was under way gives
//! way to it. So nothing that Byzantine validators did earlier, or do meanwhile, can make a signer miss an honest
//! proposer's cut. They can waste their own turns, and each validator has one turn in every `n`.
//!
//! A turn has three moments to propose, and a signer takes up at most one cut for each. That bounds its work.

use crate::{
    event::Event, follow::Follower, net::Net, replica::Replica, tuning::checkpoint::MAX_LISTED,
};
use lantern_protocol::{Cut, Lane, Network, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant, WallTime};
use std::cmp::Reverse;

/// The times that the genesis sets for checkpoints.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub turn: Duration,
    /// How far a signer may be ahead of the proposer.
    pub margin: Duration,
    /// How far it may be behind.
    pub lag: Duration,
    /// How far clocks may differ.
    pub skew: Duration,
}

impl Timing {
    pub fn of(replica: &Replica) -> Self {
        let parameters = replica.network().parameters();
        Self {
            turn: Duration(parameters.checkpoint_turn_ms),
            margin: Duration(parameters.cut_margin()),
            lag: Duration(parameters.cut_lag()),
            skew: Duration(parameters.skew_ms),
        }
    }
}

/// How good a cut is. The greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct CutRank {
    turn: u64,
    /// How far into that turn its proposer may first speak.
    moment: Reverse<Duration>,
}

/// Who may propose at `time`, and how that cut would rank.
fn proposer_at(network: &Network, time: WallTime) -> Option<(ValidatorId, CutRank)> {
    let (proposer, from) = network.proposer(time.0)?;
    let length = network.parameters().checkpoint_turn_ms;
    let rank = CutRank {
        turn: time.0 / length,
        moment: Reverse(Duration(from % length)),
    };
    Some((proposer, rank))
}

/// How much this validator wants a checkpoint just now.
#[derive(Clone, Copy)]
pub(super) struct Readiness {
    /// Its log is large enough to propose one.
    pub is_due: bool,
    /// Its log is large enough to sign another's.
    pub is_worth_the_work: bool,
    /// It is doing something that must not give way to a new cut.
    pub is_busy: bool,
}

/// A cut that we have taken up. We must hold all that its proposer held before we can begin on it.
#[derive(Debug)]
pub(super) struct AwaitedCut {
    pub proposer: ValidatorId,
    pub cut: Cut,
    pub arrived: Instant,
}

#[derive(Debug, Default)]
pub(super) struct CutSchedule {
    /// The rank of the last cut that was taken up.
    rank: CutRank,
    /// The first backup's cut that came before its moment, by our clock.
    early: Option<(ValidatorId, Cut)>,
    pub awaited: Option<AwaitedCut>,
}

impl CutSchedule {
    /// Proposes a cut, if it is our moment to.
    pub fn tick(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        readiness: Readiness,
    ) {
        // A cut that we took up while our clock was fast must not outrank all that come once it has been set.
        let timing = Timing::of(replica);
        if self.rank.turn > (replica.now().wall + timing.skew).0 / timing.turn.0 {
            self.rank = CutRank::default();
        }

        if let Some((proposer, cut)) = self.early.take() {
            self.on_cut(replica, readiness, proposer, cut);
        }

        if readiness.is_due
            && let Some((proposer, rank)) = proposer_at(replica.network(), replica.now().wall)
            && proposer == replica.me()
            && self.can_take_cut(readiness, rank)
            && is_fit_to_propose(replica, follower)
        {
            let Some(cut) = our_cut(replica) else {
                self.rank = rank;
                return;
            };
            replica.count(Event::Proposed);
            let signed = replica.safety().sign_claim(cut.clone());
            net.broadcast_pending(replica, signed.map(Request::Propose));
            self.on_cut(replica, readiness, proposer, cut);
        }
    }

    fn can_take_cut(&self, readiness: Readiness, rank: CutRank) -> bool {
        rank > self.rank && !readiness.is_busy
    }

    /// Takes up a cut that `signer` proposed, if it is the best so far.
    pub fn on_cut(
        &mut self,
        replica: &Replica,
        readiness: Readiness,
        signer: ValidatorId,
        cut: Cut,
    ) {
        let now = replica.now();
        let timing = Timing::of(replica);
        let time = WallTime(cut.time);

        let is_timely = replica
            .safety()
            .check_may_vote(now.wall, time, &cut.lineup)
            .is_ok()
            && (signer == replica.me() || !is_stale(replica, time));
        if !is_timely || !readiness.is_worth_the_work {
            return;
        }
        let Some((proposer, rank)) = proposer_at(replica.network(), time) else {
            return;
        };
        if proposer != signer || !self.can_take_cut(readiness, rank) {
            return;
        }

        let Reverse(moment) = rank.moment;
        if moment > Duration::ZERO {
            // If no checkpoint is due, an honest proposer had no reason to speak. Were its silence an opening for a
            // backup, Byzantine validators would make most checkpoints.
            if !readiness.is_due {
                return;
            }

            // A backup must wait by our own clock, or it could always speak first. But its clock may just be ahead,
            // so its cut is kept until then.
            if now.wall < WallTime::ZERO + timing.turn * rank.turn + moment {
                if self
                    .early
                    .as_ref()
                    .is_none_or(|(_, kept)| cut.time < kept.time)
                {
                    self.early = Some((proposer, cut));
                }
                return;
            }
        }

        self.rank = rank;
        self.awaited = Some(AwaitedCut {
            proposer,
            cut,
            arrived: now.steady,
        });
    }

    /// Whether the state at the cut of this `time` may be signed now. To sign moves the undo horizon, which could spoil a better
    /// cut. So a backup's waits until that of a proposer whose clock is behind has had time to come, and gives way if it does.
    pub fn may_sign(&self, replica: &Replica, time: WallTime) -> bool {
        let timing = Timing::of(replica);
        proposer_at(replica.network(), time).is_none_or(|(_, rank)| {
            // A cut from before our clock was set back waits for nothing.
            let start = WallTime::ZERO + timing.turn * rank.turn;
            let is_early = (start..start + timing.margin).contains(&replica.now().wall);
            let is_beaten = self.awaited.is_some() && self.rank.turn == rank.turn;
            rank.moment == Reverse(Duration::ZERO) || !(is_early || is_beaten)
        })
    }

    /// The peers whose entries a cut depends on just now, so that no stalling peer may hold them up.
    ///
    /// A signer needs its proposer's. The next proposer needs all that any signer will have held for too long to undo.
    /// It asks for those even while it is unfit to propose, since stalling its fetches is how attackers would keep it so.
    pub fn urgent_peers(&self, replica: &Replica, is_due: bool) -> Vec<ValidatorId> {
        let timing = Timing::of(replica);
        let wall = replica.now().wall;
        let is_turn_ending = timing.turn - Duration(wall.0 % timing.turn.0) <= timing.margin * 2;
        let is_next_ours = || {
            let next = proposer_at(
                replica.network(),
                WallTime(wall.0.next_multiple_of(timing.turn.0)),
            );
            next.is_some_and(|(proposer, _)| proposer == replica.me())
        };

        if is_turn_ending && is_due && is_next_ours() {
            replica.others().collect()
        } else {
            self.awaited
                .iter()
                .map(|awaited| awaited.proposer)
                .collect()
        }
    }

    /// The peers whose cuts may name an entry that we pass over now, for a transfer that we would otherwise undo.
    ///
    /// We undo only what settled within a margin before the cut came, and a turn's cuts come within a margin of its
    /// start, give or take the clocks' skew. Backups are left out until their cut is taken up, or a Byzantine one could
    /// crowd out an honest proposer's entries.
    pub fn proposers(&self, replica: &Replica) -> Vec<ValidatorId> {
        self.speakers_within(replica, Duration::ZERO)
    }

    /// The same, with the backups. It is for what each peer has room of its own for.
    pub fn speakers(&self, replica: &Replica) -> Vec<ValidatorId> {
        self.speakers_within(replica, Timing::of(replica).margin)
    }

    /// Those whose moments are no further than `span` into the turn.
    fn speakers_within(&self, replica: &Replica, span: Duration) -> Vec<ValidatorId> {
        let timing = Timing::of(replica);
        let wall = replica.now().wall;
        let reach = timing.margin + timing.skew;
        let turn_start = WallTime((wall + reach).0 / timing.turn.0 * timing.turn.0);

        let mut proposers: Vec<_> = self
            .awaited
            .iter()
            .map(|awaited| awaited.proposer)
            .collect();
        if wall < turn_start + reach {
            let moment = (timing.margin.0 / 3).max(1) as usize;
            let moments = (turn_start.0..=(turn_start + span).0).step_by(moment);
            proposers.extend(moments.filter_map(|time| Some(replica.network().proposer(time)?.0)));
        }
        proposers
    }
}

/// Whether a cut of that `time` is too old to take up, by this machine's own clock.
fn is_stale(replica: &Replica, time: WallTime) -> bool {
    let timing = Timing::of(replica);
    replica.own_clock() >= time + timing.margin + timing.skew
}

/// Whether the others could agree on a cut of ours: not if we have only just joined or signed, and not if we lag.
///
/// Byzantine peers can seem to be ahead, and so can a few honest ones that they alone have given a certificate. But a
/// validator that really lags finds every honest peer ahead.
fn is_fit_to_propose(replica: &Replica, follower: &Follower) -> bool {
    let now = replica.now().steady;
    let margin = Timing::of(replica).margin;
    let ahead = follower.peers_ahead_since(now - margin / 3);
    now >= replica.safety().undo_horizon() + margin * 2 && ahead + 1 < replica.network().quorum()
}

/// A cut at our own ledger. There is none if we are so far behind that the others could not undo that much.
fn our_cut(replica: &Replica) -> Option<Cut> {
    let now = replica.now();
    let timing = Timing::of(replica);
    let safety = replica.safety();

    // A signer undoes what it settled in the last margin, unless the cut lists that. If it lags, we settled those
    // entries earlier still.
    let since = now.steady - (timing.margin + timing.lag);
    let (entries, newest_left_out) = replica.undo().latest(since, MAX_LISTED);

    let next_slot = |lane: Lane| lane.slot(safety.ledger().next(&lane));
    let parked: Vec<_> = safety
        .parked()
        .senders()
        .take(MAX_LISTED + 1)
        .map(next_slot)
        .collect();

    if newest_left_out >= Some(now.steady - timing.margin * 2) || parked.len() > MAX_LISTED {
        return None;
    }
    Some(Cut {
        time: now.wall.0,
        position: safety.position(),
        entries: entries.into_iter().collect(),
        parked,
        lineup: replica.lineup().clone(),
    })
}
