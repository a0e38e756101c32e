//! Opening balances: from a CSV file, in any order, to the blobs of a state.

use crate::{options::cannot_write, output::Output, table};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_protocol::{Account, Address, ChunkWriter, Digest, State};
use rayon::slice::ParallelSliceMut as _;
use std::{fs, path::Path};

/// Balances in order of address, none repeated, whose sum fits an amount.
pub struct Balances {
    rows: Vec<(Address, u64)>,
    pub supply: u64,
}

impl Balances {
    pub fn read(path: &Path, decimals: u8, out: Output) -> Result<Self> {
        let rows = table::read(path, decimals, out, |row| {
            ensure!(
                row.extra.is_none(),
                "there is a third column; write amounts without commas"
            );
            Ok((row.address, row.amount))
        })?;
        Self::new(rows).with_context(|| path.display().to_string())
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
        Ok(Self { rows, supply })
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
