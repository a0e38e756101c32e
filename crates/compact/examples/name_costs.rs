//! What names cost a gateway and a validator, on one thread: `cargo run --release --example name_costs -- ACCOUNTS`.
//!
//! Senders and recipients are drawn evenly, so no cache helps. It needs about 45 bytes of memory for each account.

use lantern_compact::{Directory, Packer, Unpacker};
use lantern_protocol::{wire::*, *};
use std::time::{Duration, Instant};

const BATCH: usize = 1_000;
const BATCHES: u64 = 500;

/// The account with this `number` of so many. They rise, with random gaps, so that some share a prefix.
fn address(number: u64, accounts: u64) -> Address {
    let noise = (number ^ number >> 7).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let step = u64::MAX / accounts;
    let mut address = Address([7; 32]);
    address.0[..8].copy_from_slice(&(number * step + noise % step).to_be_bytes());
    address
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let outcome = work();
    *total += began.elapsed();
    outcome
}

fn network() -> Network {
    let member = |id: u8| Member {
        name: id.to_string(),
        key: SecretKey::from_seed(&[id; 32]).address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "costs".into(),
        test: true,
        decimals: 0,
        asset: String::new(),
        epoch: 0,
        validators: (0..4).map(member).collect(),
        parameters: Parameters::default(),
        supply: 0,
        state: ChunkWriter::new(1).finish(&mut |_, _| {}),
    };
    Network::new(genesis).expect("the genesis is sound")
}

/// Both ends of a link, which know so many `accounts`.
fn start(accounts: u64) -> (Packer, Directory) {
    let (mut packer, mut directory) = (
        Packer::new(&network(), rand::random()),
        Directory::default(),
    );
    let fingerprinter = packer.read_genesis(&network());
    let [mut learning, mut adding] = [Duration::ZERO; 2];
    let put = &mut |name, chunk: &[u8]| {
        timed(&mut learning, || {
            packer.learn(fingerprinter.piece(0, &name, chunk))
        })
    };
    let mut writer = ChunkWriter::new(Parameters::default().chunk_accounts);
    for first in (0..accounts).step_by(1 << 20) {
        let numbers = first..accounts.min(first + (1 << 20));
        let addresses: Vec<_> = numbers.map(|number| address(number, accounts)).collect();
        for &address in &addresses {
            writer.push(
                &Account {
                    address,
                    ..Account::default()
                },
                put,
            );
        }
        timed(&mut adding, || directory.add(addresses));
    }
    println!("to take in {accounts} accounts: a gateway {learning:.1?}, a validator {adding:.1?}");

    directory.cover(0);
    packer.set_link(0, true);
    packer.tick(0);
    let (_, RequestFrame { id, .. }) = packer.poll().expect("it asks for the coverage");
    let reply = Reply::Coverage(directory.coverage());
    packer.hear(0, 0, &ReplyFrame { id, reply });
    (packer, directory)
}

fn main() {
    let accounts = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let Some(accounts @ 1_000_000..) = accounts else {
        return eprintln!("give the number of accounts, which is at least a million");
    };
    let (mut packer, directory) = start(accounts);

    let (mut unpacker, mut bytes) = (Unpacker::default(), 0);
    let [mut packing, mut expanding, mut decoding] = [Duration::ZERO; 3];
    for id in 1..=BATCHES {
        let pay = |sender: usize| SignedTransfer {
            transfer: Transfer {
                sender: address(sender as u64, accounts),
                sequence: rand::random_range(0..1_000),
                recipient: address(rand::random_range(0..accounts), accounts),
                amount: rand::random_range(1..100_000),
                reference: Reference(rand::random()),
            },
            signature: Signature(rand::random()),
        };
        let senders = rand::seq::index::sample(&mut rand::rng(), accounts as usize, BATCH);
        let batch = SignedBatch::new(id, senders.iter().map(pay).collect());
        let request = Request::Vote(batch.expect("the senders differ"));
        let ask = RequestFrame { id, request };

        timed(&mut packing, || packer.send(0, vec![0], ask.clone()));
        let (frame, plain) = (encode(&packer.poll().expect("it is sent").1), encode(&ask));
        bytes += frame.len();
        let expand = || unpacker.receive(frame).ok()?.request(&directory).ok();
        let expanded = timed(&mut expanding, expand);
        assert!(expanded == timed(&mut decoding, || decode(&plain).ok()) && expanded == Some(ask));
    }

    let transfers = BATCHES as u32 * BATCH as u32;
    let [packing, expanding, decoding] =
        [packing, expanding, decoding].map(|time| time / transfers);
    let bytes = bytes as f64 / f64::from(transfers);
    println!(
        "a transfer: {bytes:.1} bytes, {packing:?} to pack, {expanding:?} to expand, {decoding:?} to decode plain"
    );
}
