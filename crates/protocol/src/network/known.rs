//! What a process has learnt of a network since its genesis. It only grows, and all its threads share it.

use crate::{Committee, Network, Rosters};
use std::{
    fmt,
    sync::{Arc, Mutex, OnceLock, PoisonError, RwLock},
};

#[derive(Debug)]
pub(crate) struct Known {
    rosters: RwLock<Arc<Rosters>>,
    /// Every committee of those rosters. Each signature needs one, so they are found with no lock.
    founders: Link,
    /// Locked for as long as the chain is being extended.
    keeper: Mutex<Option<Keeper>>,
}

/// See [`Network::keep_rosters_with`].
pub(crate) struct Keeper(pub Box<Keep>);
type Keep = dyn Fn(&Network, &Rosters) + Send;

impl fmt::Debug for Keeper {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Keeper")
    }
}

#[derive(Debug)]
struct Link(Arc<Committee>, OnceLock<Box<Link>>);

impl Known {
    /// Begins with the genesis alone.
    pub fn new(rosters: Rosters) -> Self {
        Self {
            founders: Link(rosters.committee().clone(), OnceLock::new()),
            rosters: RwLock::new(rosters.into()),
            keeper: Mutex::default(),
        }
    }

    pub fn set_keeper(&self, keeper: Keeper) {
        *self.keeper.lock().unwrap_or_else(PoisonError::into_inner) = Some(keeper);
    }

    pub fn rosters(&self) -> Arc<Rosters> {
        let rosters = self.rosters.read();
        rosters.unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Oldest first.
    pub fn committees(&self) -> impl Iterator<Item = &Arc<Committee>> {
        self.links().map(|link| &link.0)
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        std::iter::successors(Some(&self.founders), |link| link.1.get().map(Box::as_ref))
    }

    /// Takes in the open rosters of `theirs` that come next. They are kept before any thread can verify by them.
    pub fn follow(&self, network: &Network, theirs: &Rosters) {
        let keeper = self.keeper.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut next, mut formed) = (self.rosters(), Vec::new());
        let before = next.number();
        for proved in theirs.open().iter().skip(before.into()) {
            Arc::make_mut(&mut next).learn(proved.clone());
            formed.push(next.committee().clone());
        }
        if next.number() == before {
            return;
        }
        if let Some(Keeper(keep)) = &*keeper {
            keep(network, &next);
        }

        let mut ours = self.rosters.write().unwrap_or_else(PoisonError::into_inner);
        *ours = next;
        for committee in formed {
            let last = self.links().last().expect("there are the founders");
            if last.0.number() < committee.number() {
                (last.1).get_or_init(|| Link(committee, OnceLock::new()).into());
            }
        }
    }
}
