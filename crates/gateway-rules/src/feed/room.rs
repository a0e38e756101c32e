//! How many accounts may be followed. One poll names them all.
//!
//! A server shares out subscriptions, but a few feeds of many accounts could fill a poll. So strangers' lists stop when it
//! is half full, and those of clients with tokens at three quarters. A stranger may also hold only as much as it leaves free.
//! A list that does not fit takes the room of a stranger that has far more.

use crate::Client;
use lantern_protocol::wire::MAX_NOTICED;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Room {
    taken: usize,
    by_client: BTreeMap<Client, usize>,
}

impl Room {
    pub fn fits(&self, client: Client, has_token: bool, accounts: usize) -> bool {
        let taken = self.taken + accounts;
        let own = self.by_client.get(&client).unwrap_or(&0) + accounts;
        match accounts {
            1 => taken <= MAX_NOTICED,
            _ if has_token => taken <= MAX_NOTICED / 4 * 3,
            _ => taken + own <= MAX_NOTICED / 2,
        }
    }

    /// The stranger that holds most, if that is over twice what `client` would. So two never take room back and forth.
    pub fn heaviest(
        &self,
        client: Client,
        accounts: usize,
        has_token: impl Fn(&Client) -> bool,
    ) -> Option<Client> {
        let own = self.by_client.get(&client).unwrap_or(&0) + accounts;
        let strangers = self.by_client.iter().filter(|(other, _)| !has_token(other));
        let (&heaviest, &held) = strangers.max_by_key(|(_, held)| **held)?;
        (held > 2 * own).then_some(heaviest)
    }

    pub fn take(&mut self, client: Client, accounts: usize) {
        self.taken += accounts;
        *self.by_client.entry(client).or_default() += accounts;
    }

    pub fn give_back(&mut self, client: Client, accounts: usize) {
        self.taken -= accounts;
        let own = self.by_client.remove(&client).expect("it took them");
        if own > accounts {
            self.by_client.insert(client, own - accounts);
        }
    }
}

#[test]
fn strangers_lists_leave_room_for_tokens_and_those_for_lone_accounts() {
    let mut room = Room::default();
    let mut fill = |client, has_token| {
        let mut lists = 0;
        while room.fits(client, has_token, 1_024) {
            room.take(client, 1_024);
            lists += 1;
        }
        lists
    };
    assert_eq!(
        [1, 2, 3, 4, 5, 6].map(|it| fill(it, false)),
        [16, 8, 4, 2, 1, 0]
    );
    assert_eq!(fill(7, true), 17);
    assert!(room.fits(1, false, 1));
    room.give_back(1, 1_024);
    assert!(room.fits(7, true, 1_024));
}
