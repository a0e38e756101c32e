//! A validator's files, as its commands and its process open them.

use crate::{
    Config, Error, Problem, archive, database::Database, disk::mend, machine, volume,
    witness::WitnessFile, writer,
};
use lantern_net::{KeyFile, NetworkFolder};
use lantern_protocol::Digest;
use lantern_store::{Setup, Store};
use lantern_validator_rules::{Identity, PARKED_BYTES, Record};
use std::sync::Arc;

/// How many good signatures are remembered: several seconds of the fullest load.
const SIGNATURE_CACHE: usize = 1 << 20;

/// The log is pruned a segment at a time. This is about a second of the fullest load.
pub(crate) const LARGEST_SEGMENT: u64 = 32 << 20;

/// What the files that a [`Config`] names say.
pub(crate) struct Files {
    pub folder: NetworkFolder,
    pub identity: Identity,
    pub setup: Setup,
    /// The anchor that the settings name.
    pub anchor: Option<Database>,
}

impl Files {
    /// As [`Self::load`]. But a key that is not known may be a newcomer's, so the other validators are then asked for the rosters.
    pub async fn load_or_fetch(config: &Config) -> Result<Self, Error> {
        match Self::load(config) {
            Err(Error::NotInCommittee(_)) => {
                NetworkFolder::load(&config.network)?.fetch_rosters().await;
                Self::load(config)
            }
            files => files,
        }
    }

    pub fn load(config: &Config) -> Result<Self, Error> {
        archive::check(config)?;
        let mut folder = NetworkFolder::load(&config.network)?;
        let network = Arc::new(
            folder
                .network
                .clone()
                .with_backend(config.signatures)
                .with_signature_cache(SIGNATURE_CACHE),
        );
        // What its dialers learn goes through the rules, before any other thread acts on it.
        folder.network = network.apart();
        let key = KeyFile::load_for(&config.key, &network)?;
        let committee = network.committee();
        let me = committee.validator(&key.address());
        let me = me.ok_or_else(|| match committee.holder_of(&key.address()) {
            Some(_) => Error::Retired(key.address()),
            None => Error::NotInCommittee(key.address()),
        })?;
        // A store is a seat's, so that a new key can go on with its predecessor's.
        let founder = network.genesis().validators[usize::from(me)].key;
        crate::defences::check(config, &network, me)?;
        let setup = Setup {
            folder: config.store.clone(),
            owner: Digest::of(&[&network.id().0, &founder.0]),
            genesis_state: NetworkFolder::state(&config.network),
            // Pruning frees whole segments, so a small budget needs small ones.
            segment_bytes: config
                .budget()
                .map_or(LARGEST_SEGMENT, |bytes| LARGEST_SEGMENT.min(bytes / 64))
                as u32,
        };

        // A store of today's format has seen version 2 open, though the folder may lack that roster.
        if !setup.is_current() {
            folder.check_rules(&config.network)?;
        }
        volume::check(config, &KeyFile::load(&config.key)?)?;
        let anchor = (config.anchor_url()).map(|url| Database::at(url, &network, key.address()));
        let anchor = anchor.transpose()?;
        let identity = Identity {
            network,
            me,
            key: key.with_aws_lc(),
            entropy: rand::random(),
            parked_bytes: PARKED_BYTES,
            memory_bytes: machine::memory(),
        };
        Ok(Self {
            folder,
            identity,
            setup,
            anchor,
        })
    }

    /// On a real network, a validator does without an anchor only on its operator's word.
    pub fn check_anchor_is_chosen(&self, config: &Config) -> Result<(), Problem> {
        match config.anchor.is_some() || self.identity.network.genesis().test {
            true => Ok(()),
            false => Err(Problem::Unchosen),
        }
    }

    /// On a real network, receipts are pruned with no copy only on the operator's word.
    pub fn check_receipts_are_chosen(&self, config: &Config) -> Result<(), Error> {
        match config.vault.is_some() || config.archive || self.identity.network.genesis().test {
            true => Ok(()),
            false => Err(Error::ReceiptsUnchosen),
        }
    }

    pub fn witness(&self, config: &Config) -> Result<WitnessFile, Error> {
        WitnessFile::open(config, &self.identity.network, self.setup.owner)
    }
}

/// Appends one record, and returns the end of the log.
pub(crate) fn record(store: &Store, record: &Record) -> Result<u64, lantern_store::Error> {
    mend(store)?;
    let mut log = store.open_log()?;
    writer::append(&mut log, record);
    log.sync()?;
    Ok(log.end())
}

#[test]
fn aws_lc_makes_the_same_signatures() {
    for byte in 0..=u8::MAX {
        let usual = lantern_protocol::SecretKey::from_seed(&[byte; 32]);
        let quick = usual.clone().with_aws_lc();
        let message = vec![byte; byte.into()];
        assert_eq!(usual.address(), quick.address());
        assert_eq!(usual.sign("test", &message), quick.sign("test", &message));
    }
}
