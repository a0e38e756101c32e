//! Following a change of keys.
//!
//! A validator closes its committee the moment that it learns of the next. So whoever says that a batch is of the wrong one is
//! asked for its rosters at once. The driver takes those in, and [tells](lantern_protocol::Network::follow) the network.

use super::context::Context;
use lantern_protocol::{
    Invalid, Rank, ValidatorId,
    wire::{Reply, Request, RequestError},
};
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Committees {
    /// The one that the open rounds and reads are of.
    number: u16,
    /// When each validator may be asked again.
    ask_at: BTreeMap<ValidatorId, Instant>,
}

impl Committees {
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, reply: &Reply) {
        if matches!(
            reply,
            Reply::Rejected(RequestError::Invalid(Invalid::Committee))
        ) && self.ask_at.get(&from) <= Some(&context.now)
        {
            self.ask_at.insert(from, context.peers.next_poll());
            let rank = Rank::open(context.network.roster());
            context.ask(vec![from], Request::Rosters(rank));
        }
    }

    /// Whether another has opened since this was last asked.
    pub fn has_changed(&mut self, context: &Context) -> bool {
        let number = context.network.committee().number();
        std::mem::replace(&mut self.number, number) != number
    }
}
