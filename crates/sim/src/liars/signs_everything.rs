//! Votes for all of every batch at once, whatever its locks, its floors or the balances. It also tells each
//! peer that it signs that peer's state. This is the liar that a double spend, or a fork, needs.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Millis, ValidatorId,
    wire::{Reply, Request},
};
use lantern_validator_rules::Audience;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct SignsEverything {
    /// The time of the last state signed for each peer, or two such liars would echo for ever.
    echoed: BTreeMap<ValidatorId, Millis>,
}

impl Lie for SignsEverything {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        match request {
            Request::Vote(signed) => mouth.vote(to, signed.batch.header(), Vec::new()),
            Request::Endorse(theirs) if theirs.signer != mouth.identity.me => {
                let time = theirs.statement.time;
                let last = self.echoed.entry(theirs.signer).or_default();
                if time > *last {
                    *last = time;
                    mouth.tell(
                        Audience::One(theirs.signer),
                        Request::Endorse(mouth.sign(theirs.statement)),
                    );
                }
            }
            _ => {}
        }
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        if !matches!(reply, Reply::Vote { .. }) {
            mouth.reply(to, reply);
        }
    }
}
