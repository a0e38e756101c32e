//! A validator's end of one gateway's connection.
//!
//! Frames pass through it in order, which is quick. Votes come out plain. A batch comes out with all that it refers to,
//! so that any thread can expand it later, in any order, or not at all.

use crate::{Directory, batches::Packed, kind, votes, window::Window};
use borsh::BorshDeserialize;
use lantern_protocol::{
    Certificate, Entry, Header, Invalid, SignedTransfer, Transfer, Vote, decode, encode,
    wire::{Request, RequestError, RequestFrame},
};
use std::{ops::Deref, sync::Arc};

/// A vouch is kept for its certificate only if, written plain, it takes no more than this.
const KEPT_VOUCH_BYTES: usize = 32 << 10;

/// What a validator remembers of one connection.
#[derive(Default)]
pub struct Unpacker(Window<(Arc<Packed>, Vec<Vote>)>);

/// A frame. As bytes it is always a plain one, but of a compact batch only the start: its id, its kind and its header.
pub struct Arrived {
    bytes: Vec<u8>,
    rest: Option<Rest>,
}

enum Rest {
    /// A batch to vote on, and those that came before it.
    Vote(Arc<Packed>, Vec<Arc<Packed>>),
    /// A batch to settle, and its votes.
    Deliver(Box<Packed>, Vec<Vote>),
}

impl Unpacker {
    /// Takes the connection's next frame. If that cannot be read, returns its id and the reply.
    pub fn receive(&mut self, frame: Vec<u8>) -> Result<Arrived, (u64, RequestError)> {
        let mut rest = &frame[..];
        let Ok((id, Request::COMPACT, length, kind)) = <(u64, u8, u32, u8)>::deserialize(&mut rest)
        else {
            return Ok(frame.into());
        };

        let start = frame.len() - rest.len();
        let arrived = match kind {
            _ if length as usize != rest.len() + 1 => Err(Invalid::Encoding.into()),
            kind::DELIVER => receive_delivery(id, frame, start),
            kind::VOTE => self.receive_batch(id, frame, start),
            _ => (self.read_votes(id, kind, rest))
                .map(|request| encode(&RequestFrame { id, request }).into()),
        };
        arrived.map_err(|error| (id, error))
    }

    fn receive_batch(
        &mut self,
        id: u64,
        frame: Vec<u8>,
        start: usize,
    ) -> Result<Arrived, RequestError> {
        let packed = Arc::new(Packed::new(id, frame, start)?);
        let earlier = self.0.iter().map(|(_, (batch, _))| batch.clone()).collect();
        let (kept, leaves) = ((packed.clone(), Vec::new()), packed.header.leaves);
        self.0.push(packed.serial, leaves as usize, kept, |_, _| {});
        Ok(Arrived {
            bytes: encode(&(id, kind::VOTE, packed.header)),
            rest: Some(Rest::Vote(packed, earlier)),
        })
    }

    fn read_votes(&mut self, id: u64, kind: u8, mut bytes: &[u8]) -> Result<Request, RequestError> {
        match kind {
            kind::CERTIFY => {
                let header = Header::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)?;
                let kept = self.0.find(|(batch, _)| batch.header == header);
                let votes = votes::read(bytes, kept.map_or(&[], |(_, (_, vouch))| vouch))?;
                Ok(Request::Certify(Certificate { header, votes }))
            }
            kind::VOUCH => {
                let votes = votes::read(bytes, &[])?;
                if let Some((_, (_, vouch))) = self.0.find(|(batch, _)| batch.id == id)
                    && vouch.is_empty()
                    && is_worth_keeping(&votes)
                {
                    vouch.clone_from(&votes);
                }
                Ok(Request::Vouch(votes))
            }
            _ => Err(Invalid::Encoding.into()),
        }
    }
}

fn receive_delivery(id: u64, frame: Vec<u8>, start: usize) -> Result<Arrived, RequestError> {
    let votes = Vec::<u8>::deserialize(&mut &frame[start..]).map_err(|_| Invalid::Encoding)?;
    let packed = Packed::new(id, frame, start + size_of::<u32>() + votes.len())?;
    Ok(Arrived {
        bytes: encode(&(id, kind::DELIVER, 0u8, packed.header)),
        rest: Some(Rest::Deliver(packed.into(), votes::read(&votes, &[])?)),
    })
}

pub(crate) fn is_worth_keeping(vouch: &[Vote]) -> bool {
    borsh::object_length(vouch).is_ok_and(|bytes| bytes <= KEPT_VOUCH_BYTES)
}

impl Arrived {
    /// About how long it would be if it had come plain. Memory and time are charged by this.
    pub fn weight(&self) -> usize {
        let rest = match &self.rest {
            None => 0,
            Some(Rest::Vote(batch, _)) => {
                batch.header.leaves as usize * size_of::<SignedTransfer>()
            }
            Some(Rest::Deliver(batch, votes)) => {
                let certificate = borsh::object_length(&(batch.header, votes));
                batch.header.leaves as usize * Transfer::SIZE
                    + certificate.expect("counting cannot fail")
            }
        };
        self.bytes.len() + rest
    }

    /// Decodes it as a request. [`RequestError::NotKept`] means that it refers to something that this validator lacks.
    pub fn request(&self, directory: &Directory) -> Result<RequestFrame, RequestError> {
        let (id, request) = match &self.rest {
            None => return Ok(decode(&self.bytes)?),
            Some(Rest::Vote(batch, earlier)) => {
                (batch.id, Request::Vote(batch.expand(directory, earlier)?))
            }
            Some(Rest::Deliver(batch, votes)) => {
                let (header, votes) = (batch.header, votes.clone());
                let entry = Entry::Batch(
                    batch.expand_unsigned(directory)?.into(),
                    Certificate { header, votes },
                );
                (batch.id, Request::Deliver(entry))
            }
        };
        Ok(RequestFrame { id, request })
    }
}

impl From<Vec<u8>> for Arrived {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, rest: None }
    }
}

impl Deref for Arrived {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
