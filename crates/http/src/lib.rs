//! An HTTP and WebSocket server whose memory and connections no client can exhaust. It serves any axum router.
//!
//! Everything that a client can make it hold is either bytes of a [`Budget`](lantern_net::Budget) or one of a
//! bounded number of [`Places`](lantern_net::Places), and is charged to the client's address or token:
//!
//! | What | Charged as | When it runs out |
//! |---|---|---|
//! | A connection | a place | The idlest of whoever holds most is closed. |
//! | The tables of an HTTP/2 connection | a place for each 64 KB that they have ever held | Whoever holds most is closed. |
//! | A request, or a WebSocket message | bytes, taken before its body is read | It waits, and evicts what is stalled, or is slow and from a much heavier client. |
//! | An answer, until it has been written | bytes | A client that does not read is hung up on. |
//! | A streamed answer, such as a feed | a place, and bytes for each part | The idlest of whoever holds most is ended. A handler may [refuse instead](Caller::stream_place). |
//!
//! Nothing is first come, first served, so a newcomer gets in even if it shares the attacker's address.
//! A *stranger* is an unauthenticated client: one that shows no token.
//!
//! A handler finds its body already in memory, and its [`Caller`] among the request's extensions.

mod access;
mod caller;
mod connection;
mod entrance;
mod frames;
mod json;
mod proxy;
mod refusal;
mod request;
mod server;
mod site;
mod unsent;
pub mod websocket;
mod yielding;

pub use access::{Access, Token};
pub use caller::{Caller, StreamPlace};
pub use entrance::Entrance;
pub use json::has_long_string;
pub use proxy::Proxy;
pub use refusal::Refusal;
pub use server::Server;
pub use site::{Handling, Interrupted};

/// What a [`Server`] may hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections. Each takes up to 35 KB, with `head_bytes` at its least. One that is new or speaks HTTP/2 can
    /// take twice that, so only a quarter may be of those kinds. Half as many may carry a streamed answer.
    /// HTTP/2 connections also have 32 KB each for their streams, and share 8 KB more for each of this number.
    pub connections: usize,
    /// The bytes of all strangers' requests and answers. One address may hold a quarter of them. A client with a
    /// token has a budget of its own beside this one: such a quarter, times its weight.
    ///
    /// WebSockets have a separate budget, of half this size. A request that waits for the server is
    /// never evicted for another from its own address. With one budget, a client could therefore
    /// fill its address's share with slow requests, and stall the sockets of others behind the same
    /// address.
    pub bytes: usize,
    /// The longest request line and headers. At least 8 KiB.
    pub head_bytes: usize,
    /// The longest body, for each path.
    pub body_bytes: fn(&str) -> usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 8_192,
            bytes: 64 << 20,
            head_bytes: 16 << 10,
            body_bytes: |_| 64 << 10,
        }
    }
}
