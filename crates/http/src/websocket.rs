//! WebSockets of binary messages (RFC 6455), charged to their callers.
//!
//! Libraries read a whole message before they say that one has begun, and keep a buffer as large as the largest
//! that they have seen. Either lets each connection hold a megabyte for nothing. So only the handshake and the
//! frame headers are a library's here. Room is taken between a message's header and its payload, and an idle
//! socket holds one small buffer.

use crate::{Caller, access::Payer, caller::read_in_time};
use axum::{
    body::Body,
    extract::Request,
    http::{
        HeaderValue, StatusCode,
        header::{
            CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE,
        },
    },
    response::Response,
};
use bytes::Bytes;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use lantern_net::Grant;
use std::{io, time::Duration};
use tokio::{
    io::{
        AsyncBufReadExt as _, AsyncReadExt as _, AsyncWriteExt as _, BufReader, ReadHalf, WriteHalf,
    },
    sync::mpsc,
    time::timeout,
};
use tokio_tungstenite::tungstenite::{
    handshake::derive_accept_key,
    protocol::frame::{
        FrameHeader,
        coding::{Control, Data, OpCode},
    },
};

/// Enough for a few small messages in one system call. A longer payload bypasses it.
const READ_BUFFER: usize = 2 << 10;

/// The longest header of a frame, and the longest payload of a control frame.
const MAX_HEADER: usize = 14;
const MAX_CONTROL: usize = 125;

/// A header or a control frame that has begun must end within this time.
const HEADER_WITHIN: Duration = Duration::from_secs(10);

/// A socket is never silent for longer than this, so that its client can soon tell a dead server from one that
/// has nothing to say yet. When there are too many sockets for that, the idlest get the longer pause.
const PING_AFTER: Duration = Duration::from_millis(100);
const IDLE_PING_AFTER: Duration = Duration::from_secs(20);

/// A final frame that is an empty ping.
const PING: &[u8] = &[0x89, 0];

/// A message is held as it came, and once more as it is decoded.
const MESSAGE_COPIES: usize = 2;

/// The request does not open a WebSocket.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this route takes only a WebSocket, of version 13, over HTTP/1.1")]
pub struct NotAWebSocket;

/// Why a WebSocket is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Close {
    /// One of RFC 6455's codes.
    pub code: u16,
    /// For people.
    pub reason: &'static str,
}

impl Close {
    /// The client closed it, or has gone.
    pub const NORMAL: Self = Self {
        code: 1000,
        reason: "",
    };
    const MALFORMED: Self = Self {
        code: 1002,
        reason: "the frame is malformed",
    };
    const NOT_BINARY: Self = Self {
        code: 1007,
        reason: "send binary messages",
    };
    const TOO_LARGE: Self = Self {
        code: 1009,
        reason: "the message is too large",
    };
    const TOO_SLOW: Self = Self {
        code: 1013,
        reason: "the message took too long to arrive",
    };
}

impl From<io::Error> for Close {
    fn from(_: io::Error) -> Self {
        Self::NORMAL
    }
}

/// A client's message. It is charged to the client until this is dropped.
pub struct Message {
    /// Its payload.
    pub bytes: Vec<u8>,
    _grant: Grant,
}

/// Accepts `request`, and runs `session` on the socket. That returns why the socket is to be closed, and is
/// dropped if the connection ends first.
pub fn accept<F: Future<Output = Close> + Send>(
    mut request: Request,
    max_message: usize,
    session: impl FnOnce(Receiver, Sender) -> F + Send + 'static,
) -> Result<Response, NotAWebSocket> {
    let headers = request.headers();
    let has = |name, value: &str| {
        headers
            .get(name)
            .is_some_and(|found| found.as_bytes().eq_ignore_ascii_case(value.as_bytes()))
    };
    if !has(UPGRADE, "websocket") || !has(SEC_WEBSOCKET_VERSION, "13") {
        return Err(NotAWebSocket);
    }

    let key = derive_accept_key(
        headers
            .get(SEC_WEBSOCKET_KEY)
            .ok_or(NotAWebSocket)?
            .as_bytes(),
    );
    let upgrade = request
        .extensions_mut()
        .remove::<OnUpgrade>()
        .ok_or(NotAWebSocket)?;
    let caller = request
        .extensions_mut()
        .remove::<Caller>()
        .expect("the server gives each request its caller");
    let caller = caller.on_socket();

    tokio::spawn(async move {
        let talk = async {
            if let Ok(socket) = upgrade.await {
                run(socket, caller.clone(), max_message, session).await;
            }
        };
        tokio::select! {
            () = talk => {}
            () = caller.connection().closed() => {}
            () = caller.payer.lapsed() => {}
        }
    });

    let mut response = Response::new(Body::empty());
    *response.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
    response.headers_mut().extend([
        (CONNECTION, HeaderValue::from_static("upgrade")),
        (UPGRADE, HeaderValue::from_static("websocket")),
        (
            SEC_WEBSOCKET_ACCEPT,
            key.parse().expect("base64 is a valid header"),
        ),
    ]);
    Ok(response)
}

