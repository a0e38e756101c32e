//! Telling peers that a key has left its anchor, while its validator is stopped.
//!
//! Peers report to no process that lacks the anchor which they know of. The store holds the operator's word too, but it may be
//! lost or set aside before the next start, as when the validator goes back a release.

use crate::files::Files;
use futures_util::future::join_all;
use lantern_net::{Dialer, Frame};
use lantern_protocol::{
    Millis, Signed, Verify as _, decode,
    time::WallTime,
    wire::{ASK_TENURES, Reply, ReplyFrame, Request, RequestError, RequestFrame, Tenure},
};
use lantern_validator_rules::Identity;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a peer has to connect, and to answer once its log is durable.
const PATIENCE: Duration = Duration::from_secs(10);
/// The wait before a busy peer is asked again.
const PAUSE: Duration = Duration::from_millis(200);

/// The tenures that peers hold in our name.
pub(crate) struct Holdings {
    /// All of them, for each peer that has answered.
    pub answers: Vec<Vec<Tenure>>,
    /// The greatest at each peer that has answered.
    greatest: Vec<Tenure>,
    /// The greatest of all that has no anchor.
    pub unanchored: Option<Tenure>,
}

impl Holdings {
    /// Changes nothing.
    pub async fn ask(files: &Files, peers: &[Dialer]) -> Self {
        Self::after(files, peers, &Request::Blob(ASK_TENURES)).await
    }

    /// Tells every peer that the key has left its anchor.
    pub async fn tell(files: &Files, peers: &[Dialer], farewell: Tenure) -> Self {
        let Identity {
            network, me, key, ..
        } = &files.identity;
        Self::after(
            files,
            peers,
            &Request::Tenure(Signed::new(network, *me, key, farewell)),
        )
        .await
    }

    /// Whether the key is enrolled, and would stay so if it had left at that time.
    pub fn outlast(&self, left_at: WallTime) -> bool {
        (self.greatest.iter().max())
            .is_some_and(|it| it.is_anchored && it.farewell(left_at.0).is_none())
    }

    /// The first time after them all. No enrolment that outranks their farewell is from before it, whatever the clocks say.
    pub fn end(&self) -> WallTime {
        let greatest = self.greatest.iter().max().map_or(0, |held| held.attested);
        WallTime(greatest.saturating_add(1))
    }

    /// Whether the latest that any peer knows is that the key has left an anchor.
    pub fn show_leaving(&self) -> bool {
        (self.greatest.iter().max()).is_some_and(|it| !it.is_anchored && it.attested > 0)
    }

    /// Whether the latest that any peer knows is that the key has an anchor.
    pub fn show_enrolment(&self) -> bool {
        (self.greatest.iter().max()).is_some_and(|it| it.is_anchored)
    }

    /// Whether the key has been enrolled again, since it left the anchor in which it was `enrolled_after` that leaving.
    pub fn show_move_since(&self, enrolled_after: Option<Millis>) -> bool {
        self.show_enrolment()
            && self
                .unanchored
                .is_some_and(|it| it.ends_enrolment(enrolled_after))
    }

    pub fn answered(&self) -> usize {
        self.greatest.len()
    }

    /// How many would report to a process with no anchor.
    pub fn freed(&self) -> usize {
        self.greatest
            .iter()
            .filter(|held| !held.is_anchored)
            .count()
    }

    async fn after(files: &Files, peers: &[Dialer], request: &Request) -> Self {
        let ask = |peer| timeout(PATIENCE, held_by(files, peer, request));
        let answers = join_all(peers.iter().map(ask));
        let answers = Vec::from_iter(answers.await.into_iter().flatten().flatten());
        let greatest = |held: &Vec<Tenure>| held.iter().copied().max().unwrap_or_default();
        let unanchored = answers.iter().flatten().filter(|it| !it.is_anchored);
        Self {
            greatest: answers.iter().map(greatest).collect(),
            unanchored: unanchored.copied().max(),
            answers,
        }
    }
}

async fn held_by(files: &Files, peer: &Dialer, request: &Request) -> Option<Vec<Tenure>> {
    let Identity { network, me, .. } = &files.identity;
    let mut connection = peer.connect().await.ok()?;
    loop {
        let (id, request) = (0, request.clone());
        let frame = Frame::new(&RequestFrame { id, request });
        connection.writer.write(&[frame]).await.ok()?;
        let answer: ReplyFrame = decode(&connection.reader.next().await.ok()?).ok()?;
        match answer.reply {
            Reply::Rejected(RequestError::Busy) => sleep(PAUSE).await,
            // It runs a build from before anchors.
            Reply::Rejected(RequestError::NotKept) => return Some(Vec::new()),
            Reply::Tenures(tenures) => {
                let ours = (tenures.held.iter())
                    .filter(|it| it.signer == *me && it.verify(network).is_ok());
                return Some(ours.map(|it| it.statement).collect());
            }
            _ => return None,
        }
    }
}
