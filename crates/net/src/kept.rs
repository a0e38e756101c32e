//! Where a process keeps what it learns of a network: the rosters, and the keys for short receipts.
//!
//! That is the network folder. If it may not write there, as no packaged service may, it is `lantern/NETWORK-ID` in its user's
//! state. All of it proves itself, so both places are read, and neither is trusted.

use crate::{FileError, NetworkFolder, make_folder, read_json_if_there, write_json};
use lantern_protocol::{Digest, Network, Rosters, api::RosterList};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    env,
    fmt::Display,
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

pub(crate) const ROSTERS: &str = "rosters.json";

/// How long a process waits for another that writes to the same folder. That one may be paused, or another user's.
const TURN: Duration = Duration::from_millis(500);

/// The folder in which this user's programs keep what they must remember, by the XDG convention. A unit's own folder stands for
/// its home, which it is for any user that has one.
fn state_folder() -> Option<PathBuf> {
    let first = |name| env::split_paths(&env::var_os(name)?).find(|it| it.is_absolute());
    let home = || first("STATE_DIRECTORY").or_else(env::home_dir);
    let state = first("XDG_STATE_HOME").or_else(|| Some(home()?.join(".local/state")));
    Some(state?.join("lantern"))
}

/// The two places, for one network.
#[derive(Clone, Debug)]
pub struct Kept {
    network: Digest,
    folder: PathBuf,
    own: Option<PathBuf>,
}

impl Kept {
    /// For the `network` that was loaded from `folder`.
    pub fn of(folder: &Path, network: &Network) -> Self {
        Self {
            network: network.id(),
            folder: folder.into(),
            own: state_folder().map(|state| state.join(network.id().to_string())),
        }
    }

    /// Each file of this `name` that is there. The network folder's comes first.
    pub fn files(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        let places = [&self.folder].into_iter().chain(&self.own);
        places
            .map(move |place| place.join(name))
            .filter(|path| path.exists())
    }

    /// Gives `learn` what each of [those](Self::files) holds. Returns what is wrong with them.
    pub fn read<T: DeserializeOwned, E: Display>(
        &self,
        name: &str,
        mut learn: impl FnMut(T) -> Result<(), E>,
    ) -> Vec<FileError> {
        let read = |path: PathBuf| {
            let learnt = read_json_if_there(&path)?.map_or(Ok(()), &mut learn);
            learnt.map_err(|error| FileError::new(&path, error))
        };
        Vec::from_iter(self.files(name).map(read).filter_map(Result::err))
    }

    /// Durably writes the `news`, if there is any. Processes that share the folder take turns, so that may compare with what is saved.
    pub fn write<T: Serialize>(&self, name: &str, news: impl FnOnce() -> Option<T>) {
        let _turn = take_turn(&self.folder);
        let Some(news) = news() else { return };
        let write_in = |place: &Path| write_json(&place.join(name), &news);

        let in_folder = NetworkFolder::read_genesis(&self.folder).and_then(|there| {
            let taken = || FileError::new(&self.folder, "this is now another network's folder");
            (there.id() == self.network)
                .then_some(())
                .ok_or_else(taken)?;
            write_in(&self.folder)
        });
        let written = in_folder.or_else(|refusal| {
            let own = self.own.as_ref().ok_or(refusal)?;
            make_folder(own).map_err(|error| FileError::new(own, error))?;
            write_in(own)
        });
        if let Err(error) = written {
            tracing::error!(%error, "cannot save {name}, so a restart forgets what is new; set XDG_STATE_HOME to a folder that this user may write");
        }
    }

    /// Has `network` learn the saved rosters. They are only a copy, so what is damaged is fetched again.
    pub fn load_rosters(&self, network: &Network) -> Vec<FileError> {
        self.read(ROSTERS, |list: RosterList| network.learn(list.rosters))
    }

    /// Saves `rosters`, unless as many are saved.
    pub(crate) fn save_rosters(&self, network: &Network, rosters: &Rosters) {
        self.write(ROSTERS, || {
            let saved = network.at_genesis();
            self.load_rosters(&saved);
            (saved.rosters().number() < rosters.number()).then(|| RosterList {
                rosters: rosters.open().to_vec(),
            })
        });
    }
}

fn take_turn(folder: &Path) -> Option<File> {
    let (folder, began) = (File::open(folder).ok()?, Instant::now());
    while matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < TURN {
        std::thread::sleep(TURN / 100);
    }
    Some(folder)
}
