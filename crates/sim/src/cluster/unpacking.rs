//! What a validator's process does with compact requests, before its rules see them.

use super::{Cluster, Party};
use lantern_compact::{Directory, Unpacker};
use lantern_protocol::{
    Verify,
    wire::{Reply, ReplyFrame, Request},
};
use lantern_validator_rules::{Caller, Connection};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Unpacking {
    directory: Directory,
    connections: BTreeMap<Connection, Unpacker>,
}

impl Cluster {
    /// Brings the directory up to date, and says what it covers.
    pub(super) fn tell_coverage(&mut self, validator: Party, caller: Caller, id: u64) {
        if !self.is_running(validator) {
            return;
        }
        let rules = self.validator(validator);
        let addresses = rules.accounts().map(|account| account.address).collect();
        let checkpoint = rules.status().checkpoint;

        let Unpacking { directory, .. } =
            self.host_mut(validator).unpacking.get_or_insert_default();
        directory.add(addresses);
        directory.cover(checkpoint);
        let reply = Reply::Coverage(directory.coverage());
        self.answer(validator, caller.connection, &ReplyFrame { id, reply });
    }

    pub(super) fn unpack(&mut self, validator: Party, caller: Caller, frame: &[u8]) {
        if !self.is_running(validator) {
            return;
        }
        let unpacking = self.host_mut(validator).unpacking.get_or_insert_default();
        let unpacker = unpacking.connections.entry(caller.connection).or_default();
        let (id, _) = ReplyFrame::peek(frame).expect("every frame begins alike");
        let ask = (unpacker.receive(frame.into()).map_err(|(_, why)| why))
            .and_then(|arrived| arrived.request(&unpacking.directory));

        match ask.map(|ask| ask.verified(&self.founding.network)) {
            Ok(Ok(ask)) => {
                if matches!(ask.request, Request::Vote(_)) {
                    self.reach("expanded_a_batch");
                }
                self.take_request(validator, caller, ask);
            }
            Ok(Err(_)) => self.reach("invalid_message"),
            Err(why) => {
                self.reach("could_not_expand");
                let reply = Reply::Rejected(why);
                self.answer(validator, caller.connection, &ReplyFrame { id, reply });
            }
        }
    }
}
