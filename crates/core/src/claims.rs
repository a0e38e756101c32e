//! Making lineups. Gateways, collectors and proposers all do it alike.

use lantern_protocol::{Committee, Life, Lineup, Signed, ValidatorId, wire::Claims};

/// The newest committee, the highest claim that is known for each of its keys, and the lineup that names them.
///
/// Nobody is left out of it. A higher life passes every floor that a lower one does, so no claim can make a lineup worse, except
/// for the claim's own seat.
#[derive(Clone, Debug)]
pub struct LineupMaker {
    claims: Vec<Option<Signed<Life>>>,
    lineup: Lineup,
}

impl LineupMaker {
    /// One that knows of no claim, and so names the lowest life of each key in `committee`.
    pub fn new(committee: &Committee) -> Self {
        let seats = 0..committee.members().len() as ValidatorId;
        Self {
            claims: vec![None; seats.len()],
            lineup: Lineup::new(
                committee.number(),
                seats.map(|it| committee.lowest_life(it)),
            ),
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

    /// Turns to `committee`, if that is later. Returns whether it was.
    pub fn follow(&mut self, committee: &Committee) -> bool {
        let is_later = committee.number() > self.lineup.committee();
        if is_later {
            let before = std::mem::replace(self, Self::new(committee));
            self.merge(&before);
        }
        is_later
    }

    /// Takes in verified `claims`.
    pub fn learn(&mut self, claims: &Claims) {
        self.take(&claims.0);
    }

    /// Takes in the claims that `other` knows.
    pub fn merge(&mut self, other: &Self) {
        self.take(other.claims.iter().flatten());
    }

    fn take<'a>(&mut self, claims: impl IntoIterator<Item = &'a Signed<Life>>) {
        let mut is_news = false;
        for claim in claims {
            let named = self.lineup.life(claim.signer);
            if claim.statement > named && claim.statement.generation() == named.generation() {
                self.claims[usize::from(claim.signer)] = Some(claim.clone());
                is_news = true;
            }
        }
        if is_news {
            let life = |(seat, claim): (_, &Option<Signed<Life>>)| {
                (claim.as_ref()).map_or(self.lineup.life(seat), |it| it.statement)
            };
            self.lineup = Lineup::new(self.lineup.committee(), (0..).zip(&self.claims).map(life));
        }
    }
}
