//! The states that a quorum signed, and their blobs. One store's damaged blob may be whole in another.

use crate::{Sums, source::Source, unread::UnreadList};
use anyhow::{Result, ensure};
use lantern_protocol::{
    Account, Digest, Manifest, Millis, Network, State, Verify as _, decode, decode_chunk,
};
use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    fs,
    path::Path,
};

/// A state, and who signed it.
#[derive(Clone, Copy)]
pub struct Signed<'a> {
    pub state: State,
    /// The newest committee that did.
    pub committee: u16,
    /// When it was first cut.
    pub time: Millis,
    /// A file that has it.
    pub path: &'a Path,
}

pub struct States<'a> {
    ranked: Vec<Signed<'a>>,
    genesis: &'a Path,
    blobs: HashMap<Digest, Vec<&'a Path>>,
    /// The blobs of all the states, as far as their manifests are whole.
    named: HashSet<Digest>,
}

impl<'a> States<'a> {
    /// Fails if a newer committee's state cannot contain an older one's.
    pub fn new(
        network: &Network,
        genesis: &'a Path,
        sources: &'a [Source],
        unread: &mut UnreadList,
    ) -> Result<Self> {
        let mut ranked = Vec::<Signed>::new();
        for (path, checkpoint) in sources.iter().flat_map(|source| &source.checkpoints) {
            if let Err(invalid) = checkpoint.verify(network) {
                unread.add_invalid(path, invalid);
                continue;
            }
            let claim = checkpoint.claim;
            let (state, committee, time) = (claim.state, claim.lineup.committee, claim.time);
            match ranked.iter_mut().find(|it| it.state == state) {
                Some(it) => {
                    (it.committee, it.time) = (committee.max(it.committee), time.min(it.time))
                }
                None => ranked.push(Signed {
                    state,
                    committee,
                    time,
                    path,
                }),
            }
        }
        ranked.sort_by_key(|it| Reverse((it.committee, it.state.transfers)));
        let state = network.genesis().state;
        if ranked.last().is_none_or(|last| last.state != state) {
            ranked.push(Signed {
                state,
                committee: 0,
                time: 0,
                path: genesis,
            });
        }
        for [newer, older] in ranked.array_windows() {
            newer.contains(older.path, newer.state.transfers > older.state.transfers)?;
        }

        let mut blobs = HashMap::<_, Vec<_>>::new();
        for (name, path) in sources.iter().flat_map(Source::blobs) {
            blobs.entry(name).or_default().push(path);
        }
        let mut states = Self {
            ranked,
            genesis,
            blobs,
            named: HashSet::new(),
        };
        let names = states.ranked.iter().flat_map(|Signed { state, .. }| {
            (states.manifest(state).into_iter().flatten()).chain([state.manifest])
        });
        states.named = names.collect();
        Ok(states)
    }

    /// All of them: the newest committee's first, since retired keys can sign any size, and then the largest. The genesis is last.
    pub fn ranked(&self) -> &[Signed<'a>] {
        &self.ranked
    }

    pub fn names(&self, blob: &Digest) -> bool {
        self.named.contains(blob)
    }

    pub fn manifest(&self, state: &State) -> Option<Manifest> {
        decode(&self.blob(&state.manifest)?).ok()
    }

    pub fn chunk(&self, name: &Digest) -> Option<Vec<Account>> {
        decode_chunk(&self.blob(name)?).ok()
    }

    /// Every row that can be read of a checkpoint. It is named as unread unless those are all.
    pub fn rows(&self, signed: &Signed, unread: &mut UnreadList) -> impl Iterator<Item = Account> {
        // Where the manifest cannot be read, neither can the chunk of that name.
        let names = (self.manifest(&signed.state)).unwrap_or(vec![signed.state.manifest]);
        names.into_iter().flat_map(move |name| {
            self.chunk(&name).unwrap_or_else(|| {
                unread.add(signed.path, "no source has all the blobs of its checkpoint");
                Vec::new()
            })
        })
    }

    /// Whether `state` is whole, and is a ledger at all. One that no honest validator signed could be anything.
    pub fn adds_up(&self, network: &Network, state: &State) -> bool {
        let mut sums = Sums::default();
        let add = |name: &Digest| self.chunk(name).is_some_and(|rows| sums.add(&rows).is_ok());
        (self.manifest(state)).is_some_and(|names| names.iter().all(add))
            && sums.check(network, state).is_ok()
    }

    fn blob(&self, name: &Digest) -> Option<Vec<u8>> {
        let own = self.genesis.join(name.to_string());
        let copies = self.blobs.get(name).into_iter().flatten().copied();
        (copies.chain([own.as_path()]))
            .filter_map(|path| fs::read(path).ok())
            .find(|bytes| Digest::of(&[bytes]) == *name)
    }
}

impl Signed<'_> {
    /// Fails unless it `is_so` that this contains what the `other` file proves.
    pub fn contains(&self, other: &Path, is_so: bool) -> Result<()> {
        ensure!(
            is_so,
            "the checkpoint in {} cannot contain what {} proves, so the sources hold two histories; leave one out",
            self.path.display(),
            other.display()
        );
        Ok(())
    }
}
