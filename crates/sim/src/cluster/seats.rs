//! Newcomers, and who is meant by a seat once keys change.
//!
//! Each validator and gateway goes by its own rosters, as its sockets would: in whom it dials, in whom it takes a caller for,
//! and in what it can verify.

use super::{Action, Cluster, Observation, Party};
use lantern_protocol::{
    Address, Descriptor, Network, Protocol, Roster, ValidatorId, Verified, Verify as _,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_validator_rules::{Caller, Input, Source};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub(super) struct Seats {
    /// The machine of each key, unless that is a founder's on the party of its seat. It is empty until a newcomer is made.
    homes: BTreeMap<Address, Party>,
    /// What each gateway knows.
    views: BTreeMap<Party, Arc<Network>>,
}

impl Cluster {
    /// A stopped machine with a new key for `seat`, as `lantern roster describe --new-key` leaves it.
    pub fn add_newcomer(&mut self, seat: ValidatorId) -> Party {
        let (party, key) = (self.add_machine(seat), self.founding.new_key());
        self.seats.homes.insert(key.address(), party);
        let host = self.host_mut(party);
        (host.key, host.anchor) = (key, party);
        party
    }

    /// Gives a running `newcomer` the rosters that `validator` has opened, as its network folder would.
    pub fn brief(&mut self, newcomer: Party, validator: Party) {
        while self.rosters(newcomer).number() < self.rosters(validator).number() {
            let page = self
                .rosters(validator)
                .page_after(self.rosters(newcomer).rank());
            let (id, request) = (0, Request::Opened(page));
            let frame = RequestFrame { id, request }.verified(&self.founding.network);
            let caller = Caller {
                connection: newcomer.into(),
                source: Source::Stranger(newcomer.into()),
                version: lantern_protocol::wire::VERSIONS.reads,
            };
            self.handle(
                newcomer,
                Input::Request(caller, frame.expect("they are valid")),
            );
        }
    }

    /// A draft of the roster that `validator` would open next, which seats these `newcomers`.
    pub fn draft_seating(&self, validator: Party, newcomers: &[Party]) -> Roster {
        let (rosters, network) = (self.rosters(validator), &self.founding.network);
        let describe = |&party: &Party| {
            let host = self.host(party);
            Descriptor::taking(
                host.id,
                "newcomer",
                network,
                &host.key,
                rosters.id(),
                "simulated:1",
            )
            .expect("that is an endpoint")
        };
        let mut descriptors = Vec::from_iter(newcomers.iter().map(describe));
        descriptors.sort_by_key(|descriptor| descriptor.seat);
        Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: Protocol::NEWEST,
            descriptors,
        }
    }

    /// The machine whose key holds `seat` in the newest committee that anyone knows of.
    pub fn holder(&self, seat: ValidatorId) -> Party {
        let key = self.founding.network.committee().key(seat);
        *key.and_then(|key| self.seats.homes.get(key))
            .unwrap_or(&seat)
    }

    /// Makes that machine the seat's own party, where faults strike. Its predecessor goes on as the party that is returned.
    pub(crate) fn promote(&mut self, seat: ValidatorId) -> Party {
        let pair = [seat, self.holder(seat)];
        let lives = pair.map(|party| self.party_state(party).life);
        let life = lives[0].max(lives[1]) + 1;
        let rename = |party: &mut Party, its_life: &mut u32| {
            if let Some(side) =
                (0..2).find(|&side| (pair[side], lives[side]) == (*party, *its_life))
            {
                (*party, *its_life) = (pair[1 - side], life);
            }
        };
        for (party, its_life, action) in self.scheduled_actions.iter_mut().flatten() {
            rename(party, its_life);
            if let Action::AtAnchor(request) = action
                && let Some((asker, its_life, _)) = &mut request.asker
            {
                rename(asker, its_life);
            }
        }
        self.party_states.swap(pair[0].into(), pair[1].into());
        self.watch.swap(pair);
        for party in pair {
            self.party_state(party).life = life;
            self.seats
                .homes
                .insert(self.host(party).key.address(), party);
        }
        pair[1]
    }

    /// What a gateway that has just started knows.
    pub(crate) fn new_view(&mut self, gateway: Party) -> Arc<Network> {
        let view = Arc::new(self.founding.network.at_genesis());
        self.seats.views.insert(gateway, view.clone());
        view
    }

    /// What `party` knows, if that can differ from what others do.
    fn view(&self, party: Party) -> Option<&Arc<Network>> {
        self.seats.homes.first_key_value()?;
        let host = self.party_states[usize::from(party)].host.as_ref();
        (host.map(|host| &host.network)).or(self.seats.views.get(&party))
    }

    /// Whom `from` reaches when it sends `request` to a seat. A script or a plot sends a batch to the committee that it names.
    pub(super) fn route(&self, from: Party, seat: ValidatorId, request: &Request) -> Party {
        let committee = match (self.view(from), request) {
            (Some(view), _) => Some(view.committee()),
            (None, Request::Vote(signed)) => (self
                .founding
                .network
                .committee_named(signed.batch.header().committee()))
            .ok(),
            (None, _) => None,
        };
        let home = committee.and_then(|it| self.seats.homes.get(it.key(seat)?));
        *home
            .or(self.wires.diverted.get(&(from, seat)))
            .unwrap_or(&seat)
    }

    /// Hands a validator the request of a `caller`, which has this `key` if it is a validator too.
    pub(super) fn take_request(
        &mut self,
        to: Party,
        mut caller: Caller,
        key: Option<Address>,
        ask: Verified<RequestFrame>,
    ) {
        if let Some(view) = self.view(to).filter(|_| self.is_running(to)) {
            if let Some(key) = key {
                let stranger = Source::Stranger((caller.connection as Party).into());
                caller.source =
                    (view.committee().validator(&key)).map_or(stranger, Source::Validator);
            }
            if let Err(invalid) = ask.verify(view) {
                let (id, reply) = (ask.id, Reply::Rejected(invalid.into()));
                return self.answer(to, caller.connection, &ReplyFrame { id, reply });
            }
        }
        self.handle(to, Input::Request(caller, ask));
    }

    /// Whether `action` is an answer that `party` would not take, since it means another key by that seat, or cannot verify it.
    pub(super) fn is_foreign(&self, party: Party, action: &Action) -> bool {
        let (Action::Reply(seat, key, answer), Some(view)) = (action, self.view(party)) else {
            return false;
        };
        view.committee().key(*seat) != Some(key) || answer.verify(view).is_err()
    }

    /// Applies a validator's rosters to its wires, as its process does after each input.
    pub(super) fn follow_rosters(&mut self, validator: Party) {
        if self.seats.homes.is_empty() || !self.is_running(validator) {
            return;
        }
        let (safety, all) = (self.validator(validator).safety(), &self.founding.network);
        let view = &self.host(validator).network;
        view.follow(safety.rosters());
        view.listen_to(safety.peers().number());

        let newest = all.committee().number();
        all.follow(safety.rosters());
        let committees = safety.rosters().committees().iter().rev();
        let new = Vec::from_iter(committees.take_while(|it| it.number() > newest).cloned());
        (self.watch.observations).extend(new.into_iter().map(Observation::Committee));
    }
}
