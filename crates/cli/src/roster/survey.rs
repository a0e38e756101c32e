//! Asking every validator for its rosters. Those prove themselves, and the rest is each one's own word.

use crate::outsider::Outsider;
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_client::Client;
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Network, Rank, Roster, Rosters, ValidatorId,
    wire::{Reply, Request, RosterPage},
};
use std::{cell::RefCell, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// How long validators have to answer, and how long the rest have once a quorum has.
const TIMEOUT: Duration = Duration::from_secs(30);
const GRACE: Duration = Duration::from_secs(2);

/// What one validator said.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Silent,
    Page(RosterPage),
}

pub struct Survey {
    /// The longest chain that any validator proved.
    pub rosters: Rosters,
    /// By validator.
    pub answers: Vec<Answer>,
}

impl Survey {
    /// Asks at the addresses of `folder`, and at those of its rosters. Its network follows what is proved.
    pub async fn take(folder: &NetworkFolder) -> Result<Self> {
        let rosters = RefCell::new(Rosters::new(&folder.network));
        let mut answers = vec![Answer::Silent; folder.network.size()];
        loop {
            let known = folder.network.rosters();
            ask_the_silent(folder, &rosters, &mut answers).await;
            // Gateways can say where validators have gone.
            if answers.iter().all(|answer| *answer == Answer::Silent)
                && let Ok(client) = Client::new(folder.network.clone(), &folder.peers.gateways)
            {
                client.fetch_rosters().await;
            }
            // Some may have moved since, or been replaced by keys that know of more.
            let learned = folder.network.rosters();
            if learned.number() <= known.number() {
                break;
            }
            for seat in learned.committee().differences(known.committee()) {
                answers[usize::from(seat)] = Answer::Silent;
            }
        }

        ensure!(
            answers.iter().any(|answer| *answer != Answer::Silent),
            "no validator answered; check the connection, and peers.toml. If they have all moved, get the newest network folder"
        );
        let rosters = rosters.into_inner();
        Ok(Self { rosters, answers })
    }

    /// Fails unless a quorum stands behind the chain. A validator that does not vote may have forgotten a roster.
    pub fn check_is_newest(&self, network: &Network) -> Result<()> {
        let voters = network.validators().filter(|&seat| self.votes(seat));
        let (voters, quorum) = (voters.count(), network.quorum());
        ensure!(
            voters >= quorum,
            "a later roster than {} may be open: {voters} voting validators answered, and it takes {quorum} to tell",
            self.rosters.number()
        );
        Ok(())
    }

    /// Fails unless those that keep their keys under `draft` are a quorum that votes. Until the newcomers have joined, the network
    /// has only them.
    pub fn check_can_admit(&self, draft: &Roster, network: &Network) -> Result<()> {
        let leaving = Vec::from_iter(self.rosters.newcomers(draft).map(|it| it.seat));
        let staying = network.validators().filter(|seat| !leaving.contains(seat));
        let (voters, quorum) = (
            staying.filter(|&it| self.votes(it)).count(),
            network.quorum(),
        );
        ensure!(
            leaving.is_empty() || voters >= quorum,
            "only {voters} of the validators that keep their keys are voting, and it takes {quorum} to pay until the new ones have joined; \
             wait for the others, or replace those that are gone first"
        );
        Ok(())
    }

    /// Whether `seat` says that it votes.
    pub fn votes(&self, seat: ValidatorId) -> bool {
        matches!(&self.answers[usize::from(seat)], Answer::Page(page) if page.is_voting)
    }
}

/// Whether a validator soon says that it approves `draft`, or has opened that roster.
pub async fn shows_approval(
    folder: &NetworkFolder,
    rosters: &Rosters,
    id: ValidatorId,
    draft: &Roster,
) -> bool {
    let learned = RefCell::new(rosters.clone());
    let watch = async {
        while let Ok(Answer::Page(page)) = ask(folder, &learned, id).await {
            if page.approved == Some(draft.id()) || page.rank >= Rank::open(draft.number) {
                return true;
            }
            sleep(GRACE / 20).await;
        }
        false
    };
    timeout_at(Instant::now() + GRACE, watch).await == Ok(true)
}

/// Makes a call that fails up to four times. A stall of a few seconds, at either end, breaks a connection.
pub async fn persist<T, E, Call: Future<Output = Result<T, E>>>(
    call: impl Fn() -> Call,
) -> Result<T, E> {
    for _ in 0..3 {
        if let Ok(answer) = call().await {
            return Ok(answer);
        }
    }
    call().await
}

async fn ask_the_silent(
    folder: &NetworkFolder,
    rosters: &RefCell<Rosters>,
    answers: &mut [Answer],
) {
    let silent = (0..)
        .zip(&*answers)
        .filter(|(_, it)| **it == Answer::Silent);
    let mut asking: FuturesUnordered<_> = silent
        .map(|(id, _)| async move { (id, persist(|| ask(folder, rosters, id)).await) })
        .collect();

    let mut deadline = Instant::now() + TIMEOUT;
    loop {
        let answered = answers.iter().filter(|it| **it != Answer::Silent);
        if answered.count() >= folder.network.quorum() {
            deadline = deadline.min(Instant::now() + GRACE);
        }
        let Ok(Some((id, answer))) = timeout_at(deadline, asking.next()).await else {
            return;
        };
        answers[usize::from(id)] = answer.unwrap_or(Answer::Silent);
    }
}

async fn ask(
    folder: &NetworkFolder,
    rosters: &RefCell<Rosters>,
    id: ValidatorId,
) -> Result<Answer> {
    let mut outsider = Outsider::connect(folder, id).await?;
    loop {
        let asked = rosters.borrow().rank();
        let Reply::Rosters(mut page) = outsider.ask(Request::Rosters(asked)).await? else {
            bail!("it answered another question");
        };
        let mut rosters = rosters.borrow_mut();
        rosters.learn_all(std::mem::take(&mut page.rosters));
        folder.network.follow(&rosters);
        if rosters.rank() >= page.rank || rosters.rank() == asked {
            return Ok(Answer::Page(*page));
        }
    }
}
