//! Charging an HTTP/2 connection for the tables that it keeps.
//!
//! HTTP/2 has an entry for each open stream, and for each piece of a body that waits to be read. Those tables never
//! shrink, so one burst would leave a megabyte behind on an idle connection. Some streams never reach the server, since
//! the library refuses them itself. So frames are counted here, as they arrive, and a request gives back only what
//! it knows to be free again.

use crate::{
    connection::{Connection, PIECE_BYTES, STREAM_BYTES},
    yielding::write_to_socket,
};
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// A frame begins with three bytes of length, its kind, its flags and its stream.
const HEAD: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;

/// Where a client's bytes have got to.
enum Place {
    /// So many bytes of the preface have matched.
    Preface(usize),
    Http1,
    /// So many bytes of a frame's head have come.
    Head([u8; HEAD], usize),
    /// So many bytes of its payload have yet to.
    Payload(usize),
}

impl Place {
    /// Moves past `bytes`. Returns what the frames that begin in them can add to the tables.
    fn advance(&mut self, mut bytes: &[u8]) -> usize {
        let mut added = 0;
        while let Some(&byte) = bytes.first() {
            let mut step = 1;
            *self = match *self {
                Self::Http1 => break,
                Self::Preface(at) if PREFACE[at] != byte => Self::Http1,
                Self::Preface(at) if at + 1 < PREFACE.len() => Self::Preface(at + 1),
                Self::Preface(_) => Self::Payload(0),
                Self::Payload(left) if left > bytes.len() => {
                    step = bytes.len();
                    Self::Payload(left - step)
                }
                Self::Payload(left) => {
                    step = left;
                    Self::Head([0; HEAD], 0)
                }
                Self::Head(mut head, at) if at + 1 < HEAD => {
                    head[at] = byte;
                    Self::Head(head, at + 1)
                }
                Self::Head([high, middle, low, kind, ..], _) => {
                    let length = u32::from_be_bytes([0, high, middle, low]) as usize;
                    added += match kind {
                        HEADERS => STREAM_BYTES,
                        DATA if length > 0 => PIECE_BYTES,
                        _ => 0,
                    };
                    Self::Payload(length)
                }
            };
            bytes = &bytes[step..];
        }
        added
    }
}

/// A connection's plain bytes, whose frames are counted if it speaks HTTP/2.
pub(crate) struct Counted<S> {
    socket: S,
    connection: Arc<Connection>,
    place: Place,
}

impl<S> Counted<S> {
    pub fn new(socket: S, connection: Arc<Connection>) -> Self {
        Self {
            socket,
            connection,
            place: Place::Preface(0),
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let added = self.place.advance(&buffer.filled()[before..]);
        if added > 0 {
            self.connection.fill_tables(added);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Counted<S> {
    write_to_socket!();
}

#[test]
fn frames_are_counted_however_they_are_cut() {
    let frame = |kind, payload: &[u8]| {
        let [.., middle, low] = payload.len().to_be_bytes();
        [&[0, middle, low, kind, 0, 0, 0, 0, 1], payload].concat()
    };
    let frames = [
        frame(4, &[]),
        frame(HEADERS, &[1; 300]),
        frame(DATA, &frame(HEADERS, &[])),
        frame(DATA, &[]),
        frame(HEADERS, &[]),
    ];

    for (start, expected) in [(PREFACE, 2 * STREAM_BYTES + PIECE_BYTES), (b"PUT /", 0)] {
        let bytes = [start, &frames.concat()].concat();
        for length in 1..=bytes.len() {
            let mut place = Place::Preface(0);
            let added: usize = bytes.chunks(length).map(|read| place.advance(read)).sum();
            assert_eq!(added, expected);
        }
    }
}
