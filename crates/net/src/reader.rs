//! The receiving side of a connection: it turns frames back into messages.

use crate::{
    Error, Frame, Grant,
    frame::{LAST_PIECE, PACKED, PIECE, may_pack},
    inlet::Inlet,
};
use lantern_protocol::wire::MAX_FRAME;
use std::time::Duration;

/// The receiving half of a connection. After an error or a cancelled call, it is of no more use.
pub struct Reader {
    pub(crate) inlet: Inlet,
    /// How the message whose length was just read comes.
    form: Form,
    /// The pieces so far of one message, if this side takes pieces. A server does not: it must make room for a
    /// message before it reads any of it.
    pieces: Option<Vec<u8>>,
}

enum Form {
    Plain,
    Packed,
    /// It came in pieces, which have all been read.
    Joined(Vec<u8>),
}

impl Reader {
    pub(crate) fn new(inlet: Inlet, takes_pieces: bool) -> Self {
        Self {
            inlet,
            form: Form::Plain,
            pieces: takes_pieces.then(Vec::new),
        }
    }

    /// The bytes of the next message.
    pub async fn next(&mut self) -> Result<Vec<u8>, Error> {
        let length = self.length().await?;
        self.body(length).await
    }

    /// The length of the next message, for a caller that must make room before [`Self::body`].
    pub async fn length(&mut self) -> Result<usize, Error> {
        self.length_noting(|| ()).await
    }

    /// The same. It calls `between_frames` at first, and after each heartbeat or piece.
    pub(crate) async fn length_noting(
        &mut self,
        between_frames: impl Fn(),
    ) -> Result<usize, Error> {
        loop {
            between_frames();
            let word = self.inlet.first_word().await?;
            if word & (PACKED | PIECE) == PIECE && self.pieces.is_some() {
                let Some(message) = self.read_piece(word).await? else {
                    continue;
                };
                let length = message.len();
                self.form = Form::Joined(message);
                return Ok(length);
            }

            self.form = if word & PACKED != 0 {
                Form::Packed
            } else {
                Form::Plain
            };
            match (word & !PACKED) as usize {
                // An honest side sends one a second, so the pause only slows a flood of them.
                0 => tokio::time::sleep(Duration::from_millis(1)).await,
                length @ ..=MAX_FRAME => return Ok(length),
                length => return Err(Error::Oversized(length)),
            }
        }
    }

    /// The message whose `length` was just read.
    pub async fn body(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        match std::mem::replace(&mut self.form, Form::Plain) {
            Form::Plain => return self.inlet.read(length).await,
            Form::Joined(message) => return Ok(message),
            Form::Packed => {}
        }

        let packed = self.inlet.word().await? as usize;
        if !may_pack(length, packed) {
            return Err(Error::Packing);
        }
        let bytes = lz4_flex::block::decompress(&self.inlet.read(packed).await?, length).ok();
        bytes
            .filter(|bytes| bytes.len() == length)
            .ok_or(Error::Packing)
    }

    /// Reads the piece that `word` announces. Returns its message, if that is now whole.
    async fn read_piece(&mut self, word: u32) -> Result<Option<Vec<u8>>, Error> {
        let length = (word & !(PIECE | LAST_PIECE)) as usize;
        let is_last = word & LAST_PIECE != 0;
        if length != Frame::PIECE && !(is_last && (1..Frame::PIECE).contains(&length)) {
            return Err(Error::Packing);
        }

        let piece = self.inlet.read(length).await?;
        let pieces = self.pieces.get_or_insert_default();
        if pieces.len() + length > MAX_FRAME {
            return Err(Error::Oversized(pieces.len() + length));
        }
        pieces.extend(piece);
        Ok(is_last.then(|| std::mem::take(pieces)))
    }
}

/// A message that arrived. It holds part of its link's budget, and a link whose budget is spent
/// stops reading, which is back-pressure on the server.
#[derive(Debug)]
pub struct Received {
    /// The message, not yet decoded.
    pub bytes: Vec<u8>,
    /// Keep this for as long as the message, or what was decoded from it, waits in a queue.
    pub share: Grant,
    /// How many keys the server's seat had before the one that sent it.
    pub generation: lantern_protocol::Generation,
}
