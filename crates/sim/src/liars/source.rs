//! Lies to whoever catches up from it: in its feed, and in every blob. It votes and signs truly, so a
//! committee of four that has one of these can still spare another.

use super::{Lie, Mouth, To, checkpoints::LiesInCheckpoints, feeds::LiesInFeeds};
use lantern_protocol::wire::Reply;

pub struct LiesAsSource;

impl Lie for LiesAsSource {
    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        match reply {
            Reply::Blob(_) => LiesInCheckpoints::default().reply(mouth, to, reply),
            _ => LiesInFeeds.reply(mouth, to, reply),
        }
    }
}
