//! Replacing a checkpoint's lost blobs before a load. Any peer has those, and nobody else has the log's votes, so a damaged
//! blob must not cost the log.
//!
//! Peers may have moved on to a later checkpoint. That holds all that ours did, so the same log can be replayed on it, as
//! after any install. No peer is trusted: a quorum signs a checkpoint, and a blob is named by its hash.

use crate::Error;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_net::{Connection, Dialer, Frame, SendQueue, fetch_rosters};
use lantern_protocol::{
    Checkpoint, Digest, Manifest, Network, ValidatorId, Verify as _, decode, encode,
    time::Instant,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use lantern_store::Store;
use lantern_validator_rules::{Asked, Need, Scheduler, Snapshot, Wants, choose_blob};
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use std::{collections::BTreeSet, time::Duration};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

/// How long a peer has to connect, and show its checkpoint.
const GREETING: Duration = Duration::from_secs(5);
/// After this long the checkpoint is chosen afresh, so that no peer can drip one that only it holds. Nothing is fetched twice.
const ATTEMPT: Duration = Duration::from_secs(30);
/// The wait before asking again.
const PAUSE: Duration = Duration::from_millis(500);

/// Returns once the store has every blob of its snapshot, which may by then be a later one than `ours`.
pub(crate) async fn refetch(
    store: &Store,
    network: &Network,
    peers: &[Dialer],
    ours: &Snapshot,
) -> Result<(), Error> {
    let mut fetched = BTreeSet::new();
    loop {
        // A later checkpoint may be a later committee's.
        fetch_rosters(peers, network.quorum() - 1).await;
        (peers.iter().filter_map(Dialer::rosters)).for_each(|it| network.follow(&it));

        let mut greetings: FuturesUnordered<_> = (peers.iter())
            .map(|peer| timeout(GREETING, greet(peer, network)))
            .collect();
        let (mut sources, mut shown) = (Sources::new(), Vec::new());
        while let Some(greeted) = greetings.next().await {
            if let Ok(Some((connection, checkpoint))) = greeted {
                sources.add(connection);
                shown.push(checkpoint);
            }
        }

        if let Some(chosen) = choose(&ours.checkpoint, &shown, network.faults()) {
            let attempt = fetch_state(
                store,
                &mut sources,
                chosen.claim.state.manifest,
                &mut fetched,
            );
            if timeout(ATTEMPT, attempt).await.unwrap_or(Ok(false))? {
                let snapshot = ours.moved_to(chosen.clone());
                return Ok(store.set_snapshot(&encode(&snapshot))?);
            }
        }
        sleep(PAUSE).await;
    }
}

/// The latest checkpoint that an honest peer holds, or failing that, anyone's. One that is no later stands for `ours`.
fn choose<'a>(
    ours: &'a Checkpoint,
    shown: &'a [Option<Checkpoint>],
    faults: usize,
) -> Option<&'a Checkpoint> {
    let transfers = |checkpoint: &Checkpoint| checkpoint.claim.state.transfers;
    let later = |shown: &'a Option<Checkpoint>| {
        (shown.as_ref()).filter(|shown| transfers(shown) > transfers(ours))
    };
    let choices: Vec<_> = (shown.iter())
        .map(|shown| later(shown).unwrap_or(ours))
        .collect();
    // A peer that is behind holds none of them. If it counted for ours, liars could keep us asking for what nobody has.
    let holders = |one: &Checkpoint| {
        let held = shown.iter().flatten();
        held.filter(|held| held.claim.state == one.claim.state)
            .count()
    };
    let backed = choices.iter().filter(|one| holders(one) > faults);
    let latest = backed.max_by_key(|one| transfers(one));
    latest.or(choices.choose(&mut rand::rng())).copied()
}

/// Returns whether the store now has the whole state. `fetched` names the chunks that earlier attempts asked for.
async fn fetch_state(
    store: &Store,
    sources: &mut Sources,
    manifest: Digest,
    fetched: &mut BTreeSet<Digest>,
) -> Result<bool, Error> {
    let blobs = store.blobs();
    if blobs.get(&manifest)?.is_none() {
        fetch_blobs(store, sources, [manifest].into()).await?;
    }
    let Some(Ok(chunks)) = blobs.get(&manifest)?.as_deref().map(decode::<Manifest>) else {
        return Ok(false);
    };

    // The disk has no room for a part of each checkpoint that has come and gone.
    let chunks = BTreeSet::from_iter(chunks);
    blobs.retain(|name| chunks.contains(name) || !fetched.contains(name))?;
    let mut missing = BTreeSet::new();
    for name in chunks {
        if blobs.get(&name)?.is_none() {
            missing.insert(name);
        }
    }
    fetched.extend(&missing);
    fetch_blobs(store, sources, missing).await
}

