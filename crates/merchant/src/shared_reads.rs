//! Reading recipients together, whichever requests they came in.
//!
//! A few reads are under way at a time, and whoever comes meanwhile shares the next. So a lone request waits for nothing,
//! and every account's read begins after it was asked for.

use lantern_client::Client;
use lantern_protocol::{Address, Counters};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex, Semaphore, oneshot},
    time::timeout,
};

const READS_AT_ONCE: usize = 4;

type Answers = Arc<HashMap<Address, Counters>>;
type Request = (Vec<Address>, oneshot::Sender<Answers>);

pub(crate) struct SharedReads {
    waiting: Mutex<Vec<Request>>,
    turns: Semaphore,
}

impl Default for SharedReads {
    fn default() -> Self {
        Self {
            waiting: Mutex::default(),
            turns: Semaphore::new(READS_AT_ONCE),
        }
    }
}

impl SharedReads {
    /// What a quorum says of `accounts`, among others. It is empty if there was no answer in `time`.
    pub async fn read(
        self: &Arc<Self>,
        client: &Client,
        accounts: Vec<Address>,
        time: Duration,
    ) -> Answers {
        if accounts.is_empty() {
            return Answers::default();
        }
        let (sender, answers) = oneshot::channel();
        let mut waiting = self.waiting.lock().await;
        if waiting.is_empty() {
            tokio::spawn(self.clone().serve(client.clone().with_timeout(time)));
        }
        waiting.push((accounts, sender));
        drop(waiting);
        let answers = timeout(time, answers).await;
        answers.ok().and_then(Result::ok).unwrap_or_default()
    }

    async fn serve(self: Arc<Self>, client: Client) {
        let _turn = self.turns.acquire().await;
        let requests = std::mem::take(&mut *self.waiting.lock().await);
        let mut accounts = Vec::from_iter(requests.iter().flat_map(|it| &it.0).copied());
        accounts.sort_unstable();
        accounts.dedup();
        if let Ok(balances) = client.read_many(&accounts).await {
            let counters = balances.iter().map(|it| it.counters);
            let answers = Answers::new(accounts.into_iter().zip(counters).collect());
            for (_, sender) in requests {
                _ = sender.send(answers.clone());
            }
        }
    }
}
