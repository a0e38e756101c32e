//! Checking senders' signatures, many clients' at once.
//!
//! Whatever arrives while the checkers are busy is checked together, which is four times cheaper. Clients take
//! turns to fill a group, so one that sends more than the gateway's cores can check delays only itself. When a
//! group fails, halving it finds the submissions at fault, and their clients become *suspects*. For a while
//! all that a suspect sends is checked alone, in a lane that gets a tenth of one core. So a forger spoils
//! one group, and after that delays only itself and other forgers.

use super::driver::Message;
use lantern_core::gateway::{Checking, Client, Ticket};
use lantern_protocol::{MAX_BATCH, Network, SignedTransfer, Slot, Verified, Verify};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, mpsc::Sender},
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// Beyond this a group is no cheaper for each signature, and only later.
const GROUP: usize = 1_024;

/// Another checker starts only for this many, or groups would stay small.
const WORTH_A_THREAD: usize = 256;

/// The most transfers that one client adds to a group in one turn.
const TURN: usize = 256;

/// The most transfers that one suspect may have waiting, and that are checked alone at a time.
const LIGHT: usize = 64;

const SUSPECT_FOR: Duration = Duration::from_secs(10);
const MAX_SUSPECTS: usize = 1 << 16;

pub struct Submission {
    pub client: Client,
    pub ticket: Ticket,
    pub transfers: Vec<SignedTransfer>,
}

/// What became of a submission.
#[derive(Default)]
pub struct Checked {
    pub client: Client,
    pub ticket: Ticket,
    /// How many transfers it had.
    pub count: usize,
    pub valid: Vec<Verified<Vec<SignedTransfer>>>,
    pub forged: Vec<Slot>,
    /// Those that were not checked, because their client turned out to be a forger.
    pub refused: Vec<Slot>,
}

/// What a checker found.
#[derive(Default)]
pub struct Findings {
    checked: Vec<Checked>,
    /// Submissions with a forgery somewhere in them.
    spoiled: Vec<Submission>,
    /// From the suspects' lane: how long it took.
    alone: Option<Duration>,
}

pub struct Intake {
    network: Arc<Network>,
    runtime: Handle,
    inbox: Sender<Message>,
    threads: usize,
    running: usize,
    /// Each client's pieces of submissions that wait, and the order in which those clients take turns.
    lines: HashMap<Client, VecDeque<Submission>>,
    turns: VecDeque<Client>,
    queued: usize,
    /// How many transfers each client has here, and their sum.
    held: (HashMap<Client, usize>, usize),
    suspects: HashMap<Client, Instant>,
    lane: VecDeque<Submission>,
    in_lane: usize,
    /// When the suspects' lane may next run, unless it is running.
    lane_free: Option<Instant>,
}

