//! Glances: an account's next slot and whether it is free, by the word of the nearest few validators.
//!
//! A wallet that has a proof of its funds asks this before it signs, in place of a quorum read. It takes one near round
//! trip, and proves nothing. It is refused while no quorum answers, since two copies of a key, on two sides of a partition,
//! would otherwise both be told to sign.

use super::{
    Response, Ticket, context::Context, ids::RequestId, lanes,
    tuning::quorum_calls::ACCOUNT_INFO_REPLIES_NEEDED,
};
use lantern_core::PROMPT;
use lantern_protocol::{
    Address, ValidatorId,
    api::{Code, Glance},
    wire::{Reply, Request},
};
use lantern_safety::Instant;
use std::collections::BTreeMap;

struct Open {
    ticket: Ticket,
    account: Address,
    ends: Instant,
    /// Those who were asked, and have not answered.
    awaited: Vec<ValidatorId>,
    /// How many answers it takes: half of those asked, so that one slow validator does not hold it up.
    needed: usize,
    /// Each answer's first slot that has not settled.
    nexts: Vec<u64>,
    /// The slot after the last that any answer shows signed.
    signed_until: u64,
}

#[derive(Default)]
pub struct Glances(BTreeMap<RequestId, Open>);

/// How many are asked, in a committee of this `size`. That many are likely to be in the gateway's own region.
fn fanout(size: usize) -> usize {
    (size / 8).clamp(2, ACCOUNT_INFO_REPLIES_NEEDED)
}

impl Glances {
    pub fn awaits(&self, id: RequestId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().next().map(|open| open.ends)
    }

    pub fn call(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        account: Address,
    ) -> Result<(), Code> {
        let mut nearest = context.peers.prompt(context.now);
        nearest.truncate(fanout(context.network.size()));
        if nearest.is_empty() || context.peers.is_cut_off(context.now) {
            return Err(Code::Unavailable);
        }
        let id = context.ask(nearest.clone(), Request::Lanes(account));
        let open = Open {
            ticket,
            account,
            ends: context.now + PROMPT,
            needed: nearest.len().div_ceil(2),
            awaited: nearest,
            nexts: Vec::new(),
            signed_until: 0,
        };
        self.0.insert(id, open);
        Ok(())
    }

    /// Rows are unproved, so the median counts. A lock has the account's own signature, so one is enough.
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        let open = self.0.get_mut(&id).expect("it is awaited");
        let Some(place) = open.awaited.iter().position(|&it| it == from) else {
            return;
        };
        open.awaited.swap_remove(place);
        if let Reply::Lanes(info) = reply
            && lanes::is_about(&info, &open.account)
        {
            (open.nexts).push(info.rows.last().map_or(0, |(row, _)| row.next));
            let ends = (info.locks.iter()).map(|it| it.transfer.sequence.saturating_add(1));
            open.signed_until = ends.fold(open.signed_until, u64::max);
        }

        let result = if open.nexts.len() >= open.needed {
            open.nexts.sort_unstable();
            let next = open.nexts[open.nexts.len() / 2];
            let locked = open.signed_until > next;
            Ok(Response::Glance(Glance { next, locked }))
        } else if open.nexts.len() + open.awaited.len() < open.needed {
            Err(Code::Unavailable.into())
        } else {
            return;
        };
        context.answer(open.ticket, result);
        self.0.remove(&id);
    }

    pub fn tick(&mut self, context: &mut Context) {
        while let Some(oldest) = self.0.first_entry()
            && context.now >= oldest.get().ends
        {
            context.answer(oldest.remove().ticket, Err(Code::Unavailable.into()));
        }
    }
}
