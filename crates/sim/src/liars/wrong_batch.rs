//! Answers a batch with a good signature on another: the last one, or this one issued a moment later.

use super::{Lie, Mouth, To};
use lantern_protocol::{Header, wire::Reply};

#[derive(Default)]
pub struct WrongBatch {
    last: Option<Reply>,
}

impl Lie for WrongBatch {
    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        let Reply::Vote { header, .. } = reply else {
            return mouth.reply(to, reply);
        };
        match self.last.replace(reply) {
            Some(last) if mouth.dice.percent(50) => mouth.reply(to, last),
            _ => mouth.vote(
                to,
                Header {
                    issued: header.issued + 1,
                    ..header
                },
                Vec::new(),
            ),
        }
    }
}