async fn run<F: Future<Output = Close>>(
    socket: Upgraded,
    caller: Caller,
    max_message: usize,
    session: impl FnOnce(Receiver, Sender) -> F,
) {
    let (reader, writer) = tokio::io::split(TokioIo::new(socket));
    // The channel needs no bound of its own, since each frame in it is charged to the caller.
    let (queue, frames) = mpsc::unbounded_channel();
    let sender = Sender { caller, queue };
    let reader = BufReader::with_capacity(READ_BUFFER, reader);
    let receiver = Receiver {
        reader,
        sender: sender.clone(),
        max_message,
    };

    let talk = async {
        let Close { code, reason } = session(receiver, sender.clone()).await;
        sender.push(
            OpCode::Control(Control::Close),
            &[&code.to_be_bytes(), reason.as_bytes()].concat(),
        );
        let _ = sender.queue.send(None);
        std::future::pending().await
    };
    tokio::select! {
        () = talk => {}
        _ = write(writer, frames, &sender.caller.payer) => {}
    }
}

/// Writes `frames` until one is `None`, and a ping whenever there has been none for a while.
async fn write(
    mut writer: WriteHalf<TokioIo<Upgraded>>,
    mut frames: mpsc::UnboundedReceiver<Option<Bytes>>,
    Payer {
        class, identity, ..
    }: &Payer,
) -> io::Result<()> {
    let mut heartbeat = class.heartbeats.admit(*identity);
    loop {
        let pause = if heartbeat.is_evicted() {
            IDLE_PING_AFTER
        } else {
            PING_AFTER
        };
        let frame = match timeout(pause, frames.recv()).await {
            Err(_) => Bytes::from_static(PING),
            Ok(Some(Some(frame))) if heartbeat.is_evicted() => {
                heartbeat = class.heartbeats.admit(*identity);
                frame
            }
            Ok(Some(Some(frame))) => {
                heartbeat.touch();
                frame
            }
            Ok(_) => return writer.shutdown().await,
        };
        writer.write_all(&frame).await?;
        writer.flush().await?;
    }
}

/// The sending half. It never waits: a client that leaves too much unread is hung up on.
#[derive(Clone)]
pub struct Sender {
    caller: Caller,
    queue: mpsc::UnboundedSender<Option<Bytes>>,
}

impl Sender {
    /// Queues a binary message.
    pub fn send(&self, message: &[u8]) {
        self.push(OpCode::Data(Data::Binary), message);
    }

    fn push(&self, opcode: OpCode, payload: &[u8]) {
        let mut frame = Vec::with_capacity(MAX_HEADER + payload.len());
        let header = FrameHeader {
            opcode,
            ..FrameHeader::default()
        };
        header
            .format(payload.len() as u64, &mut frame)
            .expect("writing to a vector cannot fail");
        frame.extend_from_slice(payload);

        if let Some(frame) = self.caller.hold(frame.into()) {
            let _ = self.queue.send(Some(frame));
        }
    }
}

/// The receiving half. It answers pings while it is being read.
pub struct Receiver {
    reader: BufReader<ReadHalf<TokioIo<Upgraded>>>,
    sender: Sender,
    max_message: usize,
}

/// The header of a frame that holds data.
struct Fragment {
    kind: Data,
    length: usize,
    mask: [u8; 4],
    is_final: bool,
}

