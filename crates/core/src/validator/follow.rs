//! Catching up: every validator follows every other's feed, and fetches only the entries that it lacks.
//!
//! Each entry proves itself, so no peer is trusted (P9). A peer that lists what it cannot deliver only
//! holds back our cursor in its own feed. What it was asked for is soon asked of another, and it rests.
//!
//! An entry may turn out to hold no news, which is *waste*. It is remembered, so that no other feed costs us the same
//! fetch, and because a cut may name it. That takes memory, so each peer has an allowance. Beyond it, waste is only
//! stepped over in that one feed. The peer is not slowed, since an honest feed can be made to waste, and reads need it.
//! A proposer's waste is always remembered, for only a proposer's entries are ever named.

use super::{
    Audience, Event, Record, Room, Validator,
    record::entry_weight,
    source::{PROMPT, Source},
};
use lantern_protocol::{
    Checkpoint, Digest, Entry, EntryId, Listing, Millis, Outline, Position, Signed, ValidatorId,
    wire::{MAX_PAGE, PAGE_OUTLINES, Page, Request},
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many times as often a feed is polled when a reader or a backlog waits.
const HASTE: Millis = 6;
/// After this long, a poll is taken for lost.
const POLL_AGAIN: Millis = 1_000;
/// An entry that a peer lists is most often on its way from a gateway. Wait this long before fetching it.
const GRACE: std::ops::RangeInclusive<Millis> = 300..=1_000;
/// So many fetches at once fill far links, and still leave time for votes.
const MAX_FETCHES: usize = 8;
/// The bytes a millisecond of fetched waste that are remembered: once in common, and once again in equal parts.
/// As many bytes of outlines are, in equal parts.
const WASTE: usize = 32 << 10;
/// A peer whose entries crowd the parked ones gets one fetch, of one entry, this often.
const CROWDING_PAUSE: Millis = 2_000;
/// A feed's outlines are judged this often, until so many are found that must be fetched.
const JUDGE_EVERY: Millis = 50;
const MAX_WANTED: usize = 64;
/// A peer that lists no more than this many entries that we lack is nearly caught up with.
const FEW_LACKING: usize = 16;
/// How often a full list is rid of the entries that have come since. Until then only those at its front go.
const SWEEP_EVERY: Millis = 200;
const SAVE_CURSORS: Millis = 5_000;

/// How often each feed is polled as a rule. Nearly every entry is in every feed, so in a large committee
/// it is enough to poll *some* peer often.
pub fn poll_interval(validators: usize) -> Millis {
    (8 * validators as Millis).clamp(250, 1_000)
}

/// An entry that a peer lists, and that we did not hold.
#[derive(Debug)]
struct Lacking {
    index: u64,
    id: EntryId,
    outline: Option<Outline>,
    fetch_at: Millis,
    /// Whether its outline has shown that it holds no news, so that it only waits to be passed over.
    is_stale: bool,
}

/// One peer's feed, as far as we have read it.
#[derive(Debug, Default)]
pub(super) struct Peer {
    /// We have seen the list of entries up to here, and hold all but `lacking`.
    listed: Position,
    /// When the poll was sent that brought that.
    listed_at: Millis,
    lacking: VecDeque<Lacking>,
    judge_at: Millis,
    sweep_at: Millis,
    /// When the waste that we remember from it is paid for: its entries, and its outlines.
    entries_paid_at: Millis,
    outlines_paid_at: Millis,
    /// The roots of the batches in its latest fetch.
    fetching: BTreeSet<Digest>,
    /// The id of the poll under way. A poll that is sent again keeps it, so a slow answer still counts.
    poll: Option<u64>,
    polled_at: Millis,
    in_haste: bool,
    pub source: Source,
    /// The latest position that it signed.
    pub end: Option<Signed<Position>>,
    /// Its checkpoint, if that was newer than ours.
    pub checkpoint: Option<Checkpoint>,
    /// Whether its feed is of no use without that checkpoint.
    pub is_blocked: bool,
    /// When it may next ask for a report, which takes a pass over every lock: on its own link, and by
    /// letter. They are apart because any carrier can repeat a letter, and so use up that turn.
    pub may_report_at: [Millis; 2],
}

impl Peer {
    pub fn resume(listed: Position, end: Option<Signed<Position>>) -> Self {
        Self {
            listed,
            end,
            ..Self::default()
        }
    }

    /// Whether a poll sent after `time` has been answered, and we hold all that it listed.
    pub fn is_exhausted_since(&self, time: Millis) -> bool {
        self.listed_at > time && self.lacking.is_empty()
    }

    /// Whether it lists an entry that we have been due to fetch since `time`.
    pub fn is_ahead_since(&self, time: Millis) -> bool {
        self.lacking.front().is_some_and(|it| it.fetch_at <= time)
    }

    fn has_room(&self) -> bool {
        let outlines = self.lacking.iter().filter_map(|it| it.outline.as_ref());
        self.lacking.len() < MAX_PAGE
            && outlines.map(Outline::weight).sum::<usize>() < PAGE_OUTLINES
    }

    /// The entries that it is being asked for, and the roots of their batches.
    fn claimed(&self) -> impl Iterator<Item = &Digest> {
        let ids = self.source.claimed();
        ids.iter().chain(self.fetching.iter().take(ids.len()))
    }

    /// We hold all that came before this.
    pub fn cursor(&self) -> Position {
        Position {
            index: self
                .lacking
                .front()
                .map_or(self.listed.index, |it| it.index),
            ..self.listed
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Follower {
    pub peers: Vec<Peer>,
    /// When all waste so far is paid for, by a clock that counts bytes, so that none are rounded away.
    waste_paid_at: u64,
    saved_at: Millis,
    saved_with: u64,
}

impl Follower {
    pub fn new(peers: usize) -> Self {
        Self {
            peers: (0..peers).map(|_| Peer::default()).collect(),
            ..Self::default()
        }
    }

    pub fn peer(&mut self, peer: ValidatorId) -> &mut Peer {
        &mut self.peers[usize::from(peer)]
    }

    /// How long a peer is in debt for having wasted `bytes`: until all waste so far is paid for, since an
    /// honest peer can be made to waste, or its own part if that is sooner, since liars can waste much.
    fn charge_waste(&mut self, bytes: usize, now: Millis) -> Millis {
        let (now, most) = (now * WASTE as u64, (bytes * self.peers.len()) as u64);
        let owed = self.waste_paid_at.saturating_sub(now) + bytes as u64;
        if owed <= most {
            self.waste_paid_at = now + owed;
        }
        owed.min(most) / WASTE as u64
    }

    pub fn record(&self) -> Record {
        Record::Cursors(
            self.peers
                .iter()
                .map(|peer| (peer.cursor(), peer.end.clone()))
                .collect(),
        )
    }
}

impl Validator {
    /// Whether we hold all that `peer` held at `position`. If not, its feed is polled sooner.
    pub(super) fn follow_to(&mut self, peer: ValidatorId, position: Position) -> bool {
        let own = self.position();
        let feed = self.follower.peer(peer);
        let cursor = if peer == self.me { own } else { feed.cursor() };
        feed.in_haste |= feed.listed < position;
        cursor.incarnation == position.incarnation && cursor.index >= position.index
    }

    pub(super) fn follow(&mut self) {
        self.others().for_each(|peer| self.judge_outlines(peer));
        // Fetches go first: on a path that carries little, they matter more than news of what else we lack.
        self.fetch_lacking();
        for peer in self.others() {
            self.poll_feed(peer);
        }
        // Only when entries were learnt, or idle validators would keep each other's logs growing.
        let Follower {
            saved_at,
            saved_with,
            ..
        } = self.follower;
        if self.now.steady >= saved_at + SAVE_CURSORS && self.ledger.transfers() != saved_with {
            (self.follower.saved_at, self.follower.saved_with) =
                (self.now.steady, self.ledger.transfers());
            self.outbox.append(self.follower.record());
        }
    }

    fn poll_feed(&mut self, peer: ValidatorId) {
        let (now, checkpoint) = (self.now.steady, self.checkpoint_transfers());
        let (peers, interval) = (self.network.size(), poll_interval(self.network.size()));
        let feed = self.follower.peer(peer);
        while feed
            .lacking
            .pop_front_if(|it| self.feed.knows(&it.id))
            .is_some()
        {}
        // Each peer has its own moment in the interval, so that the polls are spread over it.
        let round =
            |time: Millis| (time + interval * Millis::from(peer) / peers as Millis) / interval;
        let is_due = match (feed.poll, feed.in_haste) {
            _ if feed.polled_at == 0 => true,
            (Some(_), _) => now >= feed.polled_at + POLL_AGAIN,
            (None, true) => now >= feed.polled_at + interval / HASTE,
            (None, false) => round(now) > round(feed.polled_at),
        };
        if is_due && now >= feed.sweep_at && !feed.has_room() {
            // Or a liar that stalls on the oldest entries would keep us from reading on, in every feed.
            feed.lacking.retain(|it| !self.feed.knows(&it.id));
            feed.sweep_at = now + SWEEP_EVERY;
        }
        if is_due && feed.has_room() {
            (feed.polled_at, feed.in_haste) = (now.max(1), false);
            let (id, from) = (
                *feed.poll.get_or_insert_with(|| self.post.new_id()),
                feed.listed,
            );
            self.ask(
                Audience::One(peer),
                id,
                Request::Follow { from, checkpoint },
            );
        }
    }

    pub(super) fn on_page(&mut self, peer: ValidatorId, id: u64, page: Page) {
        let (now, ours) = (self.now.steady, self.checkpoint_transfers());
        let fetch_at = now
            + self
                .finisher
                .round_trip()
                .clamp(*GRACE.start(), *GRACE.end());
        let feed = self.follower.peer(peer);
        if feed.poll.take_if(|poll| *poll == id).is_none() {
            return;
        }
        let is_full = page.entries.len() == MAX_PAGE || page.outline_bytes() >= PAGE_OUTLINES;
        if page.end.as_ref().map(|it| it.statement) > feed.end.as_ref().map(|it| it.statement) {
            feed.end = page.end;
        }
        feed.checkpoint = page.checkpoint;
        feed.is_blocked = page.needs > ours;
        if feed.is_blocked {
            return;
        }
        if page.until.incarnation != feed.listed.incarnation {
            feed.lacking.clear();
        }
        (feed.listed, feed.listed_at) = (page.until, feed.polled_at);
        feed.in_haste |= is_full;
        for (index, listing) in page.entries {
            let id = listing.id();
            if !self.feed.knows(&id) {
                let outline = if let Listing::Outline(outline) = listing {
                    Some(outline)
                } else {
                    None
                };
                feed.lacking.push_back(Lacking {
                    index,
                    id,
                    outline,
                    fetch_at,
                    is_stale: false,
                });
            }
        }
    }

    /// Passes over the entries whose outlines show no news. A peer that is resting is still judged, so an
    /// honest one that was made to list such entries holds nobody up.
    fn judge_outlines(&mut self, peer: ValidatorId) {
        let (now, heard, feed) = (
            self.now.steady,
            self.heard_until(),
            self.follower.peer(peer),
        );
        if now < feed.judge_at || !feed.is_ahead_since(heard) {
            return;
        }
        feed.judge_at = now + JUDGE_EVERY;
        let remembers = now >= feed.outlines_paid_at || self.may_name_entries(peer);

        let feed = self.follower.peer(peer);
        let (mut wanted, mut remembered) = (0, 0);
        feed.lacking.retain(|lacking| {
            if wanted == MAX_WANTED || lacking.fetch_at > heard || self.feed.knows(&lacking.id) {
                return true;
            }
            let stale = lacking
                .outline
                .as_ref()
                .filter(|outline| self.outlines.is_stale(&self.ledger, outline));
            let Some(outline) = stale else {
                wanted += 1;
                return true;
            };

            if remembers {
                remembered += outline.weight();
                self.outlines.note_unfetched(now, lacking.id, outline);
                self.feed.pass_over(lacking.id);
            }
            self.outbox.count(Event::Unfetched);
            false
        });
        feed.outlines_paid_at = feed
            .outlines_paid_at
            .max(now + (remembered * self.network.size() / WASTE) as Millis);
    }

    fn fetch_lacking(&mut self) {
        let now = self.now.steady;
        for peer in self.others() {
            if self.follower.peer(peer).source.expire(now) {
                self.outbox.count(Event::Stalled);
                self.list_again(peer);
            }
        }
        if self.room == Room::Full || self.is_installing() {
            return;
        }
        self.fetch_for_a_cut();
        let (peers, heard) = (&self.follower.peers, self.heard_until());
        let is_due = |peer: &Peer| peer.source.is_free(now) && peer.is_ahead_since(heard);
        let busy = peers.iter().filter(|it| it.source.is_prompt(now)).count();
        let mut room = self.fetches_at_once(MAX_FETCHES).saturating_sub(busy);
        if room == 0 || !peers.iter().any(is_due) {
            return;
        }

        // A Byzantine source can sit on an entry for as long as its claim lasts, and reads wait meanwhile. So when little
        // is lacking, only a prompt fetch keeps us from asking another peer. When much is, answers are large and slow.
        let mut claimed: BTreeSet<_> = peers.iter().flat_map(Peer::claimed).copied().collect();
        let prompt = peers.iter().filter(|peer| peer.source.is_prompt(heard));
        let mut claimed_promptly: BTreeSet<_> = prompt.flat_map(Peer::claimed).copied().collect();
        for peer in self.sources_in_line() {
            let feed = self.follower.peer(peer);
            let binding = if feed.lacking.len() <= FEW_LACKING {
                &claimed_promptly
            } else {
                &claimed
            };
            if is_due(feed) && self.fetch_from(peer, binding) {
                let feed = self.follower.peer(peer);
                claimed.extend(feed.claimed());
                claimed_promptly.extend(feed.claimed());
                room -= 1;
                if room == 0 {
                    break;
                }
            }
        }
    }

    /// Liars can claim an entry in turn, and stall. That only delays catching up, but it could spoil every cut.
    /// So what a cut depends on, and is overdue, is asked of whoever lists it.
    fn fetch_for_a_cut(&mut self) {
        let now = self.now.steady;
        let is_overdue =
            |it: &Peer| it.source.is_free(now) && it.is_ahead_since(now.saturating_sub(PROMPT));
        if self.follower.peers.iter().any(is_overdue) {
            for peer in self.awaited_for_a_cut() {
                if is_overdue(self.follower.peer(peer)) {
                    self.fetch_from(peer, &BTreeSet::new());
                }
            }
        }
    }

    fn fetch_from(&mut self, peer: ValidatorId, claimed: &BTreeSet<Digest>) -> bool {
        let (now, is_crowding) = (self.now.steady, self.parked.is_crowded_by(peer));
        let (heard, feed) = (self.heard_until(), self.follower.peer(peer));
        let window = if is_crowding { 1 } else { feed.source.window() };
        let (mut ids, mut roots, mut unseen) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
        for it in feed
            .lacking
            .iter_mut()
            .take_while(|it| it.fetch_at <= heard)
        {
            if ids.len() == window {
                break;
            }
            if self.feed.knows(&it.id) || claimed.contains(&it.id) || ids.contains(&it.id) {
                continue;
            }
            // One peer at a time for each batch, and one entry until we have the batch to judge the others by.
            if let Some(outline) = &it.outline {
                let (root, can_judge) = (outline.header.root, self.outlines.can_judge(outline));
                if claimed.contains(&root) || (!can_judge && roots.contains(&root)) {
                    continue;
                }
                it.is_stale =
                    can_judge && (it.is_stale || self.outlines.is_stale(&self.ledger, outline));
                if it.is_stale {
                    continue;
                }
                roots.insert(root);
                unseen.extend(
                    (!can_judge).then(|| (outline.header, (ids.len(), outline.left_out.count()))),
                );
            }
            ids.push(it.id);
        }
        if ids.is_empty() {
            return false;
        }
        // In a backlog a batch has several entries, and each carries all of it. The fullest may make the rest stale.
        for Lacking { id, outline, .. } in &feed.lacking {
            if let Some(Outline { header, left_out }) = outline
                && let Some((at, fewest)) = unseen.get_mut(header)
                && left_out.count() < *fewest
                && !self.feed.knows(id)
            {
                (ids[*at], *fewest) = (*id, left_out.count());
            }
        }
        feed.fetching = roots;
        let id = self.post.new_id();
        feed.source.begin(id, ids.clone(), now);
        if is_crowding {
            feed.source.rest(now + CROWDING_PAUSE);
        }
        self.ask(Audience::One(peer), id, Request::Fetch(ids));
        true
    }

    pub(super) fn on_entries(&mut self, peer: ValidatorId, id: u64, entries: Vec<Entry>) {
        let Some(asked) = self.follower.peer(peer).source.answered(id) else {
            return;
        };
        let now = self.now.steady;
        let is_in_debt =
            now < self.follower.peer(peer).entries_paid_at && !self.may_name_entries(peer);

        // An entry is not held against its source if another of its batch has just made it stale.
        let (mut delivered, mut wasted, mut fruitful) = (0, 0, BTreeSet::new());
        for entry in entries {
            let id = entry.id(&self.network);
            if !asked.contains(&id) {
                break;
            }
            delivered += 1;
            if is_in_debt && self.has_settled(&entry) {
                self.follower
                    .peer(peer)
                    .lacking
                    .retain(|lacking| lacking.id != id);
                continue;
            }

            let (weight, was_lacking) = (entry_weight(&entry), !self.feed.knows(&id));
            let batch = if let Entry::Batch(batch, _) = &entry {
                Some(batch.header())
            } else {
                None
            };
            if self.learn(entry, Some(peer)) {
                self.outbox.count(Event::Fetched);
                fruitful.extend(batch);
            } else if was_lacking && batch.is_none_or(|it| !fruitful.contains(&it)) {
                wasted += weight;
            }
        }

        let paid_at = now + self.follower.charge_waste(wasted, now);
        let feed = self.follower.peer(peer);
        feed.entries_paid_at = feed.entries_paid_at.max(paid_at);
        if is_in_debt {
            // What it wasted even so is parked already, and could not be stepped over.
            feed.source.rest(paid_at);
        }
        feed.source.judge(asked.len(), delivered, now);
        if delivered == 0 {
            self.outbox.count(Event::Stalled);
            self.list_again(peer);
        }
        self.fetch_lacking();
    }

    /// The peer may have pruned what it listed, or lost its disk. A new page will say so.
    fn list_again(&mut self, peer: ValidatorId) {
        let feed = self.follower.peer(peer);
        feed.listed = feed.cursor();
        feed.lacking.clear();
        feed.poll = None;
    }
}
