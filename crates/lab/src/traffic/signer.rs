//! Signs rows ahead of when they are due, so that the load pays for its signatures and the network does not.
//!
//! A sender's rows take its sequence numbers in order. The signer runs a bounded way ahead, so a run of
//! any length fits in memory.

use super::{Act, Row, Rows, quick};
use crate::{
    measure::Micros,
    wallets::{Directory, Wallet},
};
use anyhow::Result;
use lantern_protocol::{Address, Digest, Network, Reference, SignedTransfer, Transfer};
use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{
    mpsc::{self, error::TryRecvError},
    oneshot,
};

const CHUNK: usize = 1024;
/// A million rows: about 200 MB.
const CHUNKS_AHEAD: usize = 1024;

/// A row with its signed transfer.
#[derive(Clone, Debug)]
pub struct Due {
    /// The row.
    pub row: Row,
    /// Its transfer.
    pub signed: SignedTransfer,
    /// Whether its sender equivocated or overdrew before. It is then promised nothing.
    pub tainted: bool,
}

/// Signed rows, in order of time.
pub struct Schedule {
    chunks: mpsc::Receiver<Result<Vec<Due>>>,
    chunk: std::iter::Peekable<std::vec::IntoIter<Due>>,
    finished: bool,
}

impl Schedule {
    /// Starts signing `rows`, on up to half of the machine's cores.
    pub fn start(network: Arc<Network>, directory: Directory, rows: Rows) -> Result<Self> {
        let threads = (std::thread::available_parallelism()?.get() / 2).clamp(1, 12);
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .build()?;
        let directory = Arc::new(directory);
        let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
        std::thread::spawn(move || {
            let mut rows = rows.rows.peekable();
            let mut senders = Senders::default();
            // Each thread signs a chunk of its own, so that one which lacks a core does not stop the rest.
            let mut signing = VecDeque::new();
            loop {
                while signing.len() < 4 * threads && rows.peek().is_some() {
                    let chunk = rows
                        .by_ref()
                        .take(CHUNK)
                        .map(|row| row.map(|row| senders.number(row)));
                    let chunk = chunk.collect::<Result<Vec<_>>>();
                    let (network, directory) = (network.clone(), directory.clone());
                    let sign = move |chunk| sign(&network, &directory, chunk);
                    let (tell, told) = oneshot::channel();
                    pool.spawn(move || _ = tell.send(chunk.map(sign)));
                    signing.push_back(told);
                }

                let Some(Ok(signed)) = signing.pop_front().map(oneshot::Receiver::blocking_recv)
                else {
                    return;
                };
                if sender.blocking_send(signed).is_err() {
                    return;
                }
            }
        });

        Ok(Self {
            chunks,
            chunk: Vec::new().into_iter().peekable(),
            finished: false,
        })
    }

    /// Waits until the signer is as far ahead as it will get.
    pub async fn filled(&self) {
        while self.chunks.capacity() > 0 && !self.chunks.is_closed() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// The next row, if it is due by `now`. One that was signed late is still timed from when it was due.
    pub fn take(&mut self, now: Micros) -> Result<Option<Due>> {
        if self.chunk.peek().is_none() {
            match self.chunks.try_recv() {
                Ok(chunk) => self.chunk = chunk?.into_iter().peekable(),
                Err(error) => self.finished = error == TryRecvError::Disconnected,
            }
        }
        Ok(self.chunk.next_if(|due| due.row.at_us <= now))
    }

    /// Whether every row has been taken.
    pub fn finished(&self) -> bool {
        self.finished
    }
}

#[derive(Default)]
struct Senders {
    next: HashMap<Wallet, u64, ahash::RandomState>,
    tainted: HashSet<Wallet>,
}

struct Numbered {
    row: Row,
    sequence: u64,
    tainted: bool,
}

impl Senders {
    fn number(&mut self, row: Row) -> Numbered {
        let tainted = self.tainted.contains(&row.from);
        if matches!(row.act, Act::Equivocate | Act::Overdraw) {
            self.tainted.insert(row.from);
        }
        let next = self.next.entry(row.from).or_default();
        *next += 1;
        Numbered {
            row,
            sequence: *next - 1,
            tainted,
        }
    }
}

fn sign(network: &Network, directory: &Directory, chunk: Vec<Numbered>) -> Vec<Due> {
    let unsigned = |&Numbered { row, sequence, .. }: &Numbered| {
        let sender = directory.address(row.from);
        let transfer = Transfer {
            sender,
            sequence,
            recipient: directory.address(row.to),
            amount: row.amount,
            reference: reference(&sender, sequence, row.at_us),
        };
        (row.from, transfer)
    };
    let signed = quick::sign_all(network, &Vec::from_iter(chunk.iter().map(unsigned)));
    let due = |(Numbered { row, tainted, .. }, signed)| Due {
        row,
        signed,
        tainted,
    };
    chunk.into_iter().zip(signed).map(due).collect()
}

/// A reference that holds the time at which its transfer is due. Gateways pack their batches, so it is masked to look
/// as random as a real one.
pub fn reference(sender: &Address, sequence: u64, at_us: u64) -> Reference {
    let hash = Digest::of(&[&sender.0, &sequence.to_be_bytes()]);
    let mask = u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer"));
    Reference((u128::from(mask) << 64 | u128::from(mask.rotate_left(3) ^ at_us)).to_be_bytes())
}

/// When the transfer that has this `reference` was due.
pub fn due_at(reference: Reference) -> u64 {
    let both = u128::from_be_bytes(reference.0);
    ((both >> 64) as u64).rotate_left(3) ^ both as u64
}
