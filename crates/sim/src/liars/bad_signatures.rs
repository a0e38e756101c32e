//! Spoils most of its signatures, or puts another validator's name to them.

use super::{Lie, Mouth, To};
use lantern_protocol::wire::Reply;

pub struct BadSignatures;

impl Lie for BadSignatures {
    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        let signed = match &mut reply {
            Reply::Vote { vote, .. } => Some((&mut vote.voter, &mut vote.signature)),
            Reply::ReadBarrier(barrier) => Some((&mut barrier.signer, &mut barrier.signature)),
            Reply::ReadResult(_, read_result) => {
                Some((&mut read_result.signer, &mut read_result.signature))
            }
            Reply::Undecided(page) => Some((&mut page.signer, &mut page.signature)),
            Reply::Relayed(relayed) => Some((&mut relayed.signer, &mut relayed.signature)),
            Reply::Page(page) => page
                .end
                .as_mut()
                .map(|end| (&mut end.signer, &mut end.signature)),
            _ => None,
        };

        match (signed, mouth.dice.below(4)) {
            (Some((signer, _)), 0) => {
                *signer = mouth.dice.below(mouth.identity.network.size() + 1) as u16
            }
            (Some((_, signature)), 1 | 2) => signature.0[mouth.dice.below(64)] ^= 1,
            _ => {}
        }
        mouth.reply(to, reply);
    }
}
