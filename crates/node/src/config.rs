//! A validator's settings. `deploy/validator.toml` explains each to an operator.

use crate::{
    Error,
    machine::{LEAST_DISK_BUDGET_MIB, default_disk_budget_mib},
};
use lantern_net::{FileError, read_toml, resolve_paths, write_toml};
use lantern_protocol::{Address, Backend, Network, ValidatorId};
use lantern_validator_rules::{Defences, DiskBudget};
use lantern_vault::VaultAddress;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU16, NonZeroU32},
    path::{Path, PathBuf},
};

/// A validator's settings. In a file, a relative path starts from that file's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network folder.
    pub network: PathBuf,
    /// The key file. Its key says which validator this is.
    pub key: PathBuf,
    /// The store's folder.
    pub store: PathBuf,
    /// The URL of the PostgreSQL database that anchors the log, or `none`. A real network needs one or the other.
    pub anchor: Option<String>,
    /// The file that shows, until the machine next boots, whether the store has gone back. By default it is in memory.
    pub witness: Option<PathBuf>,
    /// The operator's word that the disk never goes back. After a reboot it then counts itself, if it must.
    pub trust_disk: bool,
    /// Where peers, gateways and wallets connect.
    pub listen: SocketAddr,
    /// Where metrics, health and the account dump are served, to anyone who can reach it.
    pub admin: SocketAddr,
    /// The most disk that the store may use. A file that names none gets [`default_disk_budget_mib`].
    pub disk_budget_mib: NonZeroU32,
    /// Whether to keep the whole log for ever. The budget is then ignored.
    pub archive: bool,
    /// Where to copy every receipt before the log is pruned, or `none`. On a real network, only an archive may name neither.
    pub vault: Option<VaultAddress>,
    /// What checks signatures. `conservative` leaves out our own kernel, for ten times the work: `journal/decisions/own-verifier.md`.
    pub signatures: Backend,
    /// The keys of gateways that go before strangers when the validator is busy.
    pub gateways: Vec<Address>,
    /// Those of the `gateways` whose vouches it takes in place of senders' signatures. That saves a busy validator up to half its
    /// work. It is off since `f + 1` liars and such a gateway could spend anyone's money, where it otherwise takes a quorum. Turn
    /// it on only if no more cores can be had: `journal/decisions/safe-defaults.md`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub vouches_from: Vec<Address>,
    /// How many entries a second callers may have it log, beyond what listed gateways had certified themselves.
    #[serde(skip_serializing_if = "is_usual_rate")]
    pub deliveries_per_s: NonZeroU16,
    /// The seats from which it takes no entry, `f` at most. That ends their attack on checkpoints. It is empty since only an
    /// operator can tell who attacks. Fill it when `lantern status --checkpoints` names some: `journal/decisions/small-proofs.md`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub shun: BTreeSet<ValidatorId>,
    /// The most connections from strangers at once.
    pub max_strangers: NonZeroU16,
    /// How many threads move bytes. By default, one for every twelve cores, and at most four.
    pub io_threads: Option<NonZeroU16>,
    /// The most threads that check signatures. No more work at once than there are cores, which is also the default.
    pub verify_threads: Option<NonZeroU16>,
}

pub(crate) struct Threads {
    pub io: usize,
    pub verify: usize,
    pub lookup: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network".into(),
            key: "validator.key".into(),
            store: "store".into(),
            anchor: None,
            witness: None,
            trust_disk: false,
            listen: (Ipv4Addr::UNSPECIFIED, 7400).into(),
            admin: (Ipv4Addr::LOCALHOST, 7401).into(),
            disk_budget_mib: LEAST_DISK_BUDGET_MIB,
            archive: false,
            vault: None,
            signatures: Backend::default(),
            gateways: Vec::new(),
            vouches_from: Vec::new(),
            deliveries_per_s: Defences::default().deliveries_per_s,
            shun: BTreeSet::new(),
            max_strangers: const { NonZeroU16::new(256).unwrap() },
            io_threads: None,
            verify_threads: None,
        }
    }
}

/// An older build refuses a file that has the setting.
fn is_usual_rate(rate: &NonZeroU16) -> bool {
    *rate == Defences::default().deliveries_per_s
}

