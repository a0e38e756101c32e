//! Damage that has been found, and the alarm by which every task learns of it.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use tokio::sync::watch;

/// How long to wait before asking a database that has failed again.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The pause before a survey doubles with each that has not ended the damage, up to a quarter of an hour.
const MAX_DOUBLINGS: u8 = 10;

pub const SOME_ARE_LOST: &str = "some of what was stored is lost or altered";

/// Damage that has been found, and is not yet mended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Damage {
    pub why: String,
    /// Whether the ledger holds only sound rows again, so that all that is left is to fetch the others.
    pub is_surveyed: bool,
    surveys: u8,
}

impl Damage {
    pub const NOTE: &str = "damage";
    pub const OF_A_NOTE: &str = "a note is lost or altered";

    pub fn new(why: impl Into<String>) -> Self {
        Self {
            why: why.into(),
            is_surveyed: false,
            surveys: 0,
        }
    }
}

/// Where damage is reported. Clones share it.
#[derive(Clone, Default)]
pub struct Alarm(watch::Sender<Option<Damage>>);

impl Alarm {
    pub fn damage(&self) -> Option<Damage> {
        self.0.borrow().clone()
    }

    pub fn needs_survey(&self) -> bool {
        needs_survey(&self.0.borrow())
    }

    pub fn raise(&self, why: &str) {
        self.0.send_if_modified(|damage| {
            if needs_survey(damage) {
                return false;
            }
            tracing::error!("{why}; finding out what is left, in order to fetch the rest again");
            *damage = Some(Damage {
                surveys: damage.as_ref().map_or(0, |damage| damage.surveys),
                ..Damage::new(why)
            });
            true
        });
    }

    /// Takes up the damage that the database remembers, unless some is known already.
    pub fn recall(&self, saved: Option<Damage>) {
        self.0
            .send_modify(|damage| *damage = damage.take().or(saved));
    }

    pub fn surveyed(&self) {
        self.0.send_modify(|damage| {
            if let Some(damage) = damage {
                damage.is_surveyed = true;
                damage.surveys = damage.surveys.saturating_add(1);
            }
        });
    }

    /// Says that all which the last survey set aside has been fetched again.
    pub fn refilled(&self) {
        self.0.send_if_modified(|damage| {
            let mended = damage.take_if(|damage| damage.is_surveyed);
            mended
                .inspect(|_| tracing::info!("the damage is mended"))
                .is_some()
        });
    }

    /// Waits until a survey is needed.
    pub async fn raised(&self) {
        _ = self.0.subscribe().wait_for(needs_survey).await;
    }

    /// How long to wait before the next survey.
    pub fn pause(&self) -> Duration {
        let surveys = self.damage().map_or(0, |damage| damage.surveys);
        RETRY_AFTER * (1 << surveys.min(MAX_DOUBLINGS))
    }
}

fn needs_survey(damage: &Option<Damage>) -> bool {
    damage.as_ref().is_some_and(|damage| !damage.is_surveyed)
}
