//! Loading a validator from its disk. Each load from a private snapshot is held against a replay of the whole log.

use super::{Cluster, Party};
use lantern_protocol::encode;
use lantern_validator_rules::{Identity, PrivateSnapshot, Restore, Time};

impl Cluster {
    pub(super) fn restore(&mut self, validator: Party, identity: &Identity) -> Restore {
        let disk = self.disk(validator);
        let load = |private| {
            let restore = Restore::with_private(identity.clone(), disk.snapshot(), private, disk);
            restore?.load(disk, disk.end())
        };
        let whole = || {
            load(None).unwrap_or_else(|damaged| {
                panic!("validator {validator} cannot read what it wrote: {damaged}")
            })
        };
        let Some(private) = PrivateSnapshot::find(disk, disk.snapshot().as_ref()) else {
            return whole();
        };
        let [Ok(restore), Ok(copy)] = [private.clone(), private].map(|it| load(Some(it))) else {
            let restore = whole();
            self.reach("private_snapshot_damaged");
            return restore;
        };

        let now = self.time(validator);
        let pairs = summary(copy, now).into_iter().zip(summary(whole(), now));
        for ((what, private), (_, whole)) in pairs {
            assert_eq!(private, whole, "a private snapshot changed {what}");
        }
        self.reach("started_privately");
        restore
    }
}

fn summary(restore: Restore, now: Time) -> Vec<(&'static str, String)> {
    fn sorted(items: impl Iterator<Item = Vec<u8>>) -> String {
        format!("{:?}", std::collections::BTreeSet::from_iter(items))
    }
    let head = restore.head();
    let validator = restore.finish(now);
    let safety = validator.safety();
    let locks = safety.locks().iter().flat_map(|locked| locked.iter());
    let parked = (safety.parked().senders()).map(|lane| encode(&lane.slot(lane.first())));
    let life = (safety.life(), safety.life_stage(), safety.closed_turn());
    let ballots = Vec::from_iter(safety.cast_ballots());
    vec![
        ("the ledger", sorted(validator.accounts().map(encode))),
        ("the locks", sorted(locks.map(|lock| encode(&*lock)))),
        ("what is parked", sorted(parked)),
        ("the feed", validator.feed_digest().to_string()),
        ("the status", format!("{:?}", validator.status())),
        ("the snapshot", format!("{:?}", validator.snapshot())),
        ("the floors", format!("{:?}", safety.floors())),
        ("the life", format!("{life:?}")),
        ("the rosters", format!("{:?}", safety.rosters().rank())),
        ("the ballots", format!("{ballots:?}")),
        ("the running hash", format!("{head:?}")),
    ]
}
