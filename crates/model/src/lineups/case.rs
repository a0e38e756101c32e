//! What the attacker has to work with, and the rules that can be weakened.

/// One rule that is removed, or one assumption that is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A process signs a lineup that names another life. To an attacker that is `IgnoresFloors`, since it can leave the seat out.
    VotesInAnyLife,
    /// A process signs a lineup that is below its floors.
    IgnoresFloors,
    /// A new life does not take on the locks in its reports.
    AdoptsNoLocks,
    /// A new life does not take on the floors in its reports.
    AdoptsNoFloors,
    /// A report counts though its life is below the asker's floor.
    CountsSupersededReports,
    /// `r - 1` reports are enough.
    OneReportFewer,
    /// Count a takes reports from peers that do not vote.
    CountsUnadmitted,
    /// A predecessor reports to its successor.
    CountsOwnSeat,
    /// Two processes can pick one life.
    NoNonce,
    /// A read's barriers need not pass the floors.
    BarriersIgnoreLineups,
    /// A lineup can name a life above those of its committee's key.
    OutPassesLaterKeys,
    /// A vote counts in any committee that has its key.
    VotesNameNoRoster,
    /// Reports from the keys of two committees add up.
    ReportsOfAnyRoster,
    /// A new key votes at once.
    NewcomerNotAdmitted,
    /// A past committee has `f + 1` hostile keys.
    OneLiarMoreInARoster,
    /// Count b needs every peer but one.
    OneMayBeMissing,
    /// Reports are not preceded by lodging the lineup. All of its lives were known before the first question.
    OneRound,
    /// The same, and a life may answer that began later.
    NoOneMoment,
    /// Count c takes reports from doubters that have no word.
    WordCountsDoubters,
    /// A lost process asks and answers as a doubter does.
    LostCountsAsDoubter,
    /// A word admits a life with no reports.
    TrustTellsNobody,
    /// A peer reports to a life that is below its floor.
    AcceptsLowerClaims,
    /// An operator's word is false.
    FalseWord,
    /// An exact clone passes for whole.
    CloneKeepsLife,
    /// A lost process that crashes has a store that is no longer empty, and comes back in doubt.
    CrashEndsLoss,
    /// A store's next life may pass over another store's, and the word is believed all the same.
    WordIgnoresTwins,
    /// The same, but the word ends if a peer shows the floor that it had.
    NoJump,
    /// Jumps can [tie](Case::ties), and a report does not show the floor that the asker's claim replaced.
    JumpsTie,
    /// A lost store may take both rounds, and count `2f + 1` voters once every seat has answered. That is below `r` among `3f + 2`.
    FewerVotersBesideEveryone,
    /// The word that a disk has not gone back still counts once its store has a new key.
    NewKeyIsNoJump,
    /// A store whose files are copies may use count b.
    CopyCountsDoubters,
}

/// What the attacker has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// How many seats there are.
    pub n: usize,
    /// New lives, besides the first of each new key.
    pub lives: usize,
    /// Rosters that each replace one key.
    pub rosters: usize,
    /// Whether each start is a step. Otherwise all lives run side by side from the beginning, on empty disks.
    pub starts: bool,
    /// Whether a process may start beside another of its seat.
    pub twins: bool,
    /// If doubts are modelled: how many seats may be impaired at once.
    pub impaired: Option<usize>,
    /// Whether a process that knows of its loss counts as impaired.
    pub lost_is_impaired: bool,
    /// Whether an operator may say `trust --alone`.
    pub trust: bool,
    /// There is also a word that says only that this disk has not gone back. Twins may have voted, and may start at any time.
    pub word_is_of_disk: bool,
    /// Two stores that jump from one floor may land so near that the lower one's next step passes the other.
    pub ties: bool,
    /// A new key may start on its predecessor's store.
    pub keeps_store: bool,
    /// Whether a process may start in doubt on a disk that has gone back.
    pub old_disks: bool,
    /// Whether each of those is a copy of the files, and so knows that it may have.
    pub copies: bool,
    /// A lodging, its reports and the admission are one step. A later report could only bind the asker further.
    pub at_once: bool,
    /// The second quorum is of read barriers, begun after the first is complete.
    pub read: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
    /// Whether to skip states in which a needed signature is already refused. That changes no verdict, and a test compares the two.
    pub prunes: bool,
}

impl Case {
    /// Twins, and lost or old disks, all at once. Only count a admits.
    pub fn twins(n: usize, lives: usize) -> Self {
        Self {
            n,
            lives,
            rosters: 0,
            starts: false,
            twins: true,
            impaired: None,
            lost_is_impaired: true,
            trust: false,
            word_is_of_disk: false,
            ties: false,
            keeps_store: false,
            old_disks: true,
            copies: false,
            at_once: false,
            read: false,
            flaw: None,
            prunes: true,
        }
    }

    /// Reboots and count b as well, while at most `f` seats are impaired.
    pub fn doubts(n: usize, lives: usize) -> Self {
        let twins = Self::twins(n, lives);
        Self {
            starts: true,
            impaired: Some(twins.f()),
            ..twins
        }
    }

    /// Count c as well, with `trust --alone`.
    pub fn alone(n: usize, lives: usize) -> Self {
        Self {
            trust: true,
            ..Self::doubts(n, lives)
        }
    }

    /// Count c with either word.
    pub fn words(n: usize, lives: usize) -> Self {
        Self {
            word_is_of_disk: true,
            ..Self::alone(n, lives)
        }
    }

    /// The same, with so many `rosters` that each replace a key.
    pub fn new_keys(self, rosters: usize) -> Self {
        Self { rosters, ..self }
    }

    /// The same, where a new key may start on its predecessor's store.
    pub fn on_kept_stores(self) -> Self {
        Self {
            keeps_store: true,
            ..self
        }
    }

    /// The same, where jumps may tie.
    pub fn tying(self) -> Self {
        Self { ties: true, ..self }
    }

    /// The same, with a read in place of the rival transfer.
    pub fn reads(self) -> Self {
        Self { read: true, ..self }
    }

    /// The same, with one process at a time in each seat.
    pub fn no_twins(self) -> Self {
        Self {
            twins: false,
            ..self
        }
    }

    /// The same, with both rounds of a doubt in one step.
    pub fn at_once(self) -> Self {
        Self {
            at_once: true,
            ..self
        }
    }

    /// The same, with a `flaw`.
    pub fn with(self, flaw: Flaw) -> Self {
        Self {
            flaw: Some(flaw),
            ..self
        }
    }

    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn f(&self) -> usize {
        (self.n - 1) / 3
    }

    pub(super) fn has_one_round(&self) -> bool {
        self.has(Flaw::OneRound) || self.has(Flaw::NoOneMoment)
    }

    pub(super) fn may_tie(&self) -> bool {
        self.ties || self.has(Flaw::JumpsTie)
    }

    /// `r`.
    pub(super) fn reports_needed(&self) -> usize {
        (self.n + self.f()) / 2 + 1 - usize::from(self.has(Flaw::OneReportFewer))
    }
}
