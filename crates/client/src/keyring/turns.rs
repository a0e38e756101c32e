//! One payment at a time for each account, in the order asked. An idle account takes no memory.

use super::lock;
use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};
use tokio::sync::OwnedMutexGuard;

/// An account's turn, and how many have it or wait for it.
type Queue = (Arc<tokio::sync::Mutex<()>>, usize);

#[derive(Default)]
pub struct Turns(Mutex<HashMap<u32, Queue>>);

/// A place in an account's queue.
pub struct Place<'a> {
    turns: &'a Turns,
    account: u32,
    turn: Option<OwnedMutexGuard<()>>,
}

impl Turns {
    /// Waits for the account's turn, which lasts until the place is dropped.
    pub async fn take(&self, account: u32) -> Place<'_> {
        let queue = {
            let mut all = lock(&self.0);
            let (queue, places) = all.entry(account).or_default();
            *places += 1;
            queue.clone()
        };
        let mut place = Place {
            turns: self,
            account,
            turn: None,
        };
        place.turn = Some(queue.lock_owned().await);
        place
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut all = lock(&self.turns.0);
        match all.get_mut(&self.account) {
            Some((_, places @ 2..)) => *places -= 1,
            _ => _ = all.remove(&self.account),
        }
    }
}
