//! Asking peers which entries they know, for the sake of credit (`replica/credit.rs`).
//!
//! Nothing is asked unless a source is running short of credit, or something is set aside. Peers' lists show most of what is backed.

use super::peer::Peer;
use crate::limits::RateLimit;
use crate::validator::{
    interface::Audience,
    net::Net,
    replica::{Replica, Witnesses},
    tuning::{
        credit::{
            ANSWER_TIMEOUT, ASK_MUTE_INTERVAL, FORGET_INTERVAL, MAX_QUESTIONS, SHOW_AFTER,
            SHOWN_PER_MILLI,
        },
        follow::{POLL_TIMEOUT, URGENT_POLL_FACTOR, poll_interval},
    },
    weight::entry_weight,
};
use lantern_protocol::{
    EntryId, ValidatorId,
    wire::{Known, MAX_PAGE, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet};

/// A question that a peer has yet to answer. One that is asked again keeps its id, so a slow answer still counts.
#[derive(Debug)]
struct Open {
    id: u64,
    since: Instant,
    asked_at: Instant,
    /// How many times it has been asked.
    tries: u64,
}

impl Open {
    /// Whether `feed` has answered a poll that was sent long after this, though it was asked again and again.
    fn is_ignored_by(&self, feed: &Peer) -> bool {
        self.tries >= ANSWER_TIMEOUT.0 / POLL_TIMEOUT.0
            && feed.answered_poll_at > self.since + ANSWER_TIMEOUT
    }
}

#[derive(Debug, Default)]
pub(super) struct Questions {
    open: BTreeMap<ValidatorId, Open>,
    ask_at: Instant,
    forget_at: Instant,
    /// The entry that each peer was last shown, and the id of that request.
    shown: BTreeMap<ValidatorId, (u64, EntryId)>,
    shown_bytes: RateLimit<SHOWN_PER_MILLI>,
}

impl Questions {
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, peers: &[Peer]) {
        let now = replica.now().steady;
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + Duration(poll_interval(peers.len())) / URGENT_POLL_FACTOR;

        let answering: Vec<_> = (replica.others())
            .filter(|&peer| peers[usize::from(peer)].is_answering(replica, net, peer))
            .collect();
        // What was asked before a silence may have been lost in it.
        self.open
            .retain(|peer, _| answering.binary_search(peer).is_ok());
        let is_ignored = |peer: &ValidatorId| {
            self.open.get(peer).is_some_and(|open| {
                open.is_ignored_by(&peers[usize::from(*peer)]) && !net.is_unread(*peer, open.id)
            })
        };
        let ignoring: BTreeSet<_> = answering.iter().copied().filter(is_ignored).collect();

        // A relay can drop just the questions, so only a peer on its own link is taken for mute.
        let (mute, lost): (BTreeSet<_>, _) =
            (ignoring.iter().copied()).partition(|&peer| net.reaches(peer, now));
        let witnesses = Witnesses {
            answering: answering.len() - lost.len(),
            mute,
        };
        replica.repay(&witnesses);

        if now >= self.forget_at {
            self.forget_at = now + FORGET_INTERVAL;
            let lacking = peers.iter().flat_map(|peer| &peer.lacking);
            replica.forget_knowers(lacking.map(|lacking| lacking.id));
        }

        let ids = in_question(replica, peers);
        for &peer in &answering {
            // A mute peer is asked even with nothing in question, or it would be taken for mute for good.
            if !ids.is_empty() || ignoring.contains(&peer) {
                self.ask(replica, net, peer, &ids, ignoring.contains(&peer));
            }
        }
        self.show_what_is_stuck(replica, net, &answering);
    }

    /// Asks `peer` about `ids`, unless its answer to the last question may still come.
    fn ask(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        ids: &[EntryId],
        is_mute: bool,
    ) {
        let now = replica.now().steady;
        let open = self.open.entry(peer).or_insert_with(|| Open {
            id: net.new_id(),
            since: now,
            asked_at: now,
            tries: 0,
        });
        let wait = if is_mute {
            ASK_MUTE_INTERVAL
        } else {
            POLL_TIMEOUT
        };
        if open.tries == 0 || (now >= open.asked_at + wait && !net.is_unread(peer, open.id)) {
            open.asked_at = now;
            open.tries += 1;
            let request = Request::Knows(replica.questions_for(peer, ids));
            net.ask_at_once(replica, peer, open.id, request);
        }
    }

    /// Any relay can repeat an old answer, so only one to the open question counts.
    pub fn on_known(&mut self, replica: &mut Replica, peer: ValidatorId, id: u64, known: &Known) {
        if self.open.get(&peer).is_some_and(|open| open.id == id) {
            self.open.remove(&peer);
            replica.on_known(peer, known);
        }
    }

    /// Peers may hold an entry's transfers under other entries, and have forgotten its id. No quorum would then ever say that it
    /// has what we set aside. So they are shown the entry itself, to which one that has settled it all says so.
    fn show_what_is_stuck(&mut self, replica: &Replica, net: &mut Net, answering: &[ValidatorId]) {
        let now = replica.now().steady;
        let Some((entry_id, entry, silent)) = replica.stuck_aside(now - SHOW_AFTER) else {
            return;
        };
        for peer in replica.shuffle(silent.into_iter()) {
            let is_shown = (self.shown.get(&peer)).is_some_and(|&(_, shown)| shown == entry_id);
            if answering.contains(&peer) && !is_shown && self.shown_bytes.debt(now) == 0 {
                let id = net.new_id();
                self.shown.insert(peer, (id, entry_id));
                self.shown_bytes.charge(now, entry_weight(entry) as u64);
                net.ask(
                    replica,
                    Audience::One(peer),
                    id,
                    Request::Deliver(entry.clone()),
                );
            }
        }
    }

    /// `peer` has settled all of the entry that it was shown in the request with this `id`.
    pub fn on_settled(&mut self, replica: &mut Replica, peer: ValidatorId, id: u64) {
        if let Some(&(_, entry)) = self.shown.get(&peer).filter(|(asked, _)| *asked == id) {
            replica.note_knower(entry, peer);
            replica.on_holder(&entry, peer);
        }
    }
}

/// What is set aside, and equal shares of what each source owes for, and of what each feed has no credit for.
fn in_question(replica: &Replica, peers: &[Peer]) -> Vec<EntryId> {
    let blocked: Vec<_> = (replica
        .others()
        .map(|peer| (peer, &peers[usize::from(peer)])))
    .filter(|(peer, feed)| {
        feed.is_ahead_since(replica.heard_until()) && replica.credit_of_feed(*peer) == 0
    })
    .collect();
    let sources = blocked.len() + replica.pressing_debts().count();
    let share = (MAX_QUESTIONS / sources.max(1)).max(1);

    let mut ids: Vec<_> = (replica.pressing_debts())
        .flat_map(|owed| owed.take(share))
        .collect();
    for (_, feed) in blocked {
        let listed = feed
            .lacking
            .iter()
            .take(MAX_QUESTIONS)
            .map(|lacking| lacking.id);
        let is_unbacked = |id: &EntryId| !replica.feed().knows(id) && !replica.is_backed(id);
        ids.extend(listed.filter(is_unbacked).take(share));
    }
    ids.truncate(2 * MAX_QUESTIONS);
    ids.extend(replica.ids_aside());
    ids.truncate(MAX_PAGE);
    ids.sort_unstable();
    ids.dedup();
    ids
}
