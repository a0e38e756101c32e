//! Transfers whose senders crashed. A stranger shows some to the real validator, and played collectors finish them all.

use super::{REAL, Stage};
use crate::{line::lock, measure::unix_ms};
use lantern_net::{Frame, Link, LinkLimits};
use lantern_protocol::{
    Certificate, SignedBatch, SignedTransfer, ValidatorId,
    wire::{Request, RequestFrame},
};
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, task::JoinSet, time::sleep};

/// The share of validators that a crashing sender reaches.
const REACHED: f64 = 0.4;
/// Real collectors issue two batches in each fifth of a second.
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);
/// About how long a real lock stays open before it is handed over.
const OVERDUE_AFTER: Duration = Duration::from_millis(700);

/// A transfer, and whom to tell once it is certified.
pub type Abandoned = (SignedTransfer, oneshot::Sender<()>);

/// Finishes all that is ever abandoned on `stage`. `tell` sends the real validator a request from a peer.
pub async fn finish(
    stage: Arc<Stage>,
    tell: impl Fn(ValidatorId, Request) + Clone + Send + 'static,
) {
    let mut stranger = None;
    let mut collectors = JoinSet::new();
    loop {
        sleep(BETWEEN_BATCHES).await;
        while collectors.try_join_next().is_some() {}
        let mut abandoned = std::mem::take(&mut *lock(&stage.abandoned));
        while !abandoned.is_empty() {
            const MOST: usize = 1024;
            let some = abandoned.split_off(abandoned.len().saturating_sub(MOST));
            let shown = (some.iter().map(|(signed, _)| *signed))
                .filter(|_| rand::random_bool(REACHED))
                .collect();
            if let Ok(shown) = SignedBatch::new(unix_ms(), shown) {
                let dialer = stage.folder.dialer(REAL, None);
                let request = Request::Vote(shown);
                stranger
                    .get_or_insert_with(|| Link::spawn(dialer, LinkLimits::default(), drop))
                    .send(Frame::new(&RequestFrame { id: 0, request }));
            }
            collectors.spawn(collect(stage.clone(), some, tell.clone()));
        }
    }
}

async fn collect(
    stage: Arc<Stage>,
    abandoned: Vec<Abandoned>,
    tell: impl Fn(ValidatorId, Request),
) {
    sleep(OVERDUE_AFTER).await;
    let (transfers, waiting): (Vec<_>, Vec<_>) = abandoned.into_iter().unzip();
    let signed = SignedBatch::new(unix_ms(), transfers).expect("each has a sender of its own");
    let batch = signed.batch.clone();
    let collector = rand::random_range(REAL + 1..stage.spec.validators);
    tell(collector, Request::Vote(signed));

    sleep(Duration::from_millis(stage.manner.round_trip_ms)).await;
    let header = batch.header();
    let votes = stage.votes(&header);
    let certificate = Certificate { header, votes };
    stage.list(&batch, &certificate, batch.transfers().to_vec());
    tell(collector, Request::Certify(certificate));
    waiting.into_iter().for_each(|one| _ = one.send(()));
}
