//! A validator's end of one gateway's connection.
//!
//! Frames pass through it in order, which is quick. Votes come out sharing their shortfalls, and a batch with all that it refers to.
//! So nothing grows here, and any thread can expand it later, in any order, or not at all.

use crate::{Directory, batches::Packed, kind, votes, window::Window};
use borsh::BorshDeserialize;
use lantern_protocol::{
    Certificate, Header, Invalid, Vote, decode, encode,
    wire::{Request, RequestError, RequestFrame},
};
use std::{ops::Deref, sync::Arc};

/// A vouch is kept for its certificate only if, written plain, it takes no more than this.
const KEPT_VOUCH_BYTES: usize = 32 << 10;

/// What a validator remembers of one connection.
#[derive(Default)]
pub struct Unpacker(Window<(Arc<Packed>, Vec<Vote>)>);

/// A frame. As bytes it is always a plain one, but of a compact request only the start: its id, its kind and any header.
pub struct Arrived {
    bytes: Vec<u8>,
    rest: Option<Rest>,
}

enum Rest {
    /// A compact batch, and those that came before it.
    Batch(Arc<Packed>, Vec<Arc<Packed>>),
    /// A request's id, and the votes of a vouch or, with a header, of a certificate.
    Votes(u64, Option<Header>, Vec<Vote>),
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
            kind::VOTE | kind::VOTE_IN_LINEUP => self.receive_batch(id, kind, frame, start),
            _ => self.receive_votes(id, kind, rest),
        };
        arrived.map_err(|error| (id, error))
    }

    fn receive_batch(
        &mut self,
        id: u64,
        kind: u8,
        frame: Vec<u8>,
        start: usize,
    ) -> Result<Arrived, RequestError> {
        let earlier = Vec::from_iter(self.0.iter().map(|(_, (batch, _))| batch.clone()));
        let last = earlier.last().map(Arc::as_ref);
        let packed = Arc::new(Packed::new(id, kind, frame, start, last)?);
        let (kept, leaves) = ((packed.clone(), Vec::new()), packed.header.leaves);
        self.0.push(packed.serial, leaves as usize, kept, |_, _| {});
        Ok(Arrived {
            bytes: encode(&(id, kind::VOTE, packed.header)),
            rest: Some(Rest::Batch(packed, earlier)),
        })
    }

    fn receive_votes(
        &mut self,
        id: u64,
        kind: u8,
        mut bytes: &[u8],
    ) -> Result<Arrived, RequestError> {
        match kind {
            kind::CERTIFY => {
                let header = Header::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)?;
                let kept = self.0.find(|(batch, _)| batch.header == header);
                let votes = votes::read(bytes, kept.map_or(&[], |(_, (_, vouch))| vouch))?;
                Ok(Arrived {
                    bytes: encode(&(id, kind, header)),
                    rest: Some(Rest::Votes(id, Some(header), votes)),
                })
            }
            kind::VOUCH => {
                let votes = votes::read(bytes, &[])?;
                if let Some((_, (_, vouch))) = self.0.find(|(batch, _)| batch.id == id)
                    && vouch.is_empty()
                    && is_worth_keeping(&votes)
                {
                    vouch.clone_from(&votes);
                }
                Ok(Arrived {
                    bytes: encode(&(id, kind)),
                    rest: Some(Rest::Votes(id, None, votes)),
                })
            }
            _ => Err(Invalid::Encoding.into()),
        }
    }
}

pub(crate) fn is_worth_keeping(vouch: &[Vote]) -> bool {
    votes::plain_bytes(vouch) <= KEPT_VOUCH_BYTES
}

impl Arrived {
    /// About how long it would be if it had come plain. Memory and time are charged by this.
    pub fn weight(&self) -> usize {
        let rest = match &self.rest {
            None => 0,
            Some(Rest::Batch(batch, _)) => batch.weight(),
            Some(Rest::Votes(.., votes)) => votes::plain_bytes(votes),
        };
        self.bytes.len() + rest
    }

    /// Decodes it as a request. [`RequestError::NotKept`] means that it refers to something that this validator lacks.
    pub fn request(&self, directory: &Directory) -> Result<RequestFrame, RequestError> {
        let (id, request) = match self.rest {
            None => return Ok(decode(&self.bytes)?),
            Some(Rest::Batch(ref batch, ref earlier)) => {
                (batch.id, Request::Vote(batch.expand(directory, earlier)?))
            }
            Some(Rest::Votes(id, None, ref votes)) => (id, Request::Vouch(votes.clone())),
            Some(Rest::Votes(id, Some(header), ref votes)) => {
                let votes = votes.clone();
                (id, Request::Certify(Certificate { header, votes }))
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
