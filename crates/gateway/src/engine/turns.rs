//! A lock that clients take in turn.
//!
//! Only one of each client's requests waits for it. The rest wait behind that one, so a flood delays only its sender.

use lantern_gateway_rules::Client;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::{Mutex as Lock, OwnedMutexGuard};

#[derive(Default)]
pub struct Turns {
    lock: Arc<Lock<()>>,
    /// The line of each client that has a request here.
    lines: Mutex<HashMap<Client, Arc<Lock<()>>>>,
}

/// A request in its client's line. The last to leave takes the line with it.
struct InLine<'a> {
    turns: &'a Turns,
    client: Client,
    line: Option<Arc<Lock<()>>>,
}

impl Turns {
    pub async fn take(&self, client: Client) -> OwnedMutexGuard<()> {
        let mut waiting = InLine {
            turns: self,
            client,
            line: None,
        };
        let line = self.lines.lock().entry(client).or_default().clone();
        let _first = waiting.line.insert(line).lock().await;
        self.lock.clone().lock_owned().await
    }

    /// Takes a turn that costs `length`. Whatever of that is over `longest` is first paid in idle turns, between which
    /// others have theirs. Also gives what is left to pay.
    pub async fn take_paced(
        &self,
        client: Client,
        mut length: Duration,
        longest: Duration,
    ) -> (OwnedMutexGuard<()>, Duration) {
        while length > longest {
            let _idle = self.take(client).await;
            tokio::time::sleep(longest).await;
            length -= longest;
        }
        (self.take(client).await, length)
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        let mut lines = self.turns.lines.lock();
        self.line = None;
        if Arc::strong_count(&lines[&self.client]) == 1 {
            lines.remove(&self.client);
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_flood_from_one_client_puts_off_another_by_one_turn() {
    let (turns, served) = (Turns::default(), Mutex::new(Vec::new()));
    let serve = async |client| {
        let _turn = turns.take(client).await;
        tokio::task::yield_now().await;
        served.lock().push(client);
    };
    futures_util::future::join_all([1, 1, 1, 1, 1, 2].map(serve)).await;
    assert_eq!(*served.lock(), [1, 1, 2, 1, 1, 1]);
    assert!(turns.lines.lock().is_empty());
}

/// Bug Z667.
#[cfg(test)]
#[tokio::test]
async fn a_long_request_lets_a_short_one_pass() {
    let (turns, served) = (Turns::default(), Mutex::new(Vec::new()));
    let unit = Duration::from_millis(1);
    let serve = async |(client, units): (Client, u32)| {
        let (_turn, left) = turns.take_paced(client, units * unit, unit).await;
        served.lock().push((client, left));
    };
    futures_util::future::join_all([(1, 20), (2, 1)].map(serve)).await;
    assert_eq!(*served.lock(), [(2, unit), (1, unit)]);
}
