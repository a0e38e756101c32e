//! Making lineups. Gateways, collectors and proposers all do it alike.

use lantern_protocol::{Life, Lineup, Network, Signed, ValidatorId, wire::Claims};

/// The highest claim that is known for each seat, and the lineup that names them.
///
/// Nobody is left out of it. A higher life passes every floor that a lower one does, so no claim can make a lineup worse, except
/// for the claim's own seat.
#[derive(Clone, Debug)]
pub struct LineupMaker {
    claims: Vec<Option<Signed<Life>>>,
    lineup: Lineup,
}

impl LineupMaker {
    /// One that knows of no claim, and so makes the zero lineup.
    pub fn new(network: &Network) -> Self {
        Self {
            claims: vec![None; network.size()],
            lineup: Lineup::ZERO,
        }
    }

    /// The lineup to name now.
    pub fn lineup(&self) -> &Lineup {
        &self.lineup
    }

    /// The claim to the life that it names for `seat`.
    pub fn claim(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        self.claims[usize::from(seat)].as_ref()
    }

    /// Takes in verified `claims`.
    pub fn learn(&mut self, claims: &Claims) {
        self.take(&claims.0);
    }

    /// Takes in all that `other` knows.
    pub fn merge(&mut self, other: &Self) {
        self.take(other.claims.iter().flatten());
    }

    fn take<'a>(&mut self, claims: impl IntoIterator<Item = &'a Signed<Life>>) {
        let mut is_news = false;
        for claim in claims {
            if claim.statement > self.lineup.life(claim.signer) {
                self.claims[usize::from(claim.signer)] = Some(claim.clone());
                is_news = true;
            }
        }
        if is_news {
            let life =
                |claim: &Option<Signed<Life>>| claim.as_ref().map_or(Life::ZERO, |it| it.statement);
            self.lineup = Lineup::new(self.lineup.committee(), self.claims.iter().map(life));
        }
    }
}
