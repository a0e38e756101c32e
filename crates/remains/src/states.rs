//! The states that a quorum signed, and their blobs. One store's damaged blob may be whole in another.

use crate::source::Source;
use lantern_protocol::{Account, Digest, Manifest, Network, State, decode, decode_chunk};
use std::{
    cmp::Reverse,
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
};

pub struct States<'a> {
    states: Vec<State>,
    genesis: &'a Path,
    blobs: HashMap<Digest, Vec<PathBuf>>,
}

impl<'a> States<'a> {
    pub fn new(network: &Network, genesis: &'a Path, sources: &[Source]) -> Self {
        let signed = sources.iter().flat_map(|it| it.checkpoints(network));
        let mut states = Vec::from_iter(signed.map(|checkpoint| checkpoint.claim.state));
        states.push(network.genesis().state);
        states.sort_by_key(|state| (Reverse(state.transfers), state.manifest));
        states.dedup();

        let mut blobs = HashMap::<_, Vec<_>>::new();
        for (name, path) in sources.iter().flat_map(|source| &source.blobs) {
            blobs.entry(*name).or_default().push(path.clone());
        }
        Self {
            states,
            genesis,
            blobs,
        }
    }

    /// All of them, and the genesis last.
    pub fn largest_first(&self) -> &[State] {
        &self.states
    }

    pub fn manifest(&self, state: &State) -> Option<Manifest> {
        decode(&self.blob(&state.manifest)?).ok()
    }

    pub fn chunk(&self, name: &Digest) -> Option<Vec<Account>> {
        decode_chunk(&self.blob(name)?).ok()
    }

    /// Every row that can be read of the checkpoints other than `base`.
    pub fn other_rows(&self, base: State) -> impl Iterator<Item = Account> {
        let others = (self.states.iter()).filter(move |it| **it != base && it.transfers > 0);
        let names = others.filter_map(|state| self.manifest(state)).flatten();
        names.filter_map(|name| self.chunk(&name)).flatten()
    }

    fn blob(&self, name: &Digest) -> Option<Vec<u8>> {
        let copies = self.blobs.get(name).into_iter().flatten().cloned();
        (copies.chain([self.genesis.join(name.to_string())]))
            .filter_map(|path| fs::read(path).ok())
            .find(|bytes| Digest::of(&[bytes]) == *name)
    }
}
