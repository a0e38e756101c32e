//! The stakes of a proof's accounts. Nobody can ever spend those, so they are neither reserves nor in circulation.
//!
//! A proof has the chunks in which they lie. It does not list them, since release 0.3.0 would count them as reserves.

use anyhow::Result;
use borsh::{BorshDeserialize as _, BorshSerialize as _};
use lantern_client::{Listing, Reserves, ReservesWriter};
use lantern_protocol::{Account, Address, Checkpoint, Lane, Manifest, Network, decode_chunk};
use rayon::prelude::*;
use std::{
    collections::HashSet,
    fs::File,
    io::{BufReader, Read, Seek as _, Write},
};

/// A state, as it is fetched. Only its rows show which lanes an account has, and a lane's stake may lie in an earlier chunk.
pub struct Spool {
    checkpoint: Checkpoint,
    manifest: Manifest,
    chunks: File,
    /// Those of the proof's accounts.
    lanes: Vec<Lane>,
}

impl Spool {
    /// Begins in `chunks`, which is an empty file.
    pub fn new(checkpoint: &Checkpoint, manifest: &Manifest, chunks: File) -> Self {
        Self {
            checkpoint: checkpoint.clone(),
            manifest: manifest.clone(),
            chunks,
            lanes: Vec::new(),
        }
    }

    /// Takes the next chunk, for `accounts`, which are in order.
    pub fn add(&mut self, chunk: Vec<u8>, accounts: &[Listing]) -> Result<()> {
        let rows = decode_chunk(&chunk)?;
        let listed = rows.par_iter().filter(|it| is_among(&it.address, accounts));
        self.lanes.par_extend(listed.map(Account::lane));
        Ok(chunk.serialize(&mut self.chunks)?)
    }

    /// Writes to `out` the proof for `accounts` and their stakes.
    pub fn prove<W: Write>(self, accounts: Vec<Listing>, out: W) -> Result<W> {
        let (stakes, mut found) = (stakes_of(&self.lanes), Vec::new());
        self.each_chunk(|chunk| {
            let addresses = decode_chunk(&chunk)?.into_iter().map(|row| row.address);
            found.extend(addresses.filter(|it| stakes.contains(it) && !is_among(it, &accounts)));
            Ok(())
        })?;
        let found = Vec::from_iter(found.into_iter().map(|stake| (stake, None)));

        let mut writer =
            ReservesWriter::new(out, &self.checkpoint, &self.manifest, &accounts)?.showing(&found);
        self.each_chunk(|chunk| Ok(writer.add(chunk)?))?;
        Ok(writer.finish()?)
    }

    fn each_chunk(&self, mut each: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        let mut file = BufReader::new(&self.chunks);
        file.rewind()?;
        (self.manifest.iter()).try_for_each(|_| each(Vec::deserialize_reader(&mut file)?))
    }
}

/// Takes out of `reserves` any stakes of its accounts that it lists, and returns the sum of all that its `proof` shows.
pub fn take(reserves: &mut Reserves, network: &Network, proof: impl Read) -> Result<u128> {
    let stakes = stakes_of(&reserves.lanes);
    let mut accounts = reserves.accounts.iter();
    (reserves.holdings).retain(|_| accounts.next().is_some_and(|it| !stakes.contains(&it.0)));
    reserves.accounts.retain(|it| !stakes.contains(&it.0));
    Ok(Reserves::sum_shown(network, proof, &stakes)?)
}

fn stakes_of(lanes: &[Lane]) -> HashSet<Address> {
    lanes.par_iter().map(Lane::stake_address).collect()
}

fn is_among(address: &Address, accounts: &[Listing]) -> bool {
    accounts.binary_search_by_key(address, |it| it.0).is_ok()
}
