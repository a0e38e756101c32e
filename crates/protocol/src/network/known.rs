//! What a process has learnt of a network since its genesis. It only grows, and all its threads share it.

use crate::{Committee, Rosters};
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

#[derive(Debug)]
pub(crate) struct Known {
    rosters: RwLock<Arc<Rosters>>,
    /// Every committee of those rosters. Each signature needs one, so they are found with no lock.
    founders: Link,
}

#[derive(Debug)]
struct Link(Arc<Committee>, OnceLock<Box<Link>>);

impl Known {
    /// Begins with the genesis alone.
    pub fn new(rosters: Rosters) -> Self {
        Self {
            founders: Link(rosters.committee().clone(), OnceLock::new()),
            rosters: RwLock::new(rosters.into()),
        }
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

    /// Takes in the open rosters of `theirs` that come next.
    pub fn follow(&self, theirs: &Rosters) {
        let mut ours = self.rosters.write().unwrap_or_else(PoisonError::into_inner);
        for proved in theirs.open().iter().skip(ours.open().len()) {
            Arc::make_mut(&mut ours).learn(proved.clone());
            let last = self.links().last().expect("there are the founders");
            if last.0.number() < ours.committee().number() {
                (last.1).get_or_init(|| Link(ours.committee().clone(), OnceLock::new()).into());
            }
        }
    }
}
