//! Tells another kind of lie every few seconds, so that whatever trust it earns is soon abused.

use super::{Kind, Lie, Mouth, To};
use lantern_protocol::{
    Millis,
    wire::{Reply, Request, RequestFrame},
};
use lantern_validator_rules::Audience;

pub struct Fickle {
    lie: Box<dyn Lie>,
    until: Millis,
}

impl Default for Fickle {
    fn default() -> Self {
        Self {
            lie: Kind::SignsEverything.lie(),
            until: 0,
        }
    }
}

impl Lie for Fickle {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        self.lie.hear(mouth, to, request);
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        self.lie.reply(mouth, to, reply);
    }

    fn ask(&mut self, mouth: &mut Mouth, audience: Audience, ask: RequestFrame) {
        self.lie.ask(mouth, audience, ask);
    }

    fn tick(&mut self, mouth: &mut Mouth) {
        if mouth.now.steady >= self.until {
            let mut others = Kind::ALL.to_vec();
            others.retain(|kind| *kind != Kind::Fickle && !kind.claims_lives());
            self.lie = mouth.dice.pick(&others).lie();
            self.until = mouth.now.steady + mouth.dice.within(1_000..=4_000);
        }
        self.lie.tick(mouth);
    }
}
