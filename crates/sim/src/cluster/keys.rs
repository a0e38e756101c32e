//! Seats that get new keys. Each process knows only the rosters that it has been shown, and reaches only the keys that those name.

use super::{Cluster, Party};
use lantern_protocol::{Descriptor, Generation, Invalid, Network, Roster, ValidatorId, Verify};
use std::sync::Arc;

impl Cluster {
    /// A draft of the roster that `validator` would open next, which gives each of `seats` its next key.
    pub fn draft_of_keys(&self, validator: Party, seats: &[ValidatorId]) -> Roster {
        let (rosters, founding) = (self.rosters(validator), &self.founding);
        let describe = |&seat: &ValidatorId| {
            let key = founding.key(seat, rosters.committee().generation(seat) + 1);
            let (network, previous) = (&founding.network, rosters.id());
            Descriptor::taking(seat, "newcomer", network, &key, previous, "simulated:1")
        };
        let descriptors: Result<_, _> = seats.iter().map(describe).collect();
        Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: descriptors.expect("the endpoint is well formed"),
        }
    }

    /// Stops a machine, and gives it the newest key of its seat, and the rosters that show that. It keeps its store.
    pub fn give_new_key(&mut self, validator: Party) {
        self.crash(validator);
        let rosters = self.founding.network.rosters();
        let host = self.host_mut(validator);
        host.generation = rosters.committee().generation(host.id);
        (host.saved_rosters, host.is_amnesiac) = (Some(rosters), true);
    }

    /// The same, but the seat goes to an honest operator, whose store is empty.
    pub fn hand_over(&mut self, validator: Party) {
        self.give_new_key(validator);
        self.wipe(validator);
        self.reboot(validator);
        let host = self.host_mut(validator);
        (host.lie, host.is_faulty) = (None, false);
    }

    /// Has `caller` go on dialling the machine that is `seat`'s own party, whatever key that has.
    pub fn keep_link(&mut self, caller: Party, seat: ValidatorId) {
        self.wires.kept.insert((caller, seat));
    }

    /// That of a machine's key.
    pub fn generation(&self, validator: Party) -> Generation {
        self.host(validator).generation
    }

    /// Gives a machine a network folder with every roster that has opened, or with none.
    pub fn set_folder(&mut self, validator: Party, has_rosters: bool) {
        let rosters = has_rosters.then(|| self.founding.network.rosters());
        self.host_mut(validator).saved_rosters = rosters;
    }

    /// A new process's knowledge of the network: what is in its folder.
    pub(super) fn read_folder(&mut self, validator: Party) {
        let network = self.founding.network.at_genesis();
        let host = self.host_mut(validator);
        host.saved_rosters.iter().for_each(|it| network.follow(it));
        host.network = Some(Arc::new(network));
    }

    /// Has a new client know only the genesis, until it learns more through the network that this returns.
    pub fn forget_rosters(&mut self, client: Party) -> Arc<Network> {
        let network = Arc::new(self.founding.network.at_genesis());
        self.party_state(client).network = Some(network.clone());
        network
    }

    /// What `party` knows, unless that is all that anyone does.
    fn network_of(&self, party: Party) -> Option<&Arc<Network>> {
        let state = &self.party_states[usize::from(party)];
        let of_host = state.host.as_ref().and_then(|host| host.network.as_ref());
        of_host.or(state.network.as_ref())
    }

    /// What an honest sender's messages must verify by.
    pub(super) fn network_for(&self, sender: Party) -> &Arc<Network> {
        let own = self.network_of(sender).filter(|_| self.is_watched(sender));
        own.unwrap_or(&self.founding.network)
    }

    /// The simulator's own network knows every committee that a validator has opened.
    pub(super) fn notice_committee(&self, validator: Party) {
        let (ours, theirs) = (&self.founding.network, self.network_of(validator));
        if let Some(theirs) =
            theirs.filter(|it| it.committee().number() > ours.committee().number())
        {
            ours.follow(&theirs.rosters());
        }
    }

    /// Whether `receiver` can verify `message`. Until a key has changed, everyone can verify the same.
    pub(super) fn check_at(&self, receiver: Party, message: &impl Verify) -> Result<(), Invalid> {
        let has_changed = self.founding.network.committee().number() > 0;
        let network = self.network_of(receiver).filter(|_| has_changed);
        network.map_or(Ok(()), |network| message.verify(network))
    }

    /// The machine that `caller` reaches when it dials `seat`. Only the key that it expects completes the handshake.
    pub(super) fn callee(&self, caller: Party, seat: ValidatorId) -> Option<Party> {
        let first = self.reached(caller, seat);
        let is_kept = self.wires.kept.contains(&(caller, seat));
        let Some(network) = self.network_of(caller).filter(|_| !is_kept) else {
            return Some(first);
        };
        let expected = (seat, network.committee().generation(seat));
        let has_the_key = |&party: &Party| {
            let host = self.party_states[usize::from(party)].host.as_ref();
            host.is_some_and(|host| (host.id, host.generation) == expected)
        };
        (std::iter::once(first).chain(0..self.parties() as Party)).find(has_the_key)
    }
}
