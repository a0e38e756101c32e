//! Opening balances: from a CSV file, in any order, to the blobs of a state.

use crate::{
    files::cannot_write,
    output::Output,
    table::{self, Kind, Money, TableOptions},
};
use anyhow::{Context as _, Result, bail};
use lantern_protocol::{Account, Address, ChunkWriter, Digest, Genesis, State};
use rayon::prelude::*;
use std::{collections::HashSet, fs, path::Path};

/// How the address begins in the one row that says which network the balances are from. It holds nothing. A row lasts
/// through any spreadsheet, and every reader of the file takes it.
const FROM: &[u8; 28] = b"lantern/founded again after ";

/// That row's address, for the balances of the network with the id `former`.
pub fn address_after(former: &Digest) -> Address {
    let mut address = Address::default();
    address.0[..FROM.len()].copy_from_slice(FROM);
    address.0[FROM.len()..].copy_from_slice(&former.0[..4]);
    address
}

/// Balances in order of address, none repeated, whose sum fits an amount.
pub struct Balances {
    rows: Vec<(Address, u64)>,
    pub supply: u64,
    /// That of a network which opens with them.
    pub epoch: u64,
}

impl Balances {
    /// Refuses money that nobody could ever spend.
    pub fn read(
        path: &Path,
        options: &TableOptions,
        money: Money<'_>,
        out: Output,
    ) -> Result<Self> {
        let mut rows = table::read(path, options, Kind::Balances, money, out, |row| {
            Ok((row.address, row.amount))
        })?;
        let mut epoch = Genesis::EPOCH;
        for (address, _) in rows.extract_if(.., |it| it.0.0.starts_with(FROM) && it.1 == 0) {
            let mut former = Digest::default();
            former.0[..4].copy_from_slice(&address.0[FROM.len()..]);
            epoch = Genesis::epoch_after(&former);
        }
        let checked = check_spendable(&rows).and_then(|()| Self::new(rows));
        let balances = checked.with_context(|| path.display().to_string())?;
        Ok(Self { epoch, ..balances })
    }

    pub fn new(mut rows: Vec<(Address, u64)>) -> Result<Self> {
        rows.par_sort_unstable_by_key(|(address, _)| *address);
        if let Some(pair) = rows.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            bail!("{} has more than one row; merge them", pair[0].0);
        }
        // An account exists once it has been paid, so an empty one is no part of any state.
        rows.retain(|(_, balance)| *balance > 0);
        let supply = rows
            .iter()
            .try_fold(0u64, |supply, (_, balance)| supply.checked_add(*balance));
        let supply = supply
            .context("the supply overflows: it must be less than 2^64 of the smallest unit")?;
        let epoch = Genesis::EPOCH;
        Ok(Self {
            rows,
            supply,
            epoch,
        })
    }

    /// Computes the state, and hands each of its blobs to `put`.
    pub fn state(
        &self,
        chunk_accounts: u32,
        out: Output,
        mut put: impl FnMut(Digest, &[u8]),
    ) -> State {
        let bar = out.progress("hashing", self.rows.len() as u64);
        let mut writer = ChunkWriter::new(chunk_accounts);
        for rows in self.rows.chunks(1 << 16) {
            for &(address, balance) in rows {
                writer.push(
                    &Account {
                        address,
                        balance,
                        ..Account::default()
                    },
                    &mut put,
                );
            }
            bar.inc(rows.len() as u64);
        }
        writer.finish(&mut put)
    }

    /// Computes the state, and writes its blobs into `folder`.
    pub fn write(&self, chunk_accounts: u32, folder: &Path, out: Output) -> Result<State> {
        let mut written = fs::create_dir_all(folder);
        let state = self.state(chunk_accounts, out, |name, bytes| {
            if written.is_ok() {
                written = fs::write(folder.join(name.to_string()), bytes);
            }
        });
        written
            .map(|()| state)
            .with_context(|| cannot_write(folder))
    }
}

/// The addresses that have no key, and are not the stake of an account that is listed too.
pub fn unspendable(rows: &[(Address, u64)]) -> HashSet<Address> {
    let addresses = || rows.par_iter().map(|(address, _)| *address);
    let keyless: HashSet<_> = addresses().filter(|address| !address.is_point()).collect();
    if keyless.is_empty() {
        return keyless;
    }
    let stakes = addresses().map(|address| address.stake_address());
    let stakes: HashSet<_> = stakes.filter(|stake| keyless.contains(stake)).collect();
    &keyless - &stakes
}

fn check_spendable(rows: &[(Address, u64)]) -> Result<()> {
    match unspendable(rows).iter().min() {
        None => Ok(()),
        Some(address) => bail!(
            "nobody could ever spend from {address}. If it is a stake, list its account too, with 0 if need be"
        ),
    }
}
