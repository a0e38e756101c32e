//! Asking the operator's *screen* about each payout before it is signed, and each deposit before it is credited.
//!
//! **Only its yes lets anything through.** With no answer, that item waits, and is asked about again. Each answer counts as
//! it comes, and repeated questions take turns of their own. So one that hangs holds up no other.

use crate::{
    Error, Merchant, Payout,
    books::{Books, PAGE, Record, WAITING_DEPOSITS, WAITING_PAYOUTS},
    records::{Amount, Payment},
    treasury::{IDLE_READ, POLL},
    webhooks::Courier,
};
use lantern_protocol::{Address, Reference};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::Value;
use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{
    sync::mpsc::{Receiver, Sender, channel},
    task::JoinSet,
    time::{sleep, timeout},
};

/// The most first questions about one kind of item that the screen has at once, and the most repeated ones.
const MAX_IN_FLIGHT: usize = 128;

/// The longest answer that is read. A screen may put its report beside its word.
const MAX_ANSWER_BYTES: usize = 1 << 20;

#[derive(Serialize)]
pub struct Question {
    kind: &'static str,
    id: String,
    sender: Address,
    recipient: Address,
    amount: Amount,
    reference: Reference,
    customer: Option<String>,
}

#[derive(Deserialize)]
struct Answer {
    allow: bool,
    /// Without this, serde would also read a list.
    #[serde(flatten)]
    _others: HashMap<String, IgnoredAny>,
}

/// An item, and the screen's word on it, unless this instance has no screen.
type Verdict<R> = (R, Option<bool>);

/// What is put to the screen.
pub trait Screened: Record {
    /// Picks those that wait.
    const WAITING: &str;
    /// Two columns that put those in order.
    const ORDER: &str;

    fn place(&self) -> (u64, String);

    fn question(&self, account: Address) -> Question;

    /// Stores `all`, but for those whose ids it gives, which must be tried again.
    fn note(
        books: &Books,
        all: &[Verdict<Self>],
    ) -> impl Future<Output = Result<HashSet<String>, Error>> + Send;
}

impl Screened for Payout {
    const WAITING: &str = WAITING_PAYOUTS;
    const ORDER: &str = "created_at, id";

    fn place(&self) -> (u64, String) {
        (self.created_at, self.id.to_string())
    }

    fn question(&self, account: Address) -> Question {
        Question {
            kind: "payout",
            id: self.id.to_string(),
            sender: account,
            recipient: self.recipient,
            amount: Amount(self.amount),
            reference: self.reference,
            customer: self.customer.clone(),
        }
    }

    async fn note(books: &Books, all: &[Verdict<Self>]) -> Result<HashSet<String>, Error> {
        books.note_screened_payouts(all).await?;
        Ok(HashSet::new())
    }
}

impl Screened for Payment {
    const WAITING: &str = WAITING_DEPOSITS;
    const ORDER: &str = "number, id";

    fn place(&self) -> (u64, String) {
        (self.number, self.id.clone())
    }

    fn question(&self, account: Address) -> Question {
        Question {
            kind: "deposit",
            id: self.id.clone(),
            sender: self.sender,
            recipient: account,
            amount: Amount(self.amount),
            reference: self.reference,
            customer: self.depositor.clone(),
        }
    }

    async fn note(books: &Books, all: &[Verdict<Self>]) -> Result<HashSet<String>, Error> {
        books.note_screened_deposits(all).await
    }
}

/// How far the latest question about an item has got.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked,
    Unanswered,
    Stored,
}

/// The stage of each item that has been asked about lately, by its id.
#[derive(Clone, Default)]
struct Stages(Arc<Mutex<HashMap<String, Stage>>>);

