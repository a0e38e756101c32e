//! The kinds of read. They take the same two rounds, and differ only in their first message and their last.

use crate::Response;
use lantern_protocol::{
    Counters, Digest, LaneCounters, LaneProof, LaneQuery, LaneWitness, ManyProof, Proposal, Query,
    Question, Read, ReadProof, Signature, Signed, ValidatorId, Witness,
    wire::{Reply, Request},
};

/// A signer, what it says, the path to its root, and its signature.
type Parts<C> = (ValidatorId, C, Vec<Digest>, Signature);

/// One validator's counters for the queries that it answers, and what it signed.
pub type Answer<Q> = (
    Vec<Option<<Q as Question>::Counters>>,
    Signed<<Q as Question>::Result>,
);

pub trait Kind: Question {
    fn request(read: Read<Self>) -> Request;

    fn attest(proposal: Proposal<Self::Counters>) -> Request;

    /// The result in `reply`, if it is of this kind.
    fn result_in(reply: Reply) -> Option<Answer<Self>>;

    fn proof(
        read: &Read<Self>,
        leaf: u32,
        all: impl Iterator<Item = Parts<Self::Counters>>,
    ) -> Response;

    /// The same for the queries from `leaf` on, if this kind is read in lists.
    fn list_proof(
        read: &Read<Self>,
        leaf: u32,
        all: impl Iterator<Item = Parts<Vec<Self::Counters>>>,
    ) -> Option<Response>;
}

impl Kind for Query {
    fn list_proof(
        read: &Read<Self>,
        leaf: u32,
        all: impl Iterator<Item = Parts<Vec<Counters>>>,
    ) -> Option<Response> {
        let (committee, leaves) = (read.lineup.committee(), read.queries.len() as u16);
        Some(Response::ReadMany(ManyProof::new(
            committee, leaf, leaves, all,
        )))
    }

    fn request(read: Read) -> Request {
        Request::Read(read)
    }

    fn attest(proposal: Proposal<Counters>) -> Request {
        Request::Attest(proposal)
    }

    fn result_in(reply: Reply) -> Option<Answer<Self>> {
        match reply {
            Reply::ReadResult(all, result) => Some((all.into_iter().map(Some).collect(), result)),
            Reply::PartResult(some, result) => Some((some, result)),
            _ => None,
        }
    }

    fn proof(read: &Read<Self>, leaf: u32, all: impl Iterator<Item = Parts<Counters>>) -> Response {
        let witness = |(signer, counters, path, signature)| Witness {
            signer,
            counters,
            path,
            signature,
        };
        let witnesses = all.map(witness).collect();
        Response::Read(ReadProof {
            leaf,
            leaves: read.queries.len() as u16,
            committee: read.lineup.committee(),
            witnesses,
        })
    }
}

impl Kind for LaneQuery {
    fn list_proof(
        _: &Read<Self>,
        _: u32,
        _: impl Iterator<Item = Parts<Vec<LaneCounters>>>,
    ) -> Option<Response> {
        None
    }

    fn request(read: Read<Self>) -> Request {
        Request::LaneRead(read)
    }

    fn attest(proposal: Proposal<LaneCounters>) -> Request {
        Request::AttestLanes(proposal)
    }

    fn result_in(reply: Reply) -> Option<Answer<Self>> {
        match reply {
            Reply::LaneResult(all, result) => Some((all.into_iter().map(Some).collect(), result)),
            Reply::PartLaneResult(some, result) => Some((some, result)),
            _ => None,
        }
    }

    fn proof(
        read: &Read<Self>,
        leaf: u32,
        all: impl Iterator<Item = Parts<LaneCounters>>,
    ) -> Response {
        let witness = |(signer, counters, path, signature)| LaneWitness {
            signer,
            counters,
            path,
            signature,
        };
        let witnesses = all.map(witness).collect();
        Response::LaneRead(LaneProof {
            leaf,
            leaves: read.queries.len() as u16,
            committee: read.lineup.committee(),
            witnesses,
        })
    }
}
