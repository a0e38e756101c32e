//! Cuts runs short at random, for false reasons, so that no two votes match. It answers at once, to be
//! among the first quorum.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Shortfall, SignedBatch,
    wire::{Reply, Request, RequestError, VoteRefusal},
};

pub struct Refuses;

impl Lie for Refuses {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        use RequestError::{Busy, Early, Fenced, NotReady};
        let Request::Vote(signed) = request else {
            return;
        };
        if mouth.dice.percent(15) {
            let rejection = mouth.dice.pick(&[Busy, Early, Fenced, NotReady]);
            return mouth.reply(to, Reply::Rejected(rejection));
        }

        let share = mouth.dice.pick(&[5, 50, 100]);
        let mut short = Vec::new();
        for (leaves, run) in signed.batch.runs().zip(0..) {
            if mouth.dice.percent(share) {
                // Now and then, list a shortfall that accepts the whole run. That changes a
                // certificate's bytes, but not what it covers.
                let beyond = usize::from(short.is_empty() && mouth.dice.percent(10));
                let accepted = mouth.dice.below(leaves.len() + 2 * beyond) as u16;
                short.push((
                    Shortfall { run, accepted },
                    excuse(mouth, signed, short.is_empty()),
                ));
            }
        }
        mouth.vote(to, signed.batch.header(), short);
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        if !matches!(reply, Reply::Vote { .. }) {
            mouth.reply(to, reply);
        }
    }
}

fn excuse(mouth: &mut Mouth, signed: &SignedBatch, is_first: bool) -> VoteRefusal {
    match mouth.dice.below(5) {
        0 => VoteRefusal::Gap {
            next: mouth.distort(0),
        },
        1 => VoteRefusal::Unfunded {
            available: mouth.distort(0),
        },
        2 => VoteRefusal::Unopened,
        3 if is_first => VoteRefusal::Conflict(Box::new(
            signed.get(mouth.dice.below(signed.signatures.len())),
        )),
        _ => VoteRefusal::Settled,
    }
}
