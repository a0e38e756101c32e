//! Paying an id once, across lanes.
//!
//! Within one lane, a hidden transfer and its repeat compete for a slot. Across lanes they do not, and no gateway can show all
//! that was signed in a closed one. Nor does an id's age count, which only its maker knows. So a wallet signs for an id that
//! it does not know only if no closed lane can afford it, or if that lane is *cleared*. Such a lane gets no more money.
//!
//! Only a device knows all that it signed, and it signs no payment in a lane that it has seen closed. So each gives an
//! *all-clear*: a payment to oneself that says "I am device 1 of 2, and of mine this lane can pay only these claims".

use crate::{Known, Row, Rules, Standing};
use lantern_protocol::{Digest, Reference, Transfer, encode};
use serde::Serialize;
use std::str::FromStr;

/// How the reference of every all-clear begins.
pub const ALL_CLEAR: [u8; 4] = *b"\xffclr";

/// One of all the devices that have signed with a key, as their owner numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Device {
    number: u8,
    of: u8,
}

impl Device {
    /// The device with this `number`, counted from 1, `of` so many. It takes two to collide, so there are no fewer.
    pub fn new(number: u8, of: u8) -> Option<Self> {
        (of >= 2 && (1..=of).contains(&number)).then_some(Self { number, of })
    }
}

impl FromStr for Device {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, of): (&str, &str)| Self::new(number.parse().ok()?, of.parse().ok()?);
        (text.split_once('/').and_then(parse)).ok_or(
            "give this device's number and how many there are, which is at least two, as in 1/2",
        )
    }
}

/// Whether a device can give its all-clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AllClear {
    /// Pay oneself one unit, with this reference.
    Give(Reference),
    /// It cannot: the lane may yet pay this transfer of its own, which the others cannot see.
    Hides(Transfer),
    /// It cannot: it has given one under another number.
    Renumbered,
    /// It cannot: it signed no claim, and the first numbers are for those that did. It may stand in for a lost device.
    Bystander,
}

impl Rules {
    /// Whether a closed `row` can afford a transfer that another copy of the key signed for an id and its `amount`. Unless
    /// the row [is cleared](Self::is_cleared), it may yet pay that.
    pub fn may_hide(&self, row: &Row, amount: u64) -> bool {
        self.spare(row) >= amount.into()
    }

    /// What `device` can say of a closed `row`. `own` has all that it signed in that lane, and its all-clears.
    pub fn all_clear(
        &self,
        row: &Row,
        known: &Known,
        own: &[Transfer],
        device: Device,
    ) -> AllClear {
        let claims = self.claims(row, known).concat();
        let is_hidden = |it: &&Transfer| {
            it.lane().number == row.lane()
                && self.standing(it, row, true) == Standing::Held
                && !claims.contains(it)
        };
        let is_other = |it: &Device| it.of == device.of && it.number != device.number;
        let rivals = claims.iter().filter(|it| it.sequence == row.next).count();
        let is_bystander = !own.iter().any(|it| claims.contains(it));
        match own.iter().find(is_hidden) {
            Some(hidden) => AllClear::Hides(*hidden),
            None if self.cleared_by(row, known, own).iter().any(is_other) => AllClear::Renumbered,
            None if is_bystander && usize::from(device.number) <= rivals.max(2) => {
                AllClear::Bystander
            }
            None => {
                let mut reference = self.subject(row, known);
                reference[14..].copy_from_slice(&[device.number, device.of]);
                AllClear::Give(Reference(reference))
            }
        }
    }

    /// Whether what the account has `paid` shows that a closed `row` can pay nothing but its known claims. If devices
    /// differ on how many they are, the greatest number counts.
    pub fn is_cleared(&self, row: &Row, known: &Known, paid: &[Transfer]) -> bool {
        let devices = self.cleared_by(row, known, paid);
        let most = devices.iter().map(|it| it.of).max();
        most.is_some_and(|of| (1..=of).all(|number| devices.contains(&Device { number, of })))
    }

    /// Whether `transfer` has the form of an all-clear. A wallet must never sign one because a link asks it to.
    pub fn is_all_clear(&self, transfer: &Transfer) -> bool {
        transfer.recipient == self.owner && transfer.reference.0.starts_with(&ALL_CLEAR)
    }

    /// The devices whose all-clear for `row` is among `transfers`.
    fn cleared_by(&self, row: &Row, known: &Known, transfers: &[Transfer]) -> Vec<Device> {
        let subject = self.subject(row, known);
        let references =
            (transfers.iter().filter(|it| self.is_all_clear(it))).map(|it| it.reference.0);
        let matching = references.filter(|it| it[..14] == subject[..14]);
        matching
            .filter_map(|it| Device::new(it[14], it[15]))
            .collect()
    }

    /// An all-clear's reference, but for the last two bytes. It names the claims, so it means nothing to a wallet from which
    /// gateways hide one.
    fn subject(&self, row: &Row, known: &Known) -> [u8; 16] {
        let claims = encode(&self.claims(row, known).concat());
        let Digest(hash) = Digest::of(&[b"lantern/all-clear", &row.next.to_le_bytes(), &claims]);
        let mut reference = [0; 16];
        reference[..4].copy_from_slice(&ALL_CLEAR);
        reference[4..14].copy_from_slice(&hash[..10]);
        reference
    }
}
