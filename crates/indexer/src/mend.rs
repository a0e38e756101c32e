//! Finding damage, and mending it.
//!
//! Damage is found by an audit, by a search that meets it, or by the *scrub*, which checks the whole history again and
//! again. It is then remembered, in the database too, and no answer counts as complete until it is mended.
//!
//! A damaged row cannot be trusted to say which transfer it was. So a *survey* checks every row, and builds a new
//! ledger from those that are sound. The rest are set aside, and keys and spans are written again where they are wrong.
//! What is then missing is a hole like any other, and is fetched from a validator, an archive or a peer.

use crate::{
    blocking::blocking,
    census::Census,
    check::{Piece, SOME_ARE_HIDDEN},
    damage::{Damage, SOME_ARE_LOST},
    intake::Intake,
    ledger::Ledger,
    position::{Position, Window},
    search::ENTRIES_AT_ONCE,
    shared::{Lacking as _, Shared, View},
    store::{Aside, Scope, StoreError},
};
use lantern_protocol::encode;
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// The scrub rests this many times as long as it works, so it takes a tenth of a core at most.
const SCRUB_RESTS: u32 = 9;

/// Time that it spent waiting for a database that was down was not work, so no rest is longer than this.
const LONGEST_REST: Duration = Duration::from_secs(30);

/// How long the scrub waits before it starts again from the oldest row.
const BETWEEN_SCRUBS: Duration = Duration::from_secs(5);

const BETWEEN_LOOKS: Duration = Duration::from_secs(5);

/// What is sound in the database, up to a position. Making it changes nothing, so new transfers are stored meanwhile.
#[derive(Default)]
pub struct Survey {
    pub through: Position,
    pub ledger: Box<Ledger>,
    /// The rows that must be set aside.
    pub aside: Aside,
    /// The pieces whose keys and spans must be written again.
    pub to_index: Vec<Window>,
    /// Whether a follower may have passed a transfer that will not come again.
    pub misled_followers: bool,
}

impl Survey {
    pub async fn make(shared: &Shared, view: &View, through: Position) -> Result<Self, StoreError> {
        // Taking stock forgets that anything was lost, so the damage must be remembered first.
        let damage = Arc::<[u8]>::from(encode(&shared.alarm.damage()));
        shared
            .insist(|| view.store.set_note(Damage::NOTE, damage.clone()))
            .await?;
        shared.insist(|| view.store.take_stock()).await?;

        let (mut survey, mut census) = (Self::default(), Census::default());
        let salt = view.store.salt;
        while let Some(rest) = Window::new(survey.through + 1, through) {
            let piece = Piece::check(shared, view, rest).await?;
            (survey, census) = blocking(move || {
                census.add(salt, &piece);
                (survey.and(&piece), census)
            })
            .await;
        }

        let lacking = census.lacking(shared, view, &survey.aside).await?;
        survey.misled_followers |= !lacking.is_empty();
        survey.to_index.extend(lacking);
        survey.to_index.sort_by_key(|piece| piece.first);
        survey.to_index.dedup();
        Ok(survey)
    }

    fn and(mut self, piece: &Piece) -> Self {
        for &entry in &piece.broken {
            self.aside.add(Window::of_entry(entry));
        }

        let mut has_repeats = false;
        for row in &piece.rows {
            if !self.ledger.insert(row.transfer.slot()) {
                self.aside.add(Window::only(row.position));
                has_repeats = true;
            }
        }

        if has_repeats || piece.damage().is_some() {
            self.to_index.push(piece.window);
        }
        self.misled_followers |= has_repeats || piece.is_hidden;
        self.through = piece.window.last;
        self
    }
}

/// Looks for losses that show without reading any row. A round of the scrub can take months, and there may be no search.
pub async fn look_out(intake: &Intake) -> Result<Infallible, StoreError> {
    let shared = intake.shared();
    loop {
        let store = intake.view().await.store;
        if !shared.insist(|| store.is_intact(Scope::Nothing)).await? {
            shared.alarm.raise(SOME_ARE_LOST);
        }
        sleep(BETWEEN_LOOKS).await;
    }
}

