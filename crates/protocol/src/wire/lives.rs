//! What validators say of their lives. All of it came with version 6, and is used only once lineups are open.

use super::Report;
use crate::{Invalid, Life, Network, Position, ProvedRoster, Signed, Verify, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};

/// Claims, at most one for each seat, in rising order of seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claims(pub Vec<Signed<Life>>);

impl Verify for Claims {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        Signed::verify_all(network, &self.0)
    }
}

/// What a validator shows to whoever makes lineups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShownClaims {
    /// Its own claim, its floors and those that are about to be, if they are above the lineup that was named.
    pub claims: Claims,
    /// Whether that lineup names a life for its seat that it has never heard of.
    pub wants_own: bool,
    /// The number of its newest open roster. A maker that lacks that can use none of this.
    pub roster: u16,
}

/// How far a process has got towards voting, from the least that can be relied on to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LifeStage {
    /// Its store is empty, or known to be old.
    Lost,
    /// Nothing shows whether its store is whole.
    Doubting,
    /// The same, but it has its operator's word that the disk has not gone back.
    Vouched,
    /// Its store is whole, and it has yet to hear that no other process has taken its place.
    Restarting,
    /// It is admitted.
    Voting,
}

/// A validator's unsigned word on itself, and what it holds of the asker's seat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    /// Its stage.
    pub stage: LifeStage,
    /// The claim to the life that it runs in. There is none in life 0, or until a new life has been claimed.
    pub claim: Option<Signed<Life>>,
    /// Where its feed ends.
    pub position: Position,
    /// Whether its floors have durably reached every claim that it was sent.
    pub is_lodged: bool,
    /// The highest claim that it has taken for the asker's seat.
    pub your_claim: Option<Signed<Life>>,
    /// The latest position that it has seen that seat sign. The asker checks this, if it matters.
    pub your_end: Option<Signed<Position>>,
}

impl Verify for Survey {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        let mut claims = self.claim.iter().chain(&self.your_claim);
        claims.try_for_each(|claim| claim.verify(network))
    }
}

/// One page of what a validator passes on to a new life.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LifeReport {
    /// The life that it runs in.
    pub life: Life,
    /// Its stage.
    pub stage: LifeStage,
    /// All its floors. In place of the asker's own claim, it has the one that this replaced, if any.
    pub floors: Claims,
    /// The last turn in which it has signed a ballot, or an earlier life may have.
    pub turn: u64,
    /// The proof with the highest rank in its chain of rosters.
    pub roster: Option<ProvedRoster>,
    /// Its position, and the locks that it took before its floor for the asker rose.
    pub page: Report,
}

impl Verify for LifeReport {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        require(self.stage != LifeStage::Restarting, Invalid::Encoding)?;
        self.floors.verify(network)?;
        (self.roster.iter()).try_for_each(|proved| proved.verify(network))?;
        self.page.verify(network)
    }
}
