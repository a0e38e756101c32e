//! A socket that gives up its thread after every few kilobytes that it reads.
//!
//! Tokio takes a thread from a task only after 128 reads. Those can hold a hundred thousand empty WebSocket or HTTP/2
//! frames, which take no room in any budget, and tens of milliseconds to parse. A few hundred such connections would
//! make every other task wait for seconds, and among those tasks are the links that carry votes.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// Once this much has been read, others get a turn. It does not shorten a read, so a long body takes few turns.
const TURN_BYTES: usize = 2 << 10;

pub(crate) struct Yielding {
    socket: TcpStream,
    read_this_turn: usize,
}

impl Yielding {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            read_this_turn: 0,
        }
    }
}

impl AsyncRead for Yielding {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_this_turn >= TURN_BYTES {
            self.read_this_turn = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }

        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.read_this_turn += buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

/// The methods of an `AsyncWrite` that leaves all writing to its field `socket`.
macro_rules! write_to_socket {
    () => {
        fn poll_write(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            Pin::new(&mut self.socket).poll_write(context, bytes)
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            slices: &[IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            Pin::new(&mut self.socket).poll_write_vectored(context, slices)
        }

        fn is_write_vectored(&self) -> bool {
            self.socket.is_write_vectored()
        }

        fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.socket).poll_flush(context)
        }

        fn poll_shutdown(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
        ) -> Poll<io::Result<()>> {
            Pin::new(&mut self.socket).poll_shutdown(context)
        }
    };
}
pub(crate) use write_to_socket;

impl AsyncWrite for Yielding {
    write_to_socket!();
}
