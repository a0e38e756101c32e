//! The links between one operator's gateways.
//!
//! Each gateway dials every sibling and speaks on that link, and listens on the connections that they dial.
//! Both ends prove their gateway keys, so nobody else can pass transfers off as checked.

use super::message::Message;
use crate::Sibling;
use lantern_gateway_rules::SiblingId;
use lantern_net::{
    Acceptor, Budget, Connection, Dialer, Error, Identity, Link, LinkEvent, LinkLimits, Places,
    SendQueue, widen,
};
use lantern_protocol::{SecretKey, decode};
use std::{
    convert::Infallible,
    sync::{Arc, mpsc::Sender},
    time::Duration,
};
use tokio::{net::TcpListener, task::JoinSet};

/// When a backlog begins, a whole queue may be passed at once. The default queue is about 90 MB on the wire.
const SEND_BYTES: usize = 128 << 20;

/// How much of one sibling's messages may wait for the engine's thread.
const RECEIVE_BYTES: usize = 16 << 20;

/// The most handshakes at once. Beyond this, those of the address that has the most are dropped.
const HANDSHAKES: usize = 256;

/// Watches for frames that an open link has dropped, because more than [`SEND_BYTES`] waited.
///
/// The rules pass a transfer, or send its outcome, once for each connection. So they must take such a loss for a new
/// connection, or the transfer would wait until the gateway let it go.
#[derive(Clone, Default)]
pub struct Losses {
    /// While the link is up: how many dropped frames the rules have made up for.
    known: Option<u64>,
}

impl Losses {
    pub fn set_link(&mut self, outbox: &SendQueue, is_up: bool) {
        self.known = is_up.then(|| outbox.dropped());
    }

    /// Whether there is a new loss. It is told only once `outbox` has drained, so that what is sent again has room.
    pub fn take(&mut self, outbox: &SendQueue) -> bool {
        let has_lost = self.known.is_some_and(|known| known < outbox.dropped());
        let is_due = has_lost && outbox.queued() == 0;
        if is_due {
            self.set_link(outbox, true);
        }
        is_due
    }
}

pub fn dial(siblings: &[Sibling], key: Option<&SecretKey>, inbox: &Sender<Message>) -> Vec<Link> {
    let dial_one = |(id, sibling): (SiblingId, &Sibling)| {
        let inbox = inbox.clone();
        let mut was_up = None;
        let limits = LinkLimits {
            send_bytes: SEND_BYTES,
            ..LinkLimits::default()
        };
        Link::spawn(
            Dialer::new(&sibling.address, sibling.key, key),
            limits,
            move |event| {
                if let LinkEvent::Down(error) = &event
                    && was_up != Some(false)
                {
                    tracing::info!(sibling = id, %error, "cannot reach a sibling; trying again");
                }

                let is_up = !matches!(event, LinkEvent::Down(_));
                if was_up.replace(is_up) != Some(is_up) {
                    let _ = inbox.send(Message::SiblingLink(id, is_up));
                }
            },
        )
    };
    siblings.iter().enumerate().map(dial_one).collect()
}

/// Hands the engine whatever siblings say, until this future is dropped.
pub async fn listen(
    listener: TcpListener,
    siblings: Arc<[Sibling]>,
    key: SecretKey,
    inbox: Sender<Message>,
) {
    let acceptor = Acceptor::new(&key);
    let handshakes = Places::new(HANDSHAKES);
    let budget = Budget::new(RECEIVE_BYTES * siblings.len().max(1), RECEIVE_BYTES);
    let mut connections = JoinSet::new();

    loop {
        while connections.try_join_next().is_some() {}
        let Ok((socket, address)) = listener.accept().await else {
            // Most likely the process is out of files, and trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };

        let place = handshakes.admit(Identity::address(address.ip()));
        let (acceptor, siblings, budget, inbox) = (
            acceptor.clone(),
            siblings.clone(),
            budget.clone(),
            inbox.clone(),
        );
        connections.spawn(async move {
            // The link is idle until a backlog, and must then carry megabytes a second at once, perhaps across the world.
            widen(&socket).ok()?;

            let connection = tokio::select! {
                connection = acceptor.accept(socket) => connection.ok()?,
                () = place.evicted() => return None,
            };
            drop(place);

            let from = siblings
                .iter()
                .position(|sibling| sibling.key == connection.key)?;
            let Err(error) = hear(connection, from, &budget, &inbox).await;
            tracing::debug!(sibling = from, %error, "a sibling's connection ended");
            Some(())
        });
    }
}

async fn hear(
    Connection {
        key,
        mut reader,
        writer,
        ..
    }: Connection,
    from: SiblingId,
    budget: &Budget,
    inbox: &Sender<Message>,
) -> Result<Infallible, Error> {
    let read = async {
        loop {
            let length = reader.length().await?;
            let grant = budget.take(Identity::key(key), length).await;
            let message = decode(&reader.body(length).await?).map_err(|_| Error::Version)?;
            inbox
                .send(Message::Sibling(from, message, grant))
                .map_err(|_| Error::Closed)?;
        }
    };

    // Nothing is said this way but heartbeats.
    let silence = SendQueue::new(0);
    tokio::select! {
        ended = read => ended,
        ended = writer.drain(&silence) => ended,
    }
}

#[cfg(test)]
#[tokio::test]
async fn frames_that_an_open_link_dropped_are_made_up_for_once_it_has_drained() {
    use lantern_net::Frame;
    let key = SecretKey::from_seed(&[1; 32]);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let limits = LinkLimits {
        send_bytes: 1,
        ..LinkLimits::default()
    };
    let link = Link::spawn(Dialer::new(&address, key.address(), None), limits, |_| {});
    let (socket, _) = listener.accept().await.unwrap();
    let mut sibling = Acceptor::new(&key).accept(socket).await.unwrap();

    let mut losses = Losses::default();
    losses.set_link(link.outbox(), true);
    link.send(Frame::new(&"dropped"));
    link.send(Frame::new(&"sent"));
    assert!(!losses.take(link.outbox()), "the link has no room yet");

    sibling.reader.length().await.unwrap();
    assert!(losses.take(link.outbox()));
    assert!(!losses.take(link.outbox()));
}