/// How many cores this thread may use now.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Config {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        let paths = [
            ("network", Some(&mut config.network)),
            ("key", Some(&mut config.key)),
            ("store", Some(&mut config.store)),
            ("witness", config.witness.as_mut()),
        ];
        resolve_paths(path, paths).map_err(|why| FileError::new(path, why))?;
        if let Some(key) = (config.vouches_from.iter()).find(|it| !config.gateways.contains(it)) {
            let why = format!("{key} is in `vouches_from`, so add it to `gateways` too");
            return Err(FileError::new(path, why));
        }
        if let Some(vault) = config.vault() {
            config.vault = Some(vault.clone().within(&path.with_file_name("")));
        }

        #[derive(Deserialize)]
        struct Named {
            disk_budget_mib: Option<NonZeroU32>,
        }
        if read_toml::<Named>(path)?.disk_budget_mib.is_none() {
            config.disk_budget_mib = default_disk_budget_mib(&config.store);
        }
        Ok(config)
    }

    /// The anchor's URL, if there is an anchor.
    pub(crate) fn anchor_url(&self) -> Option<&str> {
        self.anchor.as_deref().filter(|url| *url != "none")
    }

    /// The vault, if there is one.
    pub(crate) fn vault(&self) -> Option<&VaultAddress> {
        self.vault.as_ref().filter(|it| it.to_string() != "none")
    }

    /// Whether it takes vouches from the gateway at this `place` in `gateways`.
    pub(crate) fn takes_vouches_from(&self, place: usize) -> bool {
        (self.gateways.get(place)).is_some_and(|key| self.vouches_from.contains(key))
    }

    pub(crate) fn threads(&self) -> Threads {
        let cores = cores();
        let chosen =
            |count: Option<NonZeroU16>, default| count.map_or(default, |count| count.get().into());
        let verify = chosen(self.verify_threads, cores);
        Threads {
            io: chosen(self.io_threads, (cores / 12).clamp(1, 4)),
            verify,
            lookup: (verify / 2).clamp(2, 4),
        }
    }

    /// The disk budget in bytes, if there is one.
    pub(crate) fn budget(&self) -> Option<u64> {
        (!self.archive).then(|| u64::from(self.disk_budget_mib.get()) << 20)
    }

    /// Only a test network may have a budget that is too small to be safe.
    pub(crate) fn check_budget(&self, network: &Network) -> Result<(), Error> {
        let least = DiskBudget::least(network.parameters(), network.genesis().state.accounts);
        match self.budget().is_some_and(|budget| budget < least) && !network.genesis().test {
            true => Err(Error::SmallBudget(least.div_ceil(1 << 20))),
            false => Ok(()),
        }
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_toml(path, self)
    }
}

#[test]
fn the_example_file_shows_the_defaults() {
    assert_eq!(
        toml::from_str(include_str!("../../../deploy/validator.toml")),
        Ok(Config::default())
    );
}

/// With 40 million accounts, 150,000 transfers a second, and 33 liars among 100 that waste their own turns.
#[test]
fn at_the_full_load_the_default_budget_outlasts_liars_turns_for_years() {
    let parameters = lantern_protocol::Parameters::default();
    let bytes_per_second = 150_000.0 * 160.0;
    let turn = parameters.checkpoint_turn_ms as f64 / 1_000.0;
    let budget = DiskBudget::ordinary_part(Config::default().budget().unwrap());
    assert!(
        budget < Config::default().budget().unwrap(),
        "it holds its own voting reserve"
    );
    assert!(Config::default().budget() >= Some(DiskBudget::least(&parameters, 40_000_000)));
    let room = budget as f64 * 15.0 / 16.0 - 2.0 * 44.0 * 40e6;

    // A checkpoint falls due, waits for a turn to begin, and is made within that one.
    let usual = parameters.checkpoint_bytes as f64 / bytes_per_second + 1.5 * turn;
    let wasted_turns = ((room / bytes_per_second - usual) / turn).floor();
    let years = usual / 0.33_f64.powf(wasted_turns + 1.0) / (365.0 * 86_400.0);
    assert!(years > 10.0, "payments would pause every {years} years");
}

/// Bug Z3315. Z3311 is `the_binary_links_no_alpha_curve`.
#[test]
fn by_default_a_validator_checks_every_signature_itself() {
    let listed = lantern_protocol::SecretKey::from_seed(&[1; 32]).address();
    let config: Config = toml::from_str(&format!("gateways = [\"{listed}\"]")).unwrap();
    assert_eq!(config.signatures, Backend::Fast);
    assert!(!config.takes_vouches_from(0));
}

/// The settings that SIGHUP may change. Read them from `Hub::live`, since `Hub::config` has those of the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Live {
    /// The disk budget in bytes. An archive ignores it.
    pub budget: u64,
    pub defences: Defences,
}

impl Live {
    pub fn of(config: &Config) -> Self {
        Self {
            budget: u64::from(config.disk_budget_mib.get()) << 20,
            defences: Defences {
                deliveries_per_s: config.deliveries_per_s,
                shunned: config.shun.clone(),
            },
        }
    }
}