/// Returns whether all came, before every source had refused or hung up.
async fn fetch_blobs(
    store: &Store,
    sources: &mut Sources,
    missing: BTreeSet<Digest>,
) -> Result<bool, Error> {
    let mut scheduler = Scheduler::new(sources.outboxes.len());
    let began = std::time::Instant::now();
    let now = || Instant(began.elapsed().as_millis() as u64);
    sources.missing = missing;

    while !sources.missing.is_empty() && sources.outboxes.iter().any(Option::is_some) {
        scheduler.expire(now(), false, |_, _| false);
        scheduler.plan(now(), now(), Scheduler::places(false), sources);
        let Ok(Some((peer, answer))) = timeout(PAUSE / 10, sources.answers.recv()).await else {
            continue;
        };
        let outbox = &mut sources.outboxes[usize::from(peer)];
        let Some(ReplyFrame { id, reply }) = answer else {
            *outbox = None;
            continue;
        };
        let Some(fetch) = scheduler.on_answer(peer, id) else {
            continue;
        };

        let name = fetch.names()[0];
        match reply {
            Reply::Blob(bytes) if Digest::of(&[&bytes]) == name => {
                if sources.missing.remove(&name) {
                    store.blobs().put(&name, &bytes)?;
                }
                scheduler.on_delivered(peer, &fetch, 1, now());
            }
            Reply::Rejected(RequestError::Busy) => scheduler.on_delivered(peer, &fetch, 0, now()),
            _ => *outbox = None,
        }
    }
    Ok(sources.missing.is_empty())
}

/// Connects, and learns the peer's checkpoint.
async fn greet(peer: &Dialer, network: &Network) -> Option<(Connection, Option<Checkpoint>)> {
    let mut connection = peer.connect().await.ok()?;
    loop {
        let (id, request) = (0, Request::Checkpoint);
        connection
            .writer
            .write(&[Frame::new(&RequestFrame { id, request })])
            .await
            .ok()?;
        let answer: ReplyFrame = decode(&connection.reader.next().await.ok()?).ok()?;
        match answer.reply {
            Reply::Rejected(RequestError::Busy) => sleep(PAUSE).await,
            Reply::Checkpoint(shown) => {
                return Some((
                    connection,
                    shown.filter(|shown| shown.verify(network).is_ok()),
                ));
            }
            _ => return None,
        }
    }
}

/// The peers that have been greeted, by their places in that list, and the blobs that are wanted of them.
struct Sources {
    /// There is none for a peer that has refused or hung up.
    outboxes: Vec<Option<SendQueue>>,
    /// Each peer's last is `None`.
    answers: mpsc::Receiver<(ValidatorId, Option<ReplyFrame>)>,
    sender: mpsc::Sender<(ValidatorId, Option<ReplyFrame>)>,
    last_id: u64,
    missing: BTreeSet<Digest>,
    /// Hangs up when dropped.
    tasks: JoinSet<()>,
}

impl Sources {
    fn new() -> Self {
        let (sender, answers) = mpsc::channel(1);
        Self {
            outboxes: Vec::new(),
            answers,
            sender,
            last_id: 0,
            missing: BTreeSet::new(),
            tasks: JoinSet::new(),
        }
    }

    /// Its heartbeats begin at once. Without them the peer would hang up while a slower one is awaited.
    fn add(
        &mut self,
        Connection {
            mut reader, writer, ..
        }: Connection,
    ) {
        let peer = self.outboxes.len() as ValidatorId;
        let (outbox, sender) = (SendQueue::new(1 << 16), self.sender.clone());
        self.outboxes.push(Some(outbox.clone()));
        (self.tasks).spawn(async move { _ = writer.drain(&outbox).await });
        self.tasks.spawn(async move {
            while let Ok(Ok(answer)) = reader.next().await.map(|bytes| decode(&bytes)) {
                _ = sender.send((peer, Some(answer))).await;
            }
            _ = sender.send((peer, None)).await;
        });
    }
}

impl Wants for Sources {
    fn need(&self, peer: ValidatorId) -> Option<Need> {
        self.outboxes[usize::from(peer)]
            .as_ref()
            .map(|_| Need::Much)
    }

    fn shuffle(&self, mut peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        peers.shuffle(&mut rand::rng());
        peers
    }

    /// Nothing else is going on, so no peer is left idle.
    fn ask(&mut self, peer: ValidatorId, _: usize, claimed: &BTreeSet<Digest>) -> Option<Asked> {
        self.last_id += 1;
        let name = choose_blob(self.missing.iter(), claimed, Some(self.last_id as usize))?;
        let (id, request) = (self.last_id, Request::Blob(name));
        (self.outboxes[usize::from(peer)].as_ref()?)
            .send(Frame::new(&RequestFrame { id, request }));
        Some(Asked::one(id, name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::{State, StateClaim};

    fn checkpoint(transfers: u64) -> Checkpoint {
        let state = State {
            manifest: Digest::of(&[&transfers.to_le_bytes()]),
            accounts: 1,
            transfers,
        };
        Checkpoint {
            claim: StateClaim {
                state,
                time: 0,
                lineup: Default::default(),
            },
            signatures: Vec::new(),
        }
    }

    /// All that is ever chosen in place of checkpoint 5, beside one liar.
    fn choices(shown: [Option<u64>; 3]) -> Vec<u64> {
        let (ours, shown) = (checkpoint(5), shown.map(|shown| shown.map(checkpoint)));
        let chosen = (0..200).map(|_| choose(&ours, &shown, 1).unwrap().claim.state.transfers);
        Vec::from_iter(BTreeSet::from_iter(chosen))
    }

    #[test]
    fn what_an_honest_peer_must_hold_goes_before_a_liars_later_checkpoint() {
        assert_eq!(choices([Some(5), Some(5), Some(9)]), [5]);
        assert_eq!(choices([Some(7), Some(7), Some(9)]), [7]);
    }

    #[test]
    fn a_liar_and_a_laggard_do_not_hide_the_only_checkpoint_that_can_be_had() {
        for liars in [None, Some(3), Some(5)] {
            assert_eq!(choices([Some(7), Some(3), liars]), [5, 7]);
        }
    }
}
