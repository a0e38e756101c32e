//! Signing the counters that a gateway [proposes](Proposal), for queries that we have answered.
//!
//! Our first answer to a query counted all that was certified before its read began, and our ledger holds only what is certified.
//! So whatever lies between the two is as good as either. Nothing is signed for a query that we have not answered.

use super::counters::{self, Kind};
use crate::{
    caller::{Return, Source},
    net::Net,
    replica::Replica,
    tuning::reads::{READ_OVERHEAD, ROOM},
};
use lantern_core::BoundedMap;
use lantern_protocol::{Digest, Proposal, Read, Reading as _, wire::RequestError};
use lantern_safety::Hasher;

#[derive(Debug)]
struct Answered<Q: Kind> {
    read: Read<Q>,
    /// Each query's first answer, if it has had one.
    first: Vec<Option<Q::Counters>>,
}

/// The latest answers, by their reads' ids. Listed gateways' have a room of their own.
#[derive(Debug)]
pub(super) struct FirstAnswers<Q: Kind>([BoundedMap<Digest, Answered<Q>>; 2]);

impl<Q: Kind> FirstAnswers<Q> {
    pub fn new(hasher: &Hasher) -> Self {
        Self([ROOM / 8, ROOM / 2].map(|room| BoundedMap::new(hasher.clone(), room)))
    }

    fn room(&mut self, to: Return) -> &mut BoundedMap<Digest, Answered<Q>> {
        &mut self.0[usize::from(matches!(to.source, Source::Gateway(_)))]
    }

    /// Notes the `leaves` of an answer to the `read` with this `id`.
    pub fn note(&mut self, to: Return, id: Digest, read: &Read<Q>, leaves: &[Option<Q::Counters>]) {
        let room = self.room(to);
        let weight = READ_OVERHEAD / 8 + leaves.len();
        let answered = room.get_or_insert_with(id, weight, || Answered {
            read: read.clone(),
            first: vec![None; leaves.len()],
        });
        for (first, leaf) in answered.first.iter_mut().zip(leaves) {
            *first = first.or(*leaf);
        }
        while room.pop_oldest_if(|_| false).is_some() {}
    }

    pub fn on_proposal(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        proposal: &Proposal<Q::Counters>,
    ) -> Result<(), RequestError> {
        let Answered { read, first } = (self.room(to).get(&proposal.read))
            .filter(|answered| {
                answered.read.lineup.committee() == replica.safety().committee().number()
            })
            .ok_or(RequestError::NotKept)?;

        let (mut queries, mut leaves) = (Vec::new(), Vec::new());
        for &(index, proposed) in &proposal.counters {
            let query = (read.queries.get(usize::from(index))).ok_or(RequestError::NotKept)?;
            let may_sign = first[usize::from(index)].is_some_and(|first| {
                let now = || query.count(replica, Q::is_undecided(&first));
                proposed == first || proposed.is_between(&first, &now())
            });
            queries.push(*query);
            leaves.push(may_sign.then_some(proposed));
        }
        let lineup = read.lineup.clone();
        let (reply, _) = counters::sign(replica, &Read { queries, lineup }, leaves);
        net.reply_pending(replica, to, reply);
        Ok(())
    }
}
