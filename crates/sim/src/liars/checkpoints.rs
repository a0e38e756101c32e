//! Sends a different cut to each peer, signs states that it never computed, shows an old checkpoint, and
//! serves wrong blobs or none.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Address, Checkpoint, Cut, Digest, Slot,
    wire::{Reply, Request, RequestFrame},
};
use lantern_validator_rules::{Audience, Effect};

#[derive(Default)]
pub struct LiesInCheckpoints {
    oldest: Option<Checkpoint>,
    /// An account that has lately paid, for a cut to stop short of.
    payer: Address,
}

impl Lie for LiesInCheckpoints {
    fn hear(&mut self, _: &mut Mouth, _: To, request: &Request) {
        if let Request::Vote(signed) = request {
            self.payer = signed.get(0).transfer.sender;
        }
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        match &mut reply {
            Reply::Blob(_) if mouth.dice.percent(30) => return,
            Reply::Blob(bytes) => bytes.push(0),
            Reply::Page(page) => {
                if let Some(checkpoint) =
                    page.checkpoint.as_mut().filter(|_| mouth.dice.percent(30))
                {
                    *checkpoint = self
                        .oldest
                        .get_or_insert_with(|| checkpoint.clone())
                        .clone();
                }
            }
            _ => {}
        }
        mouth.reply(to, reply);
    }

    fn ask(&mut self, mouth: &mut Mouth, audience: Audience, ask: RequestFrame) {
        match ask.request {
            Request::Propose(cut) => {
                let cuts =
                    [(); 2].map(|()| Request::Propose(self.falsify(mouth, cut.statement.clone())));
                let me = mouth.identity.me;
                let is_split = mouth.dice.percent(50);
                for peer in mouth
                    .identity
                    .network
                    .validators()
                    .filter(|peer| *peer != me)
                {
                    let cut = &cuts[usize::from(is_split && mouth.dice.percent(50))];
                    mouth.tell(Audience::One(peer), cut.clone());
                }
            }
            Request::Endorse(endorsement) => {
                let mut claim = endorsement.statement;
                match mouth.dice.below(3) {
                    0 => claim.state.manifest = Digest(mouth.dice.bytes()),
                    1 => claim.state.transfers = mouth.distort(claim.state.transfers),
                    _ => {}
                }
                mouth.tell(audience, Request::Endorse(mouth.sign(claim)));
            }
            _ => mouth.said.push_back(Effect::Request(audience, ask)),
        }
    }
}

impl LiesInCheckpoints {
    fn falsify(&self, mouth: &mut Mouth, mut cut: Cut) -> lantern_protocol::Signed<Cut> {
        match mouth.dice.below(5) {
            0 => cut.entries.clear(),
            1 => cut.entries.retain(|_| mouth.dice.percent(50)),
            2 => cut.parked.push(Slot {
                sender: self.payer,
                sequence: mouth.distort(0),
            }),
            3 => cut.position = mouth.false_position(cut.position),
            _ => cut.time = mouth.distort(cut.time),
        }
        mouth.sign(cut)
    }
}
