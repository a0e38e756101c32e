//! Asking every validator for its part of a short receipt. This is all that the engine's thread does for one.

use lantern_net::{Frame, Link};
use lantern_protocol::{
    BlsSignature, Occasion, Receipt, ShortKey, Signed, ValidatorId,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::watch;

/// What to ask.
pub struct Canvass {
    pub id: u64,
    /// Whose keys are wanted.
    pub keys_of: BTreeSet<ValidatorId>,
    /// The receipt whose shares are wanted.
    pub shorten: Option<Box<Receipt>>,
    /// It is dropped once all have answered.
    pub heard: watch::Sender<Heard>,
}

/// The answers so far. Nothing in them has been checked.
#[derive(Clone, Default)]
pub struct Heard {
    /// What the shares were asked on.
    pub occasion: Option<Occasion>,
    pub keys: BTreeMap<ValidatorId, Signed<ShortKey>>,
    pub shares: BTreeMap<ValidatorId, BlsSignature>,
}

struct Open {
    heard: watch::Sender<Heard>,
    owe_keys: BTreeSet<ValidatorId>,
    owe_shares: BTreeSet<ValidatorId>,
}

impl Open {
    fn is_over(&self) -> bool {
        self.heard.is_closed() || (self.owe_keys.is_empty() && self.owe_shares.is_empty())
    }
}

/// The canvasses that are under way, by id.
#[derive(Default)]
pub struct Canvasses(BTreeMap<u64, Open>);

impl Canvasses {
    /// Sends the questions behind all else that waits on each link.
    pub fn begin(&mut self, canvass: Canvass, occasion: Occasion, links: &[Link]) {
        let (id, request) = (canvass.id, Request::ShortKey);
        let ask_key = Frame::new(&RequestFrame { id, request });
        let shorten = canvass.shorten.map(|receipt| {
            let request = Request::Shorten(receipt, occasion.clone());
            Frame::new(&RequestFrame { id, request })
        });
        (canvass.heard).send_modify(|heard| heard.occasion = Some(occasion));
        let mut open = Open {
            heard: canvass.heard,
            owe_keys: BTreeSet::new(),
            owe_shares: BTreeSet::new(),
        };

        let can_answer = |(_, link): &(_, &Link)| link.is_up();
        for (seat, link) in (0..).zip(links).filter(can_answer) {
            if canvass.keys_of.contains(&seat) {
                open.owe_keys.insert(seat);
                link.send_last(ask_key.clone());
            }
            if let Some(shorten) = &shorten {
                open.owe_shares.insert(seat);
                link.send_last(shorten.clone());
            }
        }
        self.0.insert(id, open);
        self.0.retain(|_, open| !open.is_over());
    }

    /// Takes a key or a share. Only a validator's first answer to each question counts.
    pub fn hear(&mut self, from: ValidatorId, ReplyFrame { id, reply }: ReplyFrame) {
        let Some(open) = self.0.get_mut(&id) else {
            return;
        };
        open.heard.send_if_modified(|heard| match reply {
            Reply::ShortKey(key) if open.owe_keys.remove(&from) => {
                heard.keys.insert(from, *key).is_none()
            }
            Reply::Share(share) if open.owe_shares.remove(&from) => {
                share.is_some_and(|share| heard.shares.insert(from, share).is_none())
            }
            _ => false,
        });
        if open.is_over() {
            self.0.remove(&id);
        }
    }
}
