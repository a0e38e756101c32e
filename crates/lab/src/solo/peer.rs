//! The played peers. Each has its own key, its own port and its own connection in each direction, so the
//! real validator pays for them what it would for real ones.
//!
//! They answer its polls, fetches, surveys and requests for the time, and they poll its feed. They hold no locks.

use super::{REAL, Stage, finishing::finish};
use crate::{
    line::lock,
    testnet::{Node, played_status},
};
use anyhow::{Context, Result};
use lantern_net::{Acceptor, Connection, Frame, Link, LinkEvent, LinkLimits, SendQueue};
use lantern_protocol::{
    Position, ValidatorId, decode,
    wire::{
        LifeStage, MAX_FRAME, Page, Pushed, Reply, ReplyFrame, Request, RequestError, RequestFrame,
        Survey,
    },
};
use lantern_validator_rules::{poll_interval, push_interval};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval_at, sleep},
};

/// One peer speaks for all in taking up what the real validator tells everyone.
const FIRST: ValidatorId = REAL + 1;

/// The peers, who play until this is dropped.
pub struct Peers(JoinSet<()>);

struct Peer {
    stage: Arc<Stage>,
    id: ValidatorId,
    link: Link,
    /// How far it has read the real validator's feed.
    cursor: Arc<Mutex<Position>>,
}

type Everyone = Arc<[Peer]>;

impl Peers {
    /// Starts every peer.
    pub async fn start(stage: &Arc<Stage>) -> Result<Self> {
        let everyone: Everyone = (FIRST..stage.spec.validators)
            .map(|id| Peer::dial(stage, id))
            .collect();
        let mut peers = Self(JoinSet::new());
        for (index, peer) in everyone.iter().enumerate() {
            let node = Node::Validator(peer.id);
            let listener = TcpListener::bind((stage.spec.host(node), stage.spec.port(node))).await;
            peers.0.spawn(listen(
                everyone.clone(),
                index,
                listener.with_context(|| format!("playing {node}"))?,
            ));
            peers.0.spawn(follow(everyone.clone(), index));
        }
        let collectors = everyone.clone();
        let tell =
            move |id: ValidatorId, request| collectors[usize::from(id - FIRST)].tell(request);
        peers.0.spawn(finish(stage.clone(), tell));
        peers.0.spawn(propose(everyone));
        Ok(peers)
    }

    /// Stops them.
    pub async fn stop(mut self) {
        self.0.shutdown().await;
    }
}

async fn listen(everyone: Everyone, index: usize, listener: TcpListener) {
    let peer = &everyone[index];
    let acceptor = Acceptor::new(peer.stage.key(peer.id));
    // Only the real validator calls, and it has one connection at a time.
    while let Ok((socket, _)) = listener.accept().await {
        _ = peer.serve(&everyone, &acceptor, socket).await;
    }
}

async fn follow(everyone: Everyone, index: usize) {
    let peer = &everyone[index];
    let poll = Duration::from_millis(poll_interval(everyone.len() + 1));
    let mut polls = interval_at(
        Instant::now() + poll * index as u32 / everyone.len() as u32,
        poll,
    );
    polls.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        polls.tick().await;
        let from = *lock(&peer.cursor);
        let checkpoint = lock(&peer.stage.cuts).checkpoint;
        peer.tell(Request::Follow { from, checkpoint });
    }
}

async fn propose(everyone: Everyone) {
    loop {
        sleep(Duration::from_millis(50)).await;
        if let Some(cut) = everyone[0].stage.propose() {
            everyone[usize::from(cut.signer - FIRST)].tell(Request::Propose(cut));
        }
    }
}

