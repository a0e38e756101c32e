//! The bytes of a compact list of votes.
//!
//! A receipt needs each signature, so those cannot be aggregated. But honest votes mostly have the same shortfalls, and
//! half of a certificate may have come already, as its batch's vouch.

use lantern_protocol::{
    Invalid, Shortfall, Signature, ValidatorId, Vote,
    varint::{read_array, read_varint, write_varint},
    wire::{MAX_FRAME, RequestError},
};
use std::sync::Arc;

/// A vote begins with a number: how many voters it passes over, and then two bits that say what follows.
const WHOLEHEARTED: u32 = 0;
const OWN_SHORTFALLS: u32 = 1;
const EARLIER_SHORTFALLS: u32 = 2;
const AS_VOUCHED: u32 = 3;

/// What a plain vote takes, apart from its shortfalls.
const VOTE_BYTES: usize = 70;

/// What a plain list of `votes` takes.
pub fn plain_bytes(votes: &[Vote]) -> usize {
    size_of::<u32>() + votes.iter().map(plain_vote_bytes).sum::<usize>()
}

fn plain_vote_bytes(vote: &Vote) -> usize {
    VOTE_BYTES + size_of_val(&*vote.shortfalls)
}

/// Whether `votes` can be written. An honest gateway's always can.
pub fn are_in_order(votes: &[Vote]) -> bool {
    votes.is_sorted_by(|a, b| a.voter < b.voter)
}

/// Appends `votes`, for a reader that has the `vouch`.
pub fn write(bytes: &mut Vec<u8>, votes: &[Vote], vouch: &[Vote]) {
    let mut next = 0;
    for (at, vote) in votes.iter().enumerate() {
        let alike = (votes[..at].iter()).position(|other| other.shortfalls == vote.shortfalls);
        let form = match alike {
            _ if vouch.contains(vote) => AS_VOUCHED,
            _ if vote.shortfalls.is_empty() => WHOLEHEARTED,
            Some(_) => EARLIER_SHORTFALLS,
            None => OWN_SHORTFALLS,
        };
        write_varint(bytes, ((u32::from(vote.voter) - next) << 2 | form).into());
        next = u32::from(vote.voter) + 1;

        match (form, alike) {
            (AS_VOUCHED, _) => continue,
            (WHOLEHEARTED, _) => {}
            (_, Some(earlier)) => write_varint(bytes, earlier as u128),
            (_, None) => {
                write_varint(bytes, vote.shortfalls.len() as u128);
                for shortfall in vote.shortfalls.iter() {
                    write_varint(bytes, shortfall.run.into());
                    write_varint(bytes, shortfall.accepted.into());
                }
            }
        }
        bytes.extend_from_slice(&vote.signature.0);
    }
}

/// The votes that are all of `bytes`. Written plain, they would fit in a frame.
pub fn read(mut bytes: &[u8], vouch: &[Vote]) -> Result<Vec<Vote>, RequestError> {
    let bytes = &mut bytes;
    let mut votes: Vec<Vote> = Vec::new();
    let mut room = MAX_FRAME;
    while !bytes.is_empty() {
        let number: u32 = read_varint(bytes)?;
        let next = votes.last().map_or(0, |last| u32::from(last.voter) + 1);
        let voter = ValidatorId::try_from(next + (number >> 2)).map_err(|_| Invalid::Encoding)?;
        let vote = match number & AS_VOUCHED {
            AS_VOUCHED => {
                let at = vouch.binary_search_by_key(&voter, |vote| vote.voter);
                vouch[at.map_err(|_| RequestError::NotKept)?].clone()
            }
            form => Vote {
                voter,
                shortfalls: read_shortfalls(bytes, form, &votes)?,
                signature: Signature(read_array(bytes)?),
            },
        };
        let plain = plain_vote_bytes(&vote);
        room = room.checked_sub(plain).ok_or(Invalid::Size)?;
        votes.push(vote);
    }
    Ok(votes)
}

fn read_shortfalls(
    bytes: &mut &[u8],
    form: u32,
    earlier: &[Vote],
) -> Result<Arc<[Shortfall]>, Invalid> {
    if form == WHOLEHEARTED {
        return Ok(Arc::default());
    }
    let number = usize::from(read_varint::<u16>(bytes)?);
    if form == EARLIER_SHORTFALLS {
        let alike = earlier.get(number).ok_or(Invalid::Encoding)?;
        return Ok(alike.shortfalls.clone());
    }
    let read_one = |_| {
        Ok(Shortfall {
            run: read_varint(bytes)?,
            accepted: read_varint(bytes)?,
        })
    };
    (0..number).map(read_one).collect()
}
