//! What a validator counts. Each name is also that of a metric.

/// A path that is worth counting. Operators watch these, and the simulator must reach them all.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// It voted on a batch.
    Voted,
    /// It accepted, again, a transfer that it had settled.
    Revoted,
    /// It parked a certified transfer.
    Parked,
    /// It settled a parked one.
    Woke,
    /// A certificate beat its own lock.
    Beaten,
    /// It learnt that an opening may block a payment.
    Blocked,
    /// It got a certificate for an opening whose base had been spent past. More than `f` validators are faulty.
    ImpossibleOpening,
    /// It learnt that a slot is contested.
    Contested,
    /// It sent overdue transfers to the collectors.
    Overdue,
    /// As a collector, it got a certificate for overdue transfers.
    Finished,
    /// It fetched an entry that it lacked.
    Fetched,
    /// It saw from an entry's certified set that it need not fetch it.
    Unfetched,
    /// A peer did not send the entries or blobs that it had listed.
    Stalled,
    /// It dropped a certificate, to be fetched later, because too much is parked or its disk is full, or its caller is metered or shunned.
    Shed,
    /// It sent a relayed message through a gateway.
    Relayed,
    /// A read skipped a contested lock.
    Skipped,
    /// A peer showed it a position beyond its own disk.
    OldDisk,
    /// It was paused for long, or its clock jumped, so it asks its peers whether it is a snapshot.
    Paused,
    /// It began to recover.
    Recovering,
    /// It doubts its disk, and so do peers, or too few have reported for long.
    DoubtLasts,
    /// Another process has taken its key while it ran. The driver must not load it again.
    GaveWay,
    /// It refused a peer's report, which had a lock that no honest validator can hold.
    ReportRefused,
    /// It adopted a peer's lock.
    Adopted,
    /// It will vote for neither of two transfers.
    Silenced,
    /// It began to vote.
    Joined,
    /// It proposed a cut.
    Proposed,
    /// It signed the state at a cut.
    Endorsed,
    /// A state that it computed became a checkpoint.
    Checkpointed,
    /// No checkpoint came, so it kept a state of its own for the next start.
    KeptPrivately,
    /// It began to fetch a checkpoint.
    Installing,
    /// It installed one.
    Installed,
    /// It fetched one that its ledger held already, and so only moved its snapshot.
    Rebased,
    /// It fetched one that lacks transfers of its own checkpoint, or does not add up to the supply, and refused it.
    Forked,
}

impl Event {
    /// Every event.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Its name, in snake case.
    pub fn name(self) -> &'static str {
        self.into()
    }
}
