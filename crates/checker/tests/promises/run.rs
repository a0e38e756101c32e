//! A run written by hand, with real signatures from the protocol's own code.

use lantern_checker::{
    Act, Checker, Comparison, Event, Ledger, Micros, Promise, Setup, Summary, Team, Verdict,
};
use lantern_protocol::*;
use std::collections::BTreeMap;

/// What wallets 0 to 9 open with. The others open with nothing.
pub const OPENING: u64 = 100;
pub const PATIENCE: Micros = 1_000_000;
pub const FINGERPRINT: Comparison = Comparison::Fingerprint([7; 16]);

pub fn wallet(number: u32) -> Address {
    Address(Digest::of(&[&number.to_le_bytes()]).0)
}

pub fn transfer(sender: u32, sequence: u64, recipient: u32, amount: u64) -> Transfer {
    let sender = wallet(sender);
    let recipient = wallet(recipient);
    Transfer {
        sender,
        sequence,
        recipient,
        amount,
        reference: Reference::default(),
    }
}

pub fn key(validator: u16) -> SecretKey {
    SecretKey::from_seed(&[validator as u8; 32])
}

pub fn network() -> Network {
    let member = |id| Member {
        name: format!("validator {id}"),
        key: key(id).address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "test".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 3,
        validators: (0..4).map(member).collect(),
        parameters: Parameters::default(),
        supply: 10 * OPENING,
        state: State {
            transfers: 0,
            accounts: 10,
            manifest: Digest::default(),
        },
    };
    Network::new(genesis).unwrap()
}

pub fn setup() -> Setup {
    Setup {
        genesis: encode(network().genesis()),
        patience: PATIENCE,
        ..Setup::default()
    }
}

/// The accounts after `settled`. Only the end result has to be free of overdrafts.
pub fn accounts(settled: &[Transfer]) -> Vec<Account> {
    let mut accounts = BTreeMap::new();
    let mut change = |address, by: &dyn Fn(&mut Account)| {
        by(accounts.entry(address).or_insert(Account {
            address,
            ..Account::default()
        }));
    };
    (0..10).for_each(|number| change(wallet(number), &|account| account.balance = OPENING));
    settled.iter().for_each(|transfer| {
        change(transfer.recipient, &|account| {
            account.balance += transfer.amount
        })
    });
    for transfer in settled {
        change(transfer.sender, &|account| {
            account.next += 1;
            account.balance -= transfer.amount;
            account.debited += u128::from(transfer.amount);
        });
    }
    accounts.into_values().collect()
}

pub fn ledger(comparison: Comparison, accounts: &[Account]) -> Ledger {
    let mut ledger = Ledger::new(comparison);
    accounts
        .iter()
        .for_each(|account| ledger.add(&encode(account)));
    ledger
}

pub fn judge(summary: &Summary, comparison: Comparison, finals: &[Vec<Account>]) -> Verdict {
    let finals = (0..).zip(finals.iter().map(|accounts| ledger(comparison, accounts)));
    summary.judge(&ledger(comparison, &accounts(&[])), finals)
}

#[track_caller]
pub fn assert_broken(verdict: &Verdict, expected: &[Promise]) {
    let promises = verdict.findings().map(|(promise, _)| promise);
    assert_eq!(
        promises
            .filter(|promise| verdict.broken(*promise))
            .collect::<Vec<_>>(),
        expected,
        "\n{verdict}"
    );
}

pub struct Run {
    pub setup: Setup,
    pub events: Vec<(Micros, Event)>,
    pub now: Micros,
    network: Network,
}

impl Run {
    pub fn new(setup: Setup) -> Self {
        Self {
            setup,
            events: Vec::new(),
            now: 0,
            network: network(),
        }
    }

    pub fn event(&mut self, event: Event) {
        self.now += 1;
        self.events.push((self.now, event));
    }

    pub fn send(&mut self, transfer: Transfer, act: Act) -> Transfer {
        self.event(Event::Sent(transfer.to_bytes(), act));
        transfer
    }

