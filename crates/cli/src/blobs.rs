//! Downloading a checkpoint's blobs as an outsider, from validators of which `f` may stall.
//!
//! Each validator is asked for one blob at a time, and more than `f` are asked at once, so stalling ones cannot take every
//! place. Blobs are handed on in order, so only a window of them is fetched ahead. When all of that window has been asked
//! for, the missing blobs are asked of other validators too. So nothing ever waits for a staller to time out.
//!
//! Once no more than `f` are left, all may be liars that send each blob at the last moment. They must then keep a pace.

use anyhow::{Result, bail};
use futures_util::{StreamExt as _, future::LocalBoxFuture, stream::FuturesUnordered};
use lantern_protocol::Digest;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// How many blobs are asked for at once, beyond the `f` that may never come.
const USEFUL_AT_ONCE: usize = 16;

/// How many blobs may be fetched ahead of the one that is needed next. Each is a little over a megabyte.
const WINDOW: usize = 128;

/// The pace is a blob in each second, or about 10 Mbit/s. They may fall behind it by a window.
const PER_BLOB: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "no validator sent the blob {0} in time; a newer checkpoint may have replaced this one, so try again"
)]
pub struct Missing(Digest);

/// A validator that may hold the blobs.
pub trait Source {
    /// What it sends for this name, unchecked.
    async fn blob(&mut self, name: Digest) -> Option<Vec<u8>>;
}

pub struct Download<'a, S> {
    faulty: usize,
    /// A source that fails to send a blob does not come back here, and so is not asked again.
    idle: VecDeque<S>,
    asking: FuturesUnordered<LocalBoxFuture<'a, Answer<S>>>,
}

struct Answer<S> {
    source: S,
    name: Digest,
    bytes: Option<Vec<u8>>,
}

struct Wanted {
    name: Digest,
    /// How many sources are being asked for it.
    askers: usize,
    bytes: Option<Vec<u8>>,
}

impl<'a, S: Source + 'a> Download<'a, S> {
    pub fn new(sources: Vec<S>, faulty: usize) -> Self {
        Self {
            faulty,
            idle: sources.into(),
            asking: FuturesUnordered::new(),
        }
    }

    /// Passes each blob to `take`, in the order of `names`, once it has been checked against its name.
    pub async fn fetch(
        &mut self,
        names: impl IntoIterator<Item = Digest>,
        mut take: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let mut wanted = names.into_iter().map(|name| Wanted {
            name,
            askers: 0,
            bytes: None,
        });
        let mut window: VecDeque<_> = wanted.by_ref().take(WINDOW).collect();

        let mut due = Instant::now();
        while let Some(first) = window.front_mut() {
            if let Some(bytes) = first.bytes.take() {
                due += PER_BLOB;
                take(bytes)?;
                window.pop_front();
                window.extend(wanted.next());
                continue;
            }

            let needed = first.name;
            if self.idle.len() + self.asking.len() > self.faulty {
                due = Instant::now();
            } else if due.elapsed() > PER_BLOB * WINDOW as u32 {
                bail!(Missing(needed));
            }
            self.ask(&mut window);
            let Some(answer) = self.asking.next().await else {
                bail!(Missing(needed));
            };
            self.on_answer(&mut window, answer);
        }
        Ok(())
    }

    /// Fills the free places, each with the earliest of the missing blobs that the fewest sources are being asked for.
    fn ask(&mut self, window: &mut VecDeque<Wanted>) {
        while self.asking.len() < self.faulty + USEFUL_AT_ONCE
            && let missing = window.iter_mut().filter(|wanted| wanted.bytes.is_none())
            && let Some(wanted) = missing.min_by_key(|wanted| wanted.askers)
            && let Some(mut source) = self.idle.pop_front()
        {
            wanted.askers += 1;
            let name = wanted.name;
            self.asking.push(Box::pin(async move {
                let bytes = source.blob(name).await;
                Answer {
                    source,
                    name,
                    bytes,
                }
            }));
        }
    }

    fn on_answer(&mut self, window: &mut VecDeque<Wanted>, answer: Answer<S>) {
        let name = answer.name;
        let bytes = answer.bytes.filter(|bytes| Digest::of(&[bytes]) == name);
        if bytes.is_some() {
            self.idle.push_back(answer.source);
        }

        let is_for_it = |wanted: &&mut Wanted| wanted.name == name && wanted.bytes.is_none();
        if let Some(wanted) = window.iter_mut().find(is_for_it) {
            wanted.askers = wanted.askers.saturating_sub(1);
            wanted.bytes = bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt as _;

    #[derive(Clone, Copy)]
    enum Fake {
        Honest,
        Silent,
        /// Sends each blob just before it would time out.
        Slow,
        Wrong,
    }

    fn blobs() -> impl Iterator<Item = Vec<u8>> {
        (0..3 * WINDOW as u32).map(|number| number.to_le_bytes().to_vec())
    }

    impl Source for Fake {
        async fn blob(&mut self, name: Digest) -> Option<Vec<u8>> {
            match self {
                Self::Honest => blobs().find(|blob| Digest::of(&[blob]) == name),
                Self::Silent => std::future::pending().await,
                Self::Slow => {
                    tokio::time::sleep(Duration::from_secs(19)).await;
                    Box::pin(Self::Honest.blob(name)).await
                }
                Self::Wrong => Some(Vec::new()),
            }
        }
    }

    async fn download(sources: Vec<Fake>) -> Result<Vec<Vec<u8>>> {
        let mut taken = Vec::new();
        let names = blobs().map(|blob| Digest::of(&[&blob]));
        let take = |blob| {
            taken.push(blob);
            Ok(())
        };
        Download::new(sources, 33).fetch(names, take).await?;
        Ok(taken)
    }

    #[test]
    fn a_third_that_never_answer_hold_up_nothing() {
        let sources = [[Fake::Silent; 33], [Fake::Wrong; 33], [Fake::Honest; 33]].concat();
        let mut download = std::pin::pin!(download(sources));

        // Nothing here has a clock, so a download that waited for a silent source would never end.
        let taken = (0..10_000).find_map(|_| download.as_mut().now_or_never());
        assert!(taken.unwrap().unwrap().into_iter().eq(blobs()));
    }

    /// I13. Either outcome would do.
    #[tokio::test(start_paused = true)]
    async fn a_liar_that_alone_holds_a_state_cannot_draw_its_download_out() {
        let sources = vec![Fake::Wrong, Fake::Wrong, Fake::Wrong, Fake::Slow];
        let ended = tokio::time::timeout(Duration::from_secs(3_600), download(sources)).await;
        assert!(ended.is_ok(), "it still waits after an hour");
    }

    /// It may be this machine's own link that is slow.
    #[tokio::test(start_paused = true)]
    async fn more_than_f_holders_may_take_their_time() {
        let names = blobs().map(|blob| Digest::of(&[&blob]));
        let mut download = Download::new(vec![Fake::Slow; 2], 1);
        download.fetch(names, |_| Ok(())).await.unwrap();
    }

    #[tokio::test]
    async fn a_blob_that_nobody_has_is_missing() {
        let error = download(vec![Fake::Wrong; 100]).await.unwrap_err();
        assert!(error.is::<Missing>());
    }
}
