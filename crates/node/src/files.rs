//! A validator's files, as its commands and its process open them.

use crate::{
    Config, Error, Problem, archive, database::Database, disk::mend, machine, salvage::Salvage,
    volume, witness::WitnessFile, writer,
};
use lantern_net::{Dialer, KeyFile, NetworkFolder};
use lantern_protocol::{Digest, Millis, Protocol, SecretKey, time::WallTime};
use lantern_store::{Setup, Store};
use lantern_validator_rules::{Identity, PARKED_BYTES, Record, records_of_leaving};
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
    /// Whether the network folder or the store shows that version 2 is open. A key file then ties its key to no anchor.
    pub has_lineups: bool,
    /// The anchor that the settings name, and the name of the one in the key file.
    pub anchor: Option<Database>,
    pub enrolled_in: Option<String>,
    /// See [`KeyFile::least_leaving`].
    pub least_leaving: Millis,
}

impl Files {
    pub fn load(config: &Config) -> Result<Self, Error> {
        archive::check(config)?;
        let folder = NetworkFolder::load_to_serve(&config.network)?;
        let network = Arc::new(
            folder
                .network
                .clone()
                .with_backend(config.signatures)
                .with_signature_cache(SIGNATURE_CACHE),
        );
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

        let key_file = KeyFile::load(&config.key)?;
        volume::check(config, &key_file)?;
        let rosters = NetworkFolder::load_rosters(&config.network, &network);
        let has_lineups = rosters.protocol() >= Protocol::LINEUPS || setup.is_raised();
        let anchor = Database::of(config, &network, &key_file, has_lineups)?;
        let enrolled_in = key_file.anchor().filter(|_| !has_lineups).map(Into::into);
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
            has_lineups,
            anchor,
            enrolled_in,
            least_leaving: key_file.least_leaving(),
        })
    }

    /// A key that names an anchor may be used with no other, and not without one.
    pub fn check_not_enrolled_elsewhere(&self) -> Result<(), Problem> {
        let named = self.anchor.as_ref().map(Database::name);
        match &self.enrolled_in {
            Some(name) if named.as_ref() != Some(name) => Err(Problem::Elsewhere(name.clone())),
            _ => Ok(()),
        }
    }

    pub fn check_may_run(&self, config: &Config) -> Result<(), Problem> {
        self.check_not_enrolled_elsewhere()?;
        self.check_anchor_is_chosen(config)?;
        match (&self.anchor, &self.enrolled_in) {
            _ if self.has_lineups => Ok(()),
            (Some(database), None) => Err(Problem::Unenrolled(database.name())),
            (Some(database), _) if database.enrolled_after.is_none() => Err(Problem::Undated),
            _ => Ok(()),
        }
    }

    /// Refuses a command that ties a key to an anchor or frees it, once there is no such tie.
    pub fn check_has_enrolments(&self) -> Result<(), Problem> {
        (!self.has_lineups).then_some(()).ok_or(Problem::Obsolete)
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

    /// [`Self::seats`], less its own.
    pub fn peers(
        &self,
        config: &Config,
        store: &Store,
        identity: Option<&SecretKey>,
    ) -> Result<Vec<Dialer>, Error> {
        let mut seats = self.seats(config, store, identity)?;
        seats.remove(self.identity.me.into());
        Ok(seats)
    }

    /// A dialer for each validator, which follows the rosters in the network folder and in a stopped validator's `store`.
    pub fn seats(
        &self,
        config: &Config,
        store: &Store,
        identity: Option<&SecretKey>,
    ) -> Result<Vec<Dialer>, Error> {
        let network = &self.identity.network;
        let mut rosters = NetworkFolder::load_rosters(&config.network, network);
        rosters.learn_all(Salvage::new(config, store).rosters());
        Ok(Vec::from_iter(network.validators().map(|seat| {
            let dialer = self.folder.dialer(seat, identity);
            dialer.follow(&rosters, seat);
            dialer
        })))
    }

    pub fn witness(&self, config: &Config) -> Result<WitnessFile, Error> {
        WitnessFile::open(config, &self.identity.network, self.setup.owner)
    }
}

/// Makes the next start recover.
pub(crate) fn declare_old(config: &Config, store: &Store) -> Result<(), Error> {
    declare(config, store, &[Record::Suspect])
}

/// Makes the next start recover, and lets it do so with no anchor.
pub(crate) fn declare_unanchored(
    config: &Config,
    store: &Store,
    left_at: WallTime,
) -> Result<(), Error> {
    declare(config, store, &records_of_leaving(left_at))
}

/// Lets an enrolment pass every copy that has begun `until` then.
pub(crate) fn declare_alone(config: &Config, store: &Store, until: WallTime) -> Result<(), Error> {
    declare(config, store, &[Record::Alone(until)])
}

fn declare(config: &Config, store: &Store, records: &[Record]) -> Result<(), Error> {
    Salvage::new(config, store).open()?;
    Ok((records.iter()).try_for_each(|one| record(store, one).map(drop))?)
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
