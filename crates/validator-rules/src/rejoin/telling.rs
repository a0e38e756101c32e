//! Telling peers of our tenure, and learning of theirs. The rules are in `tenure.rs` of `lantern-safety`.
//!
//! Each exchange begins with a question that an older build merely refuses. Our own tenure follows only if the answer lacks it.

use crate::{
    event::Event,
    interface::Audience,
    net::Net,
    replica::Replica,
    tuning::rejoin::{CLOCK_INTERVAL, REPORT_INTERVAL},
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    ValidatorId,
    wire::{ASK_TENURES, Request, RequestError, Tenures},
};
use lantern_safety::{Instant, TenureQuestion};
use std::collections::BTreeMap;

/// Our exchanges with all peers.
#[derive(Debug, Default)]
pub(crate) struct Telling {
    peers: BTreeMap<ValidatorId, Exchange>,
    /// Whether the operator has been told that a copy may run.
    has_warned: bool,
    /// Likewise, that the key is barred.
    was_barred: bool,
}

#[derive(Debug)]
struct Exchange {
    /// The id that awaits an answer, and the peer's own tenure when that was drawn. Only one answer to it is taken.
    asked: Option<(u64, TenureQuestion)>,
    ask_at: Instant,
    /// Whether its last answer lacked our tenure, and we have not sent that since.
    lacks_ours: bool,
    /// Whether its last answer was an older build's. It must be told once it has been upgraded.
    is_older: bool,
}

impl Telling {
    /// No question from before a break may be answered after it.
    pub fn on_break(&mut self) {
        self.peers.clear();
    }

    /// Whether an answer with this `id` is for it.
    pub fn awaits(&self, peer: ValidatorId, id: u64) -> bool {
        let asked = self.peers.get(&peer).and_then(|exchange| exchange.asked);
        asked.is_some_and(|(asked, _)| asked == id)
    }

    /// Takes an answer that it [awaits](Self::awaits).
    pub fn on_answer(
        &mut self,
        replica: &mut Replica,
        peer: ValidatorId,
        answer: Result<Tenures, RequestError>,
    ) {
        let exchange = self.peers.get_mut(&peer).expect("it was asked");
        let (_, question) = exchange.asked.take().expect("it was asked");
        exchange.is_older = answer == Err(RequestError::NotKept);
        if let Ok(tenures) = answer {
            let was_told = replica.safety().has_told(peer);
            exchange.lacks_ours = !replica.take_tenures(peer, question, tenures);
            let is_repeat = was_told && replica.safety().has_told(peer);
            if !is_repeat && !replica.is_voting() {
                exchange.ask_at = replica.now().steady + REPORT_INTERVAL;
            }
            if replica.safety().is_barred() && !std::mem::replace(&mut self.was_barred, true) {
                replica.count(Event::Barred);
            }
            if replica.safety().suspects_copy() && !std::mem::replace(&mut self.has_warned, true) {
                replica.count(Event::CopyMayRun);
            }
        }
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) {
        let now = replica.now().steady;
        let is_anchored = replica.safety().wal().is_anchored();
        let is_urgent = !replica.is_voting() || replica.safety().is_calling_roll();
        if !is_anchored && !is_urgent {
            return;
        }
        let own = replica.own_tenure();
        let wanted = replica.safety().tenures_wanted();
        for peer in replica.others() {
            let exchange = self.peers.entry(peer).or_insert(Exchange {
                asked: None,
                ask_at: now,
                lacks_ours: false,
                is_older: false,
            });
            if exchange.is_older {
                replica.excuse_from_tenures(peer);
            }
            let is_wanted = exchange.is_older || wanted.contains(&peer);
            let ask_at = match is_urgent || exchange.lacks_ours {
                true => exchange.ask_at,
                false => exchange.ask_at + CLOCK_INTERVAL,
            };
            if !is_wanted || now < ask_at || (exchange.lacks_ours && own.is_none()) {
                continue;
            }

            exchange.ask_at = now + FIRST_RETRY;
            let draw = || (net.new_id(), replica.safety().tenure_question(peer));
            let (id, _) = *exchange.asked.get_or_insert_with(draw);
            match (std::mem::take(&mut exchange.lacks_ours), own.clone()) {
                (true, Some(own)) => {
                    net.ask(replica, Audience::One(peer), id, Request::Tenure(own))
                }
                _ => net.ask_at_once(replica, peer, id, Request::Blob(ASK_TENURES)),
            }
        }
    }
}