impl Peer {
    fn dial(stage: &Arc<Stage>, id: ValidatorId) -> Self {
        let cursor = Arc::<Mutex<Position>>::default();
        let reader = stage.clone();
        let read = cursor.clone();
        let dialer = stage.folder.dialer(REAL, Some(stage.key(id)));
        let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
            if let LinkEvent::Received(received) = event
                && let Ok(ReplyFrame { reply, .. }) = decode(&received.bytes)
                && let Some(page) = page_in(&reply)
            {
                *lock(&read) = page.until;
                if id == FIRST
                    && !page
                        .entries
                        .iter()
                        .all(|(_, listing)| lock(&reader.feed).knows(&listing.id()))
                {
                    reader.violate(
                        "the validator's feed lists an entry that nobody certified".into(),
                    );
                }
            }
        });

        Self {
            stage: stage.clone(),
            id,
            link,
            cursor,
        }
    }

    fn tell(&self, request: Request) {
        self.link.send(Frame::new(&RequestFrame { id: 0, request }));
    }

    async fn serve(&self, everyone: &[Self], acceptor: &Acceptor, socket: TcpStream) -> Result<()> {
        let Connection {
            mut reader, writer, ..
        } = acceptor.accept(socket).await?;
        let outbox = SendQueue::new(2 * MAX_FRAME);
        let listed = Mutex::new(None);
        let answer = async {
            loop {
                let RequestFrame { id, request } = decode(&reader.next().await?)?;
                let checkpoint = match request {
                    Request::Follow { checkpoint, .. } => checkpoint,
                    _ => 0,
                };
                if let Some(reply) = self.answer(everyone, request) {
                    if let Some(page) = page_in(&reply) {
                        *lock(&listed) = Some((page.until, checkpoint));
                    }
                    outbox.send(Frame::new(&ReplyFrame { id, reply }));
                }
            }
        };
        tokio::select! {
            Err(error) = writer.drain(&outbox) => Err(error.into()),
            ended = answer => ended,
            () = self.push(&outbox, &listed), if self.stage.manner.reads > 0 => Ok(()),
        }
    }

    /// Pushes the feed from where it was last `listed`, as a real peer does while it answers reads.
    async fn push(&self, outbox: &SendQueue, listed: &Mutex<Option<(Position, u64)>>) {
        let interval = Duration::from_millis(push_interval(self.stage.network().size()).0);
        sleep(interval.mul_f64(rand::random())).await;
        loop {
            sleep(interval).await;
            if let Some((from, checkpoint)) = &mut *lock(listed) {
                let page = self.page(*from);
                let pushed = Pushed {
                    from: std::mem::replace(from, page.until),
                    checkpoint: *checkpoint,
                    page,
                    barriers: Vec::new(),
                };
                let reply = Reply::Pushed(Box::new(pushed));
                outbox.send(Frame::new(&ReplyFrame { id: 0, reply }));
            }
        }
    }

    fn page(&self, from: Position) -> Page {
        let (entries, until) = lock(&self.stage.feed).page(from);
        Page {
            entries,
            until,
            needs: 0,
            checkpoint: None,
            end: Some(self.stage.sign(self.id, until)),
        }
    }

    fn answer(&self, everyone: &[Self], request: Request) -> Option<Reply> {
        let stage = &self.stage;
        match request {
            Request::Follow { from, .. } => return Some(Reply::Page(Box::new(self.page(from)))),
            Request::Fetch(ids) => return Some(Reply::Entries(lock(&stage.feed).fetch(&ids))),
            Request::Lodge(_) => {
                return Some(Reply::Survey(Box::new(Survey {
                    stage: LifeStage::Voting,
                    claim: None,
                    position: lock(&stage.feed).end(),
                    is_lodged: true,
                    your_claim: None,
                    your_end: None,
                })));
            }
            Request::Status => return Some(Reply::Status(played_status())),
            Request::Blob(_) => return Some(Reply::Rejected(RequestError::NotKept)),
            Request::Propose(cut) if self.id == FIRST => stage.on_cut(&cut.statement),
            Request::Endorse(claim) if self.id == FIRST && stage.endorses(&claim.statement) => {
                everyone.iter().for_each(|peer| {
                    peer.tell(Request::Endorse(stage.sign(peer.id, claim.statement)))
                });
            }
            _ => {}
        }
        None
    }
}

fn page_in(reply: &Reply) -> Option<&Page> {
    match reply {
        Reply::Page(page) => Some(page),
        Reply::Pushed(pushed) => Some(&pushed.page),
        _ => None,
    }
}
