//! A small network, the same on every run. `docs/vectors.json` is made from it.

use lantern_protocol::*;
use std::collections::BTreeMap;

pub const ISSUED: Millis = 1_800_000_000_000;
pub const ALICE: u8 = 0xa1;
pub const BOB: u8 = 0xb0;
pub const CAROL: u8 = 0xca;

/// A value that must be refused: its name, itself, and the reason.
pub type Bad<T> = (&'static str, T, Invalid);

/// `good`, spoilt by `spoil`.
pub fn spoilt<T: Clone>(good: &T, spoil: impl FnOnce(&mut T)) -> T {
    let mut value = good.clone();
    spoil(&mut value);
    value
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

pub fn address(seed: u8) -> Address {
    key(seed).address()
}

pub fn validator(id: ValidatorId) -> SecretKey {
    key(id as u8 + 1)
}

pub fn opening_accounts() -> Vec<Account> {
    let account = |seed| Account {
        address: address(seed),
        balance: 500_000,
        ..Account::default()
    };
    let mut accounts = vec![account(ALICE), account(BOB)];
    accounts.sort_by_key(|account| account.address);
    accounts
}

pub fn write_state(
    accounts: &[Account],
    chunk_accounts: u32,
) -> (State, BTreeMap<Digest, Vec<u8>>) {
    let mut blobs = BTreeMap::new();
    let mut put = |name, bytes: &[u8]| drop(blobs.insert(name, bytes.to_vec()));
    let mut writer = ChunkWriter::new(chunk_accounts);
    accounts
        .iter()
        .for_each(|account| writer.push(account, &mut put));
    (writer.finish(&mut put), blobs)
}

pub fn genesis(size: ValidatorId) -> Genesis {
    let member = |id| Member {
        name: format!("v{id}"),
        key: validator(id).address(),
    };

    // Spelt out, so that a change of the defaults leaves the vectors alone.
    let parameters = Parameters {
        skew_ms: 2_000,
        delay_ms: 3_000,
        checkpoint_turn_ms: 10_000,
        checkpoint_bytes: 1 << 30,
        chunk_accounts: 32_768,
        reserve: 0,
    };
    Genesis {
        version: 1,
        name: "Café".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 7,
        validators: (0..size).map(member).collect(),
        state: write_state(&opening_accounts(), parameters.chunk_accounts).0,
        parameters,
        supply: 1_000_000,
    }
}

/// Four validators, so a quorum is three.
pub fn network() -> Network {
    Network::new(genesis(4)).unwrap()
}

/// The same committee, under another id.
pub fn foreign_network() -> Network {
    Network::new(Genesis {
        name: "Elsewhere".into(),
        ..genesis(4)
    })
    .unwrap()
}

pub fn transfer(sender: u8, sequence: u64, amount: u64) -> Transfer {
    let reference = Reference(std::array::from_fn(|at| at as u8));
    Transfer {
        sender: address(sender),
        sequence,
        recipient: address(CAROL),
        amount,
        reference,
    }
}

pub fn signed(sender: u8, sequence: u64, amount: u64) -> SignedTransfer {
    transfer(sender, sequence, amount).sign(&network(), &key(sender))
}

/// Five leaves: a run of three by Alice, and a run of two by Bob.
pub fn batch() -> SignedBatch {
    let transfers = [
        (ALICE, 0, 1250),
        (ALICE, 1, 1),
        (ALICE, 2, 300),
        (BOB, 0, 42),
        (BOB, 1, 99),
    ];
    let signed = transfers.map(|(sender, sequence, amount)| signed(sender, sequence, amount));
    SignedBatch::new(ISSUED, signed.into()).unwrap()
}

pub fn vote(
    network: &Network,
    voter: ValidatorId,
    header: &Header,
    shortfalls: &[(u16, u16)],
) -> Vote {
    let shortfalls = shortfalls
        .iter()
        .map(|&(run, accepted)| Shortfall { run, accepted })
        .collect();
    Vote::new(network, voter, &validator(voter), header, shortfalls)
}

/// Every validator's vote for the whole batch.
pub fn unanimous(network: &Network, header: Header) -> Certificate {
    let votes = network
        .validators()
        .map(|voter| vote(network, voter, &header, &[]))
        .collect();
    Certificate { header, votes }
}

/// Checks that both backends refuse each case, for the reason given.
pub fn assert_refused<T: Verify>(cases: Vec<Bad<T>>) {
    for backend in [Backend::Fast, Backend::Conservative] {
        let network = network().with_backend(backend);
        for (name, value, reason) in &cases {
            assert_eq!(
                value.verify(&network),
                Err(*reason),
                "{name}, with {backend:?}"
            );
        }
    }
}