impl Intake {
    pub fn new(network: Arc<Network>, inbox: Sender<Message>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            network,
            runtime: Handle::current(),
            inbox,
            threads: (cores / 2).clamp(1, 8),
            running: 0,
            lines: HashMap::new(),
            turns: VecDeque::new(),
            queued: 0,
            held: Default::default(),
            suspects: HashMap::new(),
            lane: VecDeque::new(),
            in_lane: 0,
            lane_free: Some(Instant::now()),
        }
    }

    /// How many transfers are being checked.
    pub fn checking(&self, client: Client) -> Checking {
        Checking {
            all: self.held.1 - self.in_lane,
            own: self.held.0.get(&client).copied().unwrap_or(0),
        }
    }

    /// How many more of `client`'s transfers may wait here. For all but suspects, the pool's room is the limit.
    pub fn room(&self, now: Instant, client: Client) -> usize {
        if !self.is_suspect(now, client) {
            return usize::MAX;
        }
        LIGHT
            .saturating_sub(self.checking(client).own)
            .min(MAX_BATCH.saturating_sub(self.in_lane))
    }

    pub fn push(&mut self, now: Instant, submission: Submission) {
        let Submission {
            client,
            ticket,
            ref transfers,
        } = submission;
        *self.held.0.entry(client).or_default() += transfers.len();
        self.held.1 += transfers.len();
        if self.is_suspect(now, client) {
            return self.sideline(submission);
        }

        self.queued += transfers.len();
        let line = self.lines.entry(client).or_insert_with(|| {
            self.turns.push_back(client);
            VecDeque::new()
        });
        line.extend(transfers.chunks(TURN).map(|piece| Submission {
            client,
            ticket,
            transfers: piece.to_vec(),
        }));
    }

    /// Takes a group's worth of transfers, from each client in turn.
    fn next_group(&mut self) -> Vec<Submission> {
        let mut group = Vec::new();
        let mut count = 0;
        while count < GROUP
            && let Some(client) = self.turns.pop_front()
        {
            let line = self
                .lines
                .get_mut(&client)
                .expect("a client with a turn has a line");
            let end_of_turn = count + TURN;
            while count < end_of_turn
                && let Some(piece) = line.pop_front()
            {
                count += piece.transfers.len();
                group.push(piece);
            }

            if line.is_empty() {
                self.lines.remove(&client);
            } else {
                self.turns.push_back(client);
            }
        }
        self.queued -= count;
        group
    }

    /// Starts whatever checks can start. Returns when to call again, if no message will prompt that.
    pub fn dispatch(&mut self, now: Instant) -> Option<Instant> {
        while self.running < self.threads
            && self.queued >= if self.running == 0 { 1 } else { WORTH_A_THREAD }
        {
            let group = self.next_group();
            self.running += 1;
            self.spawn(|network, findings| check_together(network, group, findings));
        }
        if self.lane_free.is_some_and(|free| now >= free)
            && let Some(mut submission) = self.lane.pop_front()
        {
            // A long one goes to the back after each piece, so that it cannot hold up the other suspects.
            if submission.transfers.len() > LIGHT {
                self.lane.push_back(Submission {
                    transfers: submission.transfers.split_off(LIGHT),
                    ..submission
                });
            }
            self.in_lane -= submission.transfers.len();
            self.lane_free = None;
            self.spawn(move |network, findings| check_alone(network, &submission, findings));
        }
        self.lane_free.filter(|_| !self.lane.is_empty())
    }

    pub fn finish(&mut self, now: Instant, mut findings: Findings) -> Vec<Checked> {
        match findings.alone {
            Some(took) => self.lane_free = Some(now + 9 * took),
            None => self.running -= 1,
        }

        let forged = findings
            .checked
            .iter()
            .filter(|checked| !checked.forged.is_empty());
        let mut forgers: Vec<_> = forged.map(|checked| checked.client).collect();
        for submission in findings.spoiled {
            forgers.push(submission.client);
            self.sideline(submission);
        }
        for client in forgers {
            self.suspect(now, client);
            findings.checked.extend(self.refuse_line(client));
        }

        for Checked { client, count, .. } in &findings.checked {
            self.held.1 -= count;
            let own = self
                .held
                .0
                .get_mut(client)
                .expect("it was counted when it came");
            *own -= count;
            if *own == 0 {
                self.held.0.remove(client);
            }
        }
        findings.checked
    }

    /// Turns away what a new suspect still has waiting, which would take the suspects' lane minutes to check.
    fn refuse_line(&mut self, client: Client) -> Vec<Checked> {
        let Some(line) = self.lines.remove(&client) else {
            return Vec::new();
        };
        self.turns.retain(|other| *other != client);

        let refuse = |Submission {
                          ticket, transfers, ..
                      }| {
            self.queued -= transfers.len();
            let refused = transfers
                .iter()
                .map(|signed| signed.transfer.slot())
                .collect();
            Checked {
                client,
                ticket,
                count: transfers.len(),
                refused,
                ..Checked::default()
            }
        };
        line.into_iter().map(refuse).collect()
    }

    fn is_suspect(&self, now: Instant, client: Client) -> bool {
        self.suspects.get(&client).is_some_and(|until| now < *until)
    }

    fn suspect(&mut self, now: Instant, client: Client) {
        if self.suspects.len() >= MAX_SUSPECTS {
            self.suspects
                .retain(|_, until| now + SUSPECT_FOR / 2 < *until && rand::random());
        }
        self.suspects.insert(client, now + SUSPECT_FOR);
    }

    fn sideline(&mut self, submission: Submission) {
        self.in_lane += submission.transfers.len();
        self.lane.push_back(submission);
    }

    fn spawn(&self, check: impl FnOnce(&Network, &mut Findings) + Send + 'static) {
        let (network, inbox) = (self.network.clone(), self.inbox.clone());
        self.runtime.spawn_blocking(move || {
            let mut findings = Findings::default();
            check(&network, &mut findings);
            let _ = inbox.send(Message::Checked(findings));
        });
    }
}

fn check_together(network: &Network, mut group: Vec<Submission>, findings: &mut Findings) {
    let all: Vec<_> = group
        .iter()
        .flat_map(|submission| &submission.transfers)
        .copied()
        .collect();
    match all.verified(network) {
        Ok(mut verified) => {
            let first = findings.checked.len();
            for Submission {
                client,
                ticket,
                transfers,
            } in group.into_iter().rev()
            {
                let valid = vec![verified.split_off(verified.len() - transfers.len())];
                findings.checked.push(Checked {
                    client,
                    ticket,
                    count: transfers.len(),
                    valid,
                    ..Checked::default()
                });
            }
            findings.checked[first..].reverse();
        }
        Err(_) => match &group[..] {
            [
                Submission {
                    client,
                    ticket,
                    transfers,
                },
            ] if transfers.len() == 1 => {
                let forged = vec![transfers[0].transfer.slot()];
                findings.checked.push(Checked {
                    client: *client,
                    ticket: *ticket,
                    count: 1,
                    forged,
                    ..Checked::default()
                });
            }
            [_] => findings.spoiled.append(&mut group),
            _ => {
                let second = group.split_off(group.len() / 2);
                check_together(network, group, findings);
                check_together(network, second, findings);
            }
        },
    }
}

fn check_alone(
    network: &Network,
    Submission {
        client,
        ticket,
        transfers,
    }: &Submission,
    findings: &mut Findings,
) {
    let (started, mut valid, mut forged) = (Instant::now(), Vec::new(), Vec::new());
    for signed in transfers {
        match vec![*signed].verified(network) {
            Ok(verified) => valid.push(verified),
            Err(_) => forged.push(signed.transfer.slot()),
        }
    }
    findings.checked.push(Checked {
        client: *client,
        ticket: *ticket,
        count: transfers.len(),
        valid,
        forged,
        refused: Vec::new(),
    });
    findings.alone = Some(started.elapsed());
}
