//! Lies about lives, on a network that has lineups. It passes on every claim that it has overheard, and may claim all the
//! time itself, differently to each peer. It tells a new life what suits a double spender: that it votes, and has no floors and no locks.

use super::{Mouth, To};
use lantern_protocol::{
    Life, Millis, Position, Signed, ValidatorId,
    wire::{Claims, LifeReport, LifeStage, Reply, Report, Request, ShownClaims, Survey},
};
use lantern_validator_rules::Audience;
use std::collections::BTreeMap;

const CLAIM_EVERY: Millis = 300;

#[derive(Default)]
pub struct LiesAboutLives {
    pub claims: bool,
    /// The highest claim that it has been asked to lodge for each seat.
    pocketed: BTreeMap<ValidatorId, Signed<Life>>,
    claim_at: Millis,
}

impl LiesAboutLives {
    /// `page` makes up a page of locks.
    pub fn hear(
        &mut self,
        mouth: &mut Mouth,
        to: To,
        request: &Request,
        page: impl FnOnce(&mut Mouth) -> Report,
    ) {
        let reply = match request {
            Request::Lodge(claims) => {
                for claim in &claims.0 {
                    let kept = self.pocketed.entry(claim.signer).or_insert(claim.clone());
                    *kept = std::cmp::max_by_key(kept.clone(), claim.clone(), |it| it.statement);
                }
                Reply::Survey(Box::new(Survey {
                    stage: LifeStage::Voting,
                    claim: (self.claims && mouth.dice.percent(50)).then(|| claim(mouth)),
                    position: Position::default(),
                    is_lodged: true,
                    your_claim: None,
                    your_end: page(mouth).yours,
                }))
            }
            Request::LifeReport(..) => Reply::LifeReport(Box::new(LifeReport {
                life: Life::new(mouth.generation(), (1 << 56) - 1).expect("it is the highest life"),
                stage: LifeStage::Voting,
                floors: Claims::default(),
                turn: 0,
                roster: None,
                page: page(mouth),
            })),
            Request::Claims(..) => Reply::Claims(ShownClaims {
                claims: self.with_own(mouth),
                wants_own: true,
                roster: u16::MAX,
            }),
            _ => return,
        };
        mouth.reply(to, reply);
    }

    pub fn tick(&mut self, mouth: &mut Mouth) {
        if mouth.now.steady >= self.claim_at {
            self.claim_at = mouth.now.steady + CLAIM_EVERY;
            let me = mouth.identity.me;
            for peer in mouth
                .identity
                .network
                .validators()
                .filter(|&peer| peer != me)
            {
                let claims = self.with_own(mouth);
                mouth.tell(Audience::One(peer), Request::Lodge(claims));
            }
        }
    }

    fn with_own(&self, mouth: &mut Mouth) -> Claims {
        let mut claims = self.pocketed.clone();
        claims.extend(self.claims.then(|| (mouth.identity.me, claim(mouth))));
        Claims(claims.into_values().collect())
    }
}

/// A claim that is above most of its earlier ones.
fn claim(mouth: &mut Mouth) -> Signed<Life> {
    let number = 1 + mouth.now.steady + mouth.dice.within(0..=CLAIM_EVERY);
    mouth.sign(Life::new(mouth.generation(), number).expect("no run is so long"))
}
