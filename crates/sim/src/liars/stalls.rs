//! Says that it votes, and lists its feed, so that others count on it. Then it answers nothing else, and
//! does nothing as a collector.

use super::{Lie, Mouth, To};
use lantern_protocol::wire::{Reply, Request, RequestFrame};
use lantern_validator_rules::{Audience, Effect};

pub struct Stalls;

impl Lie for Stalls {
    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        if matches!(reply, Reply::Status(_) | Reply::Page(_)) {
            mouth.reply(to, reply);
        }
    }

    fn ask(&mut self, mouth: &mut Mouth, audience: Audience, ask: RequestFrame) {
        if matches!(
            ask.request,
            Request::Status
                | Request::Follow { .. }
                | Request::Fetch(_)
                | Request::Lodge(_)
                | Request::LifeReport(..)
                | Request::Blob(_)
        ) {
            mouth.said.push_back(Effect::Request(audience, ask));
        }
    }
}
