//! What votes cost in a committee of 100, on one thread: to sign, to check, and in a lone receipt.
//!
//!     cargo run --release -p lantern-protocol --example vote_costs

use lantern_protocol::{
    Batch, Certificate, Genesis, InclusionBuilder, Member, Network, Parameters, Receipt, SecretKey,
    Shortfall, State, Transfer, Verify, Vote, decode, encode,
};
use std::{hint::black_box, time::Instant};

/// One gateway's batch at 150,000 transfers a second: a twelfth of 60 ms.
const LEAVES: u16 = 750;

/// The runs that each voter refuses.
type Refused = fn(u16) -> std::ops::Range<u16>;

fn key(index: u16) -> SecretKey {
    let mut seed = [7; 32];
    seed[..2].copy_from_slice(&index.to_le_bytes());
    SecretKey::from_seed(&seed)
}

fn network(keys: &[SecretKey]) -> Network {
    let member = |key: &SecretKey| Member {
        name: String::new(),
        key: key.address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "vote costs".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 0,
        validators: keys.iter().map(member).collect(),
        parameters: Parameters::default(),
        supply: 0,
        state: State {
            transfers: 0,
            accounts: 0,
            manifest: Default::default(),
        },
    };
    Network::new(genesis).expect("the genesis is valid")
}

fn batch() -> Batch {
    let recipient = key(100).address();
    let pay = |index| {
        let sender = key(101 + index).address();
        Transfer {
            sender,
            sequence: 0,
            recipient,
            amount: 1,
            reference: Default::default(),
        }
    };
    let mut transfers: Vec<_> = (0..LEAVES).map(pay).collect();
    transfers.sort_by_key(Transfer::slot);
    Batch::new(1, transfers, <_>::default()).expect("the batch is in order")
}

/// The median time of `work`, in microseconds.
fn time<T>(mut work: impl FnMut() -> T) -> u128 {
    let once = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed().as_micros()
    };
    let mut times: Vec<_> = (0..31).map(once).collect();
    *times.select_nth_unstable(15).1
}

fn main() {
    let keys: Vec<_> = (0..100).map(key).collect();
    let network = network(&keys);
    let batch = batch();
    let header = batch.header();

    // The receipt is for the first run, which nobody refuses.
    let patterns: [(&str, Refused); 5] = [
        ("whole", |_| 0..0),
        ("same-not-yet", |_| 1..11),
        ("four-views", |voter| 1..8 + voter % 4),
        ("33-differ", |voter| {
            if voter < 33 {
                1 + voter..2 + voter
            } else {
                0..0
            }
        }),
        ("33-bloat", |voter| {
            if voter < 33 { 1 + voter..LEAVES } else { 0..0 }
        }),
    ];

    println!("pattern sign_us gateway_us validator_us receipt_us receipt_bytes");
    for (name, refused) in patterns {
        let vote = |voter: u16| {
            let shortfalls = refused(voter)
                .map(|run| Shortfall { run, accepted: 0 })
                .collect();
            Vote::new(
                &network,
                voter,
                &keys[usize::from(voter)],
                &header,
                shortfalls,
            )
        };
        let votes: Vec<_> = (0..network.quorum() as u16).map(vote).collect();
        let gather = || {
            for vote in votes.chunks(1) {
                Vote::verify_all(&network, &header, vote).expect("the vote is valid");
            }
            Certificate {
                header,
                votes: votes.clone(),
            }
        };
        let receipt = Receipt {
            inclusion: InclusionBuilder::new(&batch).inclusion(0),
            certificate: gather(),
        };
        let certificate = encode(&receipt.certificate);
        let receipt = encode(&receipt);
        let validator = time(|| {
            decode::<Certificate>(&certificate)
                .unwrap()
                .verify(&network)
                .unwrap()
        });

        let lone = time(|| {
            decode::<Receipt>(&receipt)
                .unwrap()
                .verify(&network)
                .unwrap()
        });
        println!(
            "{name} {} {} {validator} {lone} {}",
            time(|| vote(66)),
            time(gather),
            receipt.len()
        );
    }
}