impl Stages {
    fn lock(&self) -> MutexGuard<'_, HashMap<String, Stage>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

/// Screens each `R` that waits. Once the settings have no screen, it lets those go.
pub async fn run<R: Screened>(merchant: Arc<Merchant>) -> Result<(), Error> {
    let (stages, (answered, verdicts)) = (Stages::default(), channel::<Verdict<R>>(PAGE));
    let first = ask_all(&merchant, &stages, &answered, None);
    let again = ask_all(&merchant, &stages, &answered, Some(Stage::Unanswered));
    tokio::try_join!(first, again, store(&merchant.books, &stages, verdicts)).map(drop)
}

/// Goes round the items that wait, and asks about those that are at `stage`.
async fn ask_all<R: Screened>(
    merchant: &Merchant,
    stages: &Stages,
    answered: &Sender<Verdict<R>>,
    stage: Option<Stage>,
) -> Result<(), Error> {
    let (books, screen) = (&merchant.books, &merchant.screen);
    let rest = if screen.is_some() && stage.is_none() {
        POLL
    } else {
        IDLE_READ
    };
    let clause = format!(
        "WHERE {} AND ({order}) > ($1, $2) ORDER BY {order} LIMIT {PAGE}",
        R::WAITING,
        order = R::ORDER
    );
    let mut questions = JoinSet::new();
    loop {
        sleep(rest).await;
        let (mut after, mut waiting) = ((0, String::new()), HashSet::new());
        // Only before a round, whose rows would otherwise be stale.
        if stage.is_none() {
            stages.lock().retain(|_, it| *it != Stage::Stored);
        } else if !stages.lock().values().any(|it| Some(*it) == stage) {
            continue;
        }
        while *merchant.is_leader.borrow() {
            let values: [Value; 2] = [after.0.into(), after.1.into()];
            let page: Vec<R> = books.select(&clause, &values).await?;
            let next = page.get(PAGE - 1).map(R::place);
            for item in page {
                let question = item.question(merchant.config.account);
                waiting.insert(question.id.clone());
                if stages.lock().get(&question.id).copied() != stage {
                    continue;
                }
                stages.lock().insert(question.id.clone(), Stage::Asked);
                if questions.len() == MAX_IN_FLIGHT {
                    questions.join_next().await;
                }
                let (stages, answered) = (stages.clone(), answered.clone());
                questions.spawn(ask(screen.clone(), item, question, stages, answered));
            }
            let Some(next) = next else { break };
            after = next;
        }
        if stage.is_some() {
            (stages.lock()).retain(|id, it| Some(*it) != stage || waiting.contains(id));
        }
    }
}

async fn ask<R: Screened>(
    screen: Option<Courier>,
    item: R,
    question: Question,
    stages: Stages,
    answered: Sender<Verdict<R>>,
) {
    let Some(screen) = screen else {
        answered.send((item, None)).await.ok();
        return;
    };
    let body = serde_json::to_string(&question).expect("a question is plain JSON");
    match screen
        .ask::<Answer>(&question.id, body, MAX_ANSWER_BYTES)
        .await
    {
        Ok(answer) => _ = answered.send((item, Some(answer.allow))).await,
        Err(error) => {
            let mut stages = stages.lock();
            // Thousands can fail in a second.
            if !stages.values().any(|it| *it == Stage::Unanswered) {
                tracing::warn!("the screen gave no verdict on {}: {error}", question.id);
            }
            stages.insert(question.id, Stage::Unanswered);
        }
    }
}

/// Stores the verdicts, as many in one write as have come.
async fn store<R: Screened>(
    books: &Books,
    stages: &Stages,
    mut verdicts: Receiver<Verdict<R>>,
) -> Result<(), Error> {
    let mut batch = Vec::new();
    loop {
        let patience = if batch.is_empty() {
            Duration::MAX
        } else {
            IDLE_READ
        };
        if timeout(patience, verdicts.recv_many(&mut batch, PAGE)).await == Ok(0) {
            return Ok(());
        }
        let deferred = loop {
            match R::note(books, &batch).await {
                Err(Error::CatchingUp) => sleep(POLL).await,
                outcome => break outcome?,
            }
        };
        let stored = batch.extract_if(.., |(it, _)| !deferred.contains(&it.place().1));
        (stages.lock()).extend(stored.map(|(it, _)| (it.place().1, Stage::Stored)));
    }
}
