//! Holds back all that it says for two seconds.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Millis,
    wire::{Reply, ReplyFrame, RequestFrame},
};
use lantern_validator_rules::{Audience, Effect};
use std::collections::VecDeque;

const DELAY: Millis = 2_000;
/// Beyond this many, messages are lost.
const MAX_HELD: usize = 65_536;

#[derive(Default)]
pub struct Slow {
    held: VecDeque<(Millis, Effect)>,
}

impl Slow {
    fn hold(&mut self, mouth: &Mouth, effect: Effect) {
        if self.held.len() < MAX_HELD {
            self.held.push_back((mouth.now.steady + DELAY, effect));
        }
    }
}

impl Lie for Slow {
    fn reply(&mut self, mouth: &mut Mouth, (connection, id): To, reply: Reply) {
        self.hold(mouth, Effect::Reply(connection, ReplyFrame { id, reply }));
    }

    fn ask(&mut self, mouth: &mut Mouth, audience: Audience, ask: RequestFrame) {
        self.hold(mouth, Effect::Request(audience, ask));
    }

    fn tick(&mut self, mouth: &mut Mouth) {
        while let Some((_, effect)) = self.held.pop_front_if(|(at, _)| *at <= mouth.now.steady) {
            mouth.said.push_back(effect);
        }
    }
}
