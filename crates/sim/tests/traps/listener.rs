//! A liar that only listens, so that a test can see what a peer is sent.

use super::*;
use lantern_protocol::wire::Reply;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::sync::{Arc, Mutex};

/// All that the liar has been sent.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Vec<Input>>>);

/// A liar that only listens.
struct Listener(Box<dyn Machine>, Heard);

impl Machine for Listener {
    fn handle(&mut self, _: Time, input: Input) {
        self.1.0.lock().unwrap().push(input);
    }

    fn poll(&mut self) -> Option<Effect> {
        None
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

pub fn overhear(cluster: &mut Cluster) -> Heard {
    let heard = Heard::default();
    cluster.corrupt(LIAR, None);
    cluster.wrap(LIAR, |inner| Box::new(Listener(inner, heard.clone())));
    heard
}

impl Heard {
    pub fn reply_to(&self, id: u64) -> Option<Reply> {
        self.0.lock().unwrap().iter().find_map(|input| match input {
            Input::Reply(_, frame, _) if frame.id == id => Some(frame.reply.clone()),
            _ => None,
        })
    }
}