    pub fn bundle(&self, transfers: &[Transfer], voters: &[u16]) -> Bundle {
        let mut transfers = transfers.to_vec();
        transfers.sort_by_key(Transfer::slot);
        let batch = Batch::new(self.now, transfers, <_>::default()).unwrap();
        let header = batch.header();
        let prover = InclusionBuilder::new(&batch);
        let votes = voters
            .iter()
            .map(|&id| Vote::new(&self.network, id, &key(id), &header, vec![]))
            .collect();
        let inclusions = (0..batch.transfers().len())
            .map(|leaf| prover.inclusion(leaf))
            .collect();
        Bundle {
            inclusions,
            certificate: Certificate { header, votes },
        }
    }

    pub fn confirm(&mut self, transfers: &[Transfer], voters: &[u16]) {
        self.event(Event::Bundle(encode(&self.bundle(transfers, voters))));
    }

    pub fn pay(&mut self, transfer: Transfer) -> Transfer {
        self.send(transfer, Act::Pay);
        self.confirm(&[transfer], &[0, 1, 2]);
        transfer
    }

    /// Sends `transfer` in a batch of its own, and records the votes of `voters`, but no receipt.
    pub fn collect(&mut self, transfer: Transfer, voters: &[u16]) {
        let Certificate { header, votes } = self.bundle(&[transfer], voters).certificate;
        self.event(Event::Batch(encode(
            &Batch::new(header.issued, vec![transfer], header.signatures_hash).unwrap(),
        )));
        votes
            .iter()
            .for_each(|vote| self.event(Event::Vote(encode(&(header, vote)))));
    }

    pub fn begin_read(&mut self, number: u32) -> Query {
        let query = Query {
            nonce: Nonce(u128::from(self.now).to_le_bytes()),
            account: wallet(number),
        };
        let opening = if number < 10 { OPENING } else { 0 };
        self.event(Event::ReadBegan {
            query: encode(&query).try_into().unwrap(),
            opening,
        });
        query
    }

    /// Validators 0, 1 and so on answer with `said`.
    pub fn end_read(&mut self, query: Query, said: &[Counters]) {
        let read = Read::new(vec![
            Query {
                nonce: Nonce::default(),
                ..query
            },
            query,
        ]);
        let witness = |(signer, &counters)| {
            let tree = read.tree(&[Counters::default(), counters]);
            let signed = Signed::new(
                &self.network,
                signer,
                &key(signer),
                ReadResult {
                    leaves: 2,
                    root: tree.root(),
                    committee: 0,
                },
            );
            Witness {
                signer,
                counters,
                path: tree.path(1),
                signature: signed.signature,
            }
        };

        let proof = ReadProof {
            leaf: 1,
            leaves: 2,
            witnesses: (0..).zip(said).map(witness).collect(),
            committee: 0,
        };
        self.event(Event::ReadEnded {
            query: encode(&query).try_into().unwrap(),
            proof: Some(encode(&proof)),
        });
    }

    pub fn read(&mut self, number: u32, said: &[Counters]) {
        let query = self.begin_read(number);
        self.end_read(query, said);
    }

    pub fn summary(&self) -> Summary {
        let mut checker = Checker::new(self.setup.clone()).unwrap();
        self.events
            .iter()
            .for_each(|(at, event)| checker.record(*at, event));
        checker.finish()
    }

    /// The verdict if validators 0, 1 and so on settled these. Teams must find as much, so every test tries them.
    pub fn judge(&self, settled: &[&[Transfer]]) -> Verdict {
        let finals: Vec<_> = settled.iter().map(|settled| accounts(settled)).collect();
        let verdict = judge(&self.summary(), self.setup.comparison, &finals);
        for (threads, at_a_time) in [(2, 1), (3, 4), (7, usize::MAX)] {
            let mut team = Team::new(&self.setup, threads.try_into().unwrap()).unwrap();
            self.events
                .chunks(at_a_time)
                .for_each(|events| team.record(events));

            let theirs = judge(&team.finish(), self.setup.comparison, &finals);
            let counts = |verdict: &Verdict| {
                verdict
                    .findings()
                    .map(|(_, finding)| (finding.evidence, finding.violations))
                    .collect::<Vec<_>>()
            };
            assert_eq!(
                counts(&theirs),
                counts(&verdict),
                "a team found\n{theirs}and one checker\n{verdict}"
            );
        }
        verdict
    }
}

pub fn credited(credited: u128) -> Counters {
    Counters {
        credited,
        ..Counters::default()
    }
}
