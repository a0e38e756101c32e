//! Replacing a checkpoint's lost blobs before a load. Any peer has those, and nobody else has the log's votes, so a damaged
//! blob must not cost the log.
//!
//! Peers may have moved on to a later checkpoint. That holds all that ours did, so the same log can be replayed on it, as
//! after any install. No peer is trusted: a quorum signs a checkpoint, and a blob is named by its hash.

use crate::Error;
use futures_util::{StreamExt as _, future::join_all, stream::FuturesUnordered};
use lantern_net::{Dialer, Frame, Reader, SendQueue};
use lantern_protocol::{
    Checkpoint, Digest, Manifest, Network, Verify as _, decode, encode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use lantern_store::Store;
use lantern_validator_rules::Snapshot;
use rand::seq::IndexedRandom as _;
use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    time::Duration,
};
use tokio::{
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
        let greetings = peers
            .iter()
            .map(|peer| timeout(GREETING, Source::greet(peer, network)));
        let greeted = join_all(greetings).await.into_iter().flatten().flatten();
        let (mut sources, shown): (Vec<_>, Vec<_>) = greeted.unzip();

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
    sources: &mut [Source],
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
    let mut missing = VecDeque::new();
    for name in chunks {
        if blobs.get(&name)?.is_none() {
            missing.push_back(name);
        }
    }
    fetched.extend(&missing);
    fetch_blobs(store, sources, missing).await
}

/// Returns whether all came. A blob stays in the queue until it has, so a source that stalls holds up nothing.
async fn fetch_blobs(
    store: &Store,
    sources: &mut [Source],
    missing: VecDeque<Digest>,
) -> Result<bool, Error> {
    let missing = RefCell::new(missing);
    let next = || {
        let mut missing = missing.borrow_mut();
        let name = missing.pop_front()?;
        missing.push_back(name);
        Some(name)
    };
    let draw_on = async |source: &mut Source| {
        while let Some(name) = next()
            && let Some(Reply::Blob(bytes)) = source.ask(Request::Blob(name)).await
            && Digest::of(&[&bytes]) == name
        {
            store.blobs().put(&name, &bytes)?;
            missing.borrow_mut().retain(|other| *other != name);
        }
        Ok::<_, Error>(())
    };

    let mut drawing: FuturesUnordered<_> = sources.iter_mut().map(draw_on).collect();
    while !missing.borrow().is_empty()
        && let Some(outcome) = drawing.next().await
    {
        outcome?;
    }
    Ok(missing.borrow().is_empty())
}

/// A connection to one peer.
struct Source {
    reader: Reader,
    outbox: SendQueue,
    asked: u64,
    /// Stops the writer when dropped.
    _writer: JoinSet<()>,
}

impl Source {
    /// Connects, and learns the peer's checkpoint.
    async fn greet(peer: &Dialer, network: &Network) -> Option<(Self, Option<Checkpoint>)> {
        let connection = peer.connect().await.ok()?;
        let (outbox, mut writer) = (SendQueue::new(1 << 16), JoinSet::new());
        let queue = outbox.clone();
        writer.spawn(async move { _ = connection.writer.drain(&queue).await });
        let mut source = Self {
            reader: connection.reader,
            outbox,
            asked: 0,
            _writer: writer,
        };
        let Reply::Checkpoint(shown) = source.ask(Request::Checkpoint).await? else {
            return None;
        };
        Some((source, shown.filter(|shown| shown.verify(network).is_ok())))
    }

    async fn ask(&mut self, request: Request) -> Option<Reply> {
        loop {
            self.asked += 1;
            let (id, request) = (self.asked, request.clone());
            self.outbox.send(Frame::new(&RequestFrame { id, request }));

            // An earlier question may have been given up, and be answered only now.
            let reply = loop {
                let answer: ReplyFrame = decode(&self.reader.next().await.ok()?).ok()?;
                if answer.id == id {
                    break answer.reply;
                }
            };
            match reply {
                Reply::Rejected(RequestError::Busy) => sleep(PAUSE).await,
                reply => return Some(reply),
            }
        }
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
            claim: StateClaim { state, time: 0 },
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