/// Checks each month whose rows have been replaced by a copy, without rests, since searches wait for it.
pub async fn review(intake: &Intake) -> Result<Infallible, StoreError> {
    let shared = intake.shared();
    loop {
        let store = intake.view().await.store;
        let review = shared.insist(|| store.next_review()).await?;
        let view = intake.view().await;
        tracing::info!(
            month = review.month,
            "checking a month that has been moved or replaced"
        );

        // A move is several drops. A check that began before the last is of no use, and may be very slow.
        let damage = tokio::select! {
            damage = damage_in(shared, &view, review.window) => damage?,
            () = store.outdated(&review) => continue,
        };
        if let Some(why) = damage {
            shared.alarm.raise(why);
            // The doubt stays until the survey takes it over.
            return std::future::pending().await;
        }
        tracing::info!(month = review.month, "the month is sound");
        store.pass(review);
    }
}

/// What is wrong with a month. No commit spans two.
async fn damage_in(
    shared: &Shared,
    view: &View,
    month: Window,
) -> Result<Option<&'static str>, StoreError> {
    let (mut first, last) = (month.first, month.last.min(view.head.last));
    let (mut census, salt) = (Census::default(), view.store.salt);
    while let Some(rest) = Window::new(first, last) {
        let piece = Piece::check(shared, view, rest).await?;
        if let Some(why) = piece.damage() {
            return Ok(Some(why));
        }
        first = piece.window.last + 1;
        census = census.and(salt, piece).await;
    }
    let lacking = census.lacking(shared, view, &Aside::default()).await?;
    Ok((!lacking.is_empty()).then_some(SOME_ARE_HIDDEN))
}

/// Checks the whole history, slowly and for ever. `through` is how far this round has got.
pub async fn scrub(intake: &Arc<Intake>, through: &AtomicU64) -> Result<Infallible, StoreError> {
    let shared = intake.shared();
    loop {
        let view = intake.view().await;
        let began = Instant::now();
        if shared.insist(|| view.store.head(view.head.last)).await? != view.head {
            shared
                .alarm
                .raise("the database lacks commits that it once held");
        }
        rest_after(began).await;

        let (mut census, salt) = (Census::default(), view.store.salt);
        let (mut checked, mut census_due) = (through.load(Relaxed), Instant::now());
        while let Some(rest) = Window::new(checked + 1, view.head.last) {
            let began = Instant::now();
            let piece = Piece::check(shared, &view, rest).await?;
            if let Some(why) = piece.damage() {
                shared.alarm.raise(why);
            }
            if intake.missing() > 0 {
                salvage(intake, &view, &piece.set_aside).await?;
            }
            checked = piece.window.last;
            census = census.and(salt, piece).await;

            // A census reads the keys of whole months, however few its pieces. So it rests for longer than a piece may.
            let counting = Instant::now();
            if counting >= census_due || checked >= view.head.last {
                let (census, none) = (std::mem::take(&mut census), Aside::default());
                if !census.lacking(shared, &view, &none).await?.is_empty() {
                    shared.alarm.raise(SOME_ARE_HIDDEN);
                }
                census_due = Instant::now() + counting.elapsed() * SCRUB_RESTS;
                through.store(checked, Relaxed);
            }
            rest_after(began).await;
        }
        through.store(0, Relaxed);
        sleep(BETWEEN_SCRUBS).await;
    }
}

pub async fn rest_after(began: Instant) {
    sleep((began.elapsed() * SCRUB_RESTS).min(LONGEST_REST)).await;
}

/// Takes in again whichever of `entries` verify after all, as they do once a lost table has been put back.
async fn salvage(
    intake: &Arc<Intake>,
    view: &View,
    entries: &[Position],
) -> Result<(), StoreError> {
    for group in entries.chunks(ENTRIES_AT_ONCE) {
        let verified = intake.shared().insist(|| view.verified_entries(group));
        for (proof, rows) in verified.await?.into_iter().flatten() {
            for (_, entry) in proof.entries(&rows).into_iter().flatten() {
                intake.room().await;
                _ = intake.add(vec![entry]).await;
            }
        }
    }
    Ok(())
}
