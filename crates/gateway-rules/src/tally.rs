//! The votes on one batch.
//!
//! Each vote may cover different transfers, so they are counted for each leaf. A certificate then holds only the votes
//! that it needs. The longest are left out first, since a Byzantine validator can bloat its vote with shortfalls.

use super::tuning::round as tuning;
use lantern_protocol::{
    Batch, Certificate, Header, Shortfall, ValidatorId, Vote, wire::VoteRefusal,
};
use std::ops::Range;

pub struct Tally {
    header: Header,
    quorum: usize,
    runs: Vec<Range<usize>>,
    votes: Vec<(Vote, Vec<VoteRefusal>)>,
    /// For each leaf, how many of the votes do not cover it.
    refused: Vec<u16>,
}

impl Tally {
    pub fn new(batch: &Batch, quorum: usize) -> Self {
        let refused = vec![0; batch.transfers().len()];
        Self {
            header: batch.header(),
            quorum,
            runs: batch.runs().collect(),
            votes: Vec::new(),
            refused,
        }
    }

    pub fn runs(&self) -> &[Range<usize>] {
        &self.runs
    }

    pub fn votes(&self) -> usize {
        self.votes.len()
    }

    /// Counts a voter's one verified vote, unless a shortfall in it does not cut a run short. Returns the leaves at which it
    /// stopped for lack of money or of a predecessor.
    pub fn add(&mut self, vote: Vote, refusals: Vec<VoteRefusal>) -> Vec<usize> {
        let Some(refused) = self.cut_off(&vote) else {
            return Vec::new();
        };
        let not_yet = (refused.iter().zip(&refusals))
            .filter(|(_, why)| {
                matches!(why, VoteRefusal::Unfunded { .. } | VoteRefusal::Gap { .. })
            })
            .map(|(leaves, _)| leaves.start)
            .collect();

        for leaf in refused.into_iter().flatten() {
            self.refused[leaf] += 1;
        }
        self.votes.push((vote, refusals));
        not_yet
    }

    /// How many votes do not cover `leaf`.
    pub fn refused(&self, leaf: usize) -> usize {
        self.refused[leaf].into()
    }

    /// Whose votes stop at `leaf` for lack of money, or of the recipient's account. One that had locked it would not say that.
    pub fn unfunded(&self, leaf: usize) -> impl Iterator<Item = ValidatorId> {
        let lacks = |(voter, why): (_, &VoteRefusal)| {
            matches!(why, VoteRefusal::Unfunded { .. } | VoteRefusal::Unopened).then_some(voter)
        };
        self.refusals(leaf).filter_map(lacks)
    }

    pub fn is_covered(&self, leaf: usize) -> bool {
        self.can_cover(leaf, self.votes.len())
    }

    /// Whether `leaf` would be covered if there were so many `votes`, and none of the new ones refused it.
    pub fn can_cover(&self, leaf: usize, votes: usize) -> bool {
        votes - self.refused(leaf) >= self.quorum
    }

    /// Who stopped exactly at `leaf`, and why.
    pub fn refusals(&self, leaf: usize) -> impl Iterator<Item = (ValidatorId, &VoteRefusal)> {
        let (run, offset) = self.place(leaf);
        self.votes.iter().filter_map(move |(vote, refusals)| {
            let at = vote
                .shortfalls
                .binary_search_by_key(&run, |shortfall| shortfall.run)
                .ok()?;
            (vote.shortfalls[at].accepted == offset).then(|| (vote.voter, &refusals[at]))
        })
    }

    /// The votes that cover `leaf`, however few.
    pub fn support(&self, leaf: usize) -> Certificate {
        let (run, offset) = self.place(leaf);
        self.gather(
            self.votes
                .iter()
                .map(|(vote, _)| vote)
                .filter(|vote| vote.covers(run, offset)),
        )
    }

    /// The `count` shortest votes, unless Byzantine validators have made them too long to be worth sending.
    pub fn vouch(&self, count: usize) -> Option<Vec<Vote>> {
        if self.votes.len() < count {
            return None;
        }

        let vouch = &self.shortest_first()[..count];
        let shortfalls: usize = vouch.iter().map(|vote| vote.shortfalls.len()).sum();
        (shortfalls <= tuning::VOUCH_SHORTFALLS * self.refused.len())
            .then(|| self.gather(vouch.iter().copied()).votes)
    }

    /// The `count` shortest votes however long, unless they average twice the very shortest. With over `f`, that is no longer
    /// than an honest one, so liars alone cannot make this long.
    pub fn long_vouch(&self, count: usize) -> Option<Vec<Vote>> {
        let votes = (self.votes.len() >= count).then(|| self.shortest_first())?;
        let shortfalls: usize = votes[..count]
            .iter()
            .map(|vote| vote.shortfalls.len())
            .sum();
        (shortfalls <= 2 * count * votes[0].shortfalls.len())
            .then(|| self.gather(votes.into_iter().take(count)).votes)
    }

    /// A small certificate that covers `leaves`, all of which are covered.
    pub fn certificate(&self, leaves: impl Iterator<Item = usize>) -> Certificate {
        // A leaf that every vote covers is covered by any quorum of them. For each of the others, count how many of
        // the votes that cover it can be spared.
        let spare_votes = |leaf| self.votes.len() - self.refused(leaf) - self.quorum;
        let mut disputed: Vec<_> = leaves
            .filter(|&leaf| self.refused(leaf) > 0)
            .map(|leaf| (self.place(leaf), spare_votes(leaf)))
            .collect();

        // Drop each vote that no leaf needs, the longest first.
        let mut votes = self.shortest_first();
        for index in (0..votes.len()).rev() {
            let vote = votes[index];
            let covers = |(run, offset): (u16, u16)| vote.covers(run, offset);
            let is_needed = |&(place, spare): &(_, usize)| spare == 0 && covers(place);
            if votes.len() <= self.quorum || disputed.iter().any(is_needed) {
                continue;
            }

            for (place, spare) in &mut disputed {
                *spare -= usize::from(covers(*place));
            }
            votes.remove(index);
        }
        self.gather(votes.into_iter())
    }

    /// The leaves that `vote` does not cover, if each of its shortfalls cuts a run short.
    fn cut_off(&self, vote: &Vote) -> Option<Vec<Range<usize>>> {
        let leaves = |shortfall: &Shortfall| {
            let run = self.runs.get(usize::from(shortfall.run))?;
            Some(run.start + usize::from(shortfall.accepted)..run.end)
                .filter(|leaves| !leaves.is_empty())
        };
        vote.shortfalls.iter().map(leaves).collect()
    }

    fn shortest_first(&self) -> Vec<&Vote> {
        let mut votes: Vec<_> = self.votes.iter().map(|(vote, _)| vote).collect();
        votes.sort_by_key(|vote| vote.shortfalls.len());
        votes
    }

    fn gather<'a>(&self, votes: impl Iterator<Item = &'a Vote>) -> Certificate {
        let mut votes: Vec<_> = votes.cloned().collect();
        votes.sort_unstable_by_key(|vote| vote.voter);
        Certificate {
            header: self.header,
            votes,
        }
    }

    /// A leaf's run, and its offset in that.
    fn place(&self, leaf: usize) -> (u16, u16) {
        let run = self.runs.partition_point(|run| run.end <= leaf);
        (run as u16, (leaf - self.runs[run].start) as u16)
    }
}