impl Receiver {
    /// The next binary message. After an error, or if this is cancelled, the socket can only be closed.
    pub async fn recv(&mut self) -> Result<Message, Close> {
        let first = self.next_fragment().await?;
        if first.kind != Data::Binary {
            return Err(Close::NOT_BINARY);
        }

        // A message in several fragments does not say how long it will be.
        let length = if first.is_final {
            first.length
        } else {
            self.max_message
        };
        let caller = &self.sender.caller;
        let grant = caller
            .class_budget()
            .budget
            .take(caller.payer.identity, MESSAGE_COPIES * length)
            .await;

        let bytes = read_in_time(&grant, length, self.read_message(first))
            .await
            .ok_or(Close::TOO_SLOW)??;
        Ok(Message {
            bytes,
            _grant: grant,
        })
    }

    async fn read_message(&mut self, mut fragment: Fragment) -> Result<Vec<u8>, Close> {
        let mut bytes = Vec::new();
        loop {
            if bytes.len() + fragment.length > self.max_message {
                return Err(Close::TOO_LARGE);
            }
            self.read_payload(fragment.length, fragment.mask, &mut bytes)
                .await?;
            if fragment.is_final {
                return Ok(bytes);
            }

            fragment = self.next_fragment().await?;
            if fragment.kind != Data::Continue {
                return Err(Close::MALFORMED);
            }
        }
    }

    /// Deals with control frames until one with data begins.
    async fn next_fragment(&mut self) -> Result<Fragment, Close> {
        loop {
            // A client may be silent between frames for as long as it likes.
            self.reader.fill_buf().await?;
            if let Some(fragment) = timeout(HEADER_WITHIN, self.begin_frame())
                .await
                .or(Err(Close::TOO_SLOW))??
            {
                return Ok(fragment);
            }
        }
    }

    /// Reads the header of a frame with data, or all of a control frame.
    async fn begin_frame(&mut self) -> Result<Option<Fragment>, Close> {
        let (header, length) = self.read_header().await?;
        let mask = header
            .mask
            .filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3))
            .ok_or(Close::MALFORMED)?;
        let length = usize::try_from(length)
            .ok()
            .filter(|length| *length <= self.max_message.max(MAX_CONTROL));
        let length = length.ok_or(Close::TOO_LARGE)?;

        let control = match header.opcode {
            OpCode::Data(kind) => {
                return Ok(Some(Fragment {
                    kind,
                    length,
                    mask,
                    is_final: header.is_final,
                }));
            }
            OpCode::Control(_) if length > MAX_CONTROL || !header.is_final => {
                return Err(Close::MALFORMED);
            }
            OpCode::Control(control) => control,
        };

        let mut payload = Vec::new();
        self.read_payload(length, mask, &mut payload).await?;
        match control {
            Control::Ping => self.sender.push(OpCode::Control(Control::Pong), &payload),
            Control::Pong => {}
            Control::Close => return Err(Close::NORMAL),
            Control::Reserved(_) => return Err(Close::MALFORMED),
        }
        Ok(None)
    }

    async fn read_header(&mut self) -> Result<(FrameHeader, u64), Close> {
        let mut bytes = [0; MAX_HEADER];
        for end in 1..=MAX_HEADER {
            bytes[end - 1] = self.reader.read_u8().await?;
            if let Some(header) =
                FrameHeader::parse(&mut io::Cursor::new(&bytes[..end])).or(Err(Close::MALFORMED))?
            {
                return Ok(header);
            }
        }
        Err(Close::MALFORMED)
    }

    /// Appends a frame's payload to `bytes`.
    async fn read_payload(
        &mut self,
        length: usize,
        mask: [u8; 4],
        bytes: &mut Vec<u8>,
    ) -> Result<(), Close> {
        let start = bytes.len();
        bytes.reserve(length);
        let mut payload = (&mut self.reader).take(length as u64);
        while payload.limit() > 0 {
            if payload.read_buf(bytes).await? == 0 {
                return Err(Close::NORMAL);
            }
        }

        let (words, rest) = bytes[start..].as_chunks_mut::<4>();
        for word in words {
            *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
        }
        rest.iter_mut()
            .zip(mask)
            .for_each(|(byte, mask)| *byte ^= mask);
        Ok(())
    }
}
