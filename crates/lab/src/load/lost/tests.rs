//! U58. Validator 0 has locked the transfer, and validator 1 is the other honest one.

use super::*;
use State::*;
use std::future::pending;
use tokio::time::{sleep_until, timeout};

#[derive(Clone, Copy, PartialEq)]
enum State {
    Down,
    Silent,
    Recovering,
    Holding,
    Lacking,
}

/// What a validator does from each second on.
type Life = &'static [(u64, State)];

const WIPED: Life = &[(0, Holding), (1, Down), (5, Recovering), (15, Lacking)];
const UNAWARE: Life = &[(0, Lacking)];

struct Script {
    began: Instant,
    lives: [Life; 2],
    /// The losses that the load is told of, each with its second.
    told: &'static [(u64, ValidatorId)],
}

impl Script {
    fn so_far<T: Copy>(&self, events: &[(u64, T)]) -> Vec<T> {
        let now = self.began.elapsed().as_secs();
        Vec::from_iter(events.iter().filter(|it| it.0 <= now).map(|it| it.1))
    }

    fn answer(&self, id: ValidatorId) -> Option<State> {
        let state = self.so_far(self.lives[usize::from(id)]).pop();
        state.filter(|state| ![Down, Silent].contains(state))
    }
}

impl Inquiry for Script {
    fn connection(&self, id: ValidatorId) -> Option<u64> {
        let states = self.so_far(self.lives[usize::from(id)]);
        let stops = states.iter().filter(|&&state| state == Down).count();
        (states.last() != Some(&Down)).then_some(stops as u64)
    }

    async fn phase(&self, id: ValidatorId) -> Option<Phase> {
        self.answer(id).map(|state| match state {
            Recovering => Phase::Recovering,
            _ => Phase::Voting,
        })
    }

    async fn holds(&self, id: ValidatorId) -> Option<bool> {
        self.answer(id).map(|state| state == Holding)
    }

    fn losses(&self) -> usize {
        self.so_far(self.told).len()
    }

    async fn told_of_losses(&self, ids: &[ValidatorId], losses: usize) {
        for &id in ids {
            match self.told[losses..].iter().find(|it| it.1 == id) {
                Some(&(at, _)) => sleep_until(self.began + Duration::from_secs(at)).await,
                None => pending().await,
            }
        }
    }
}

/// The second in which the transfer is given up for lost, if it ever is.
async fn lost_at(lives: [Life; 2], told: &'static [(u64, ValidatorId)]) -> Option<u64> {
    let began = Instant::now();
    let script = Script { began, lives, told };
    let lost = until_lost(&script, &[0, 1], &[0], 0, Duration::from_secs(4));
    timeout(Duration::from_secs(600), lost).await.ok()?;
    Some(began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_transfer_is_lost_with_its_only_holder_however_slowly_that_starts() {
    assert_eq!(lost_at([WIPED, UNAWARE], &[]).await, Some(5));
    let slow = &[(0, Holding), (1, Down), (2, Silent), (30, Recovering)];
    assert_eq!(lost_at([slow, UNAWARE], &[]).await, Some(30));
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_is_down_is_waited_for() {
    let (lacks, holds) = (&[(0, Down), (60, Lacking)], &[(0, Down), (60, Holding)]);
    assert_eq!(lost_at([WIPED, lacks], &[]).await, Some(60));
    assert_eq!(lost_at([WIPED, holds], &[]).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_long_ran_in_silence_is_not_excused() {
    let lives: [Life; 2] = [
        &[(0, Silent), (30, Down), (35, Recovering)],
        &[(0, Down), (5, Silent), (30, Down), (35, Recovering)],
    ];
    for life in lives {
        assert_eq!(lost_at([life, UNAWARE], &[]).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_known_loss_excuses_nothing_while_another_validator_has_the_transfer() {
    let loses_it_too = &[(0, Holding), (60, Down), (65, Lacking)];
    let keeps_it = &[(0, Holding)];
    assert_eq!(lost_at([WIPED, keeps_it], &[(1, 0)]).await, None);
    let both = &[(1, 0), (60, 1)];
    assert_eq!(lost_at([WIPED, loses_it_too], both).await, Some(65));
}
