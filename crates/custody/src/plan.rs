//! Who holds an account, and who is to.

use crate::{
    Card, Error,
    card::{Seat, digest},
    require,
};
use frost_ed25519::{
    Identifier,
    keys::{KeyPackage, PublicKeyPackage},
};
use lantern_protocol::{Address, Digest, Nonce};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// All that is public about an account's holders.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub threshold: u16,
    pub holders: Vec<Card>,
    pub keys: PublicKeyPackage,
}

impl Group {
    pub fn address(&self) -> Address {
        let bytes = self.keys.verifying_key().serialize().ok();
        let bytes = bytes.and_then(|it| it.try_into().ok());
        Address(bytes.expect("a key is a point, and not the identity"))
    }
}

/// One holder's part of a key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Share {
    pub group: Group,
    pub key: KeyPackage,
}

pub(crate) fn identifier(seat: Seat) -> Identifier {
    (seat + 1).try_into().expect("it is not zero")
}

/// What a ceremony is to bring about.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    nonce: Nonce,
    /// How many holders must sign.
    pub threshold: u16,
    /// The holders.
    pub holders: Vec<Card>,
    /// Those whom they take over from, unless the key is new.
    pub(crate) before: Option<Group>,
}

impl Plan {
    /// A new key, for which `threshold` of `holders` can sign.
    pub fn new(threshold: u16, holders: Vec<Card>) -> Result<Self, Error> {
        Self::after(None, threshold, holders)
    }

    pub(crate) fn after(
        before: Option<Group>,
        threshold: u16,
        holders: Vec<Card>,
    ) -> Result<Self, Error> {
        let nonce = Nonce(lantern_protocol::entropy::fresh());
        let plan = Self {
            nonce,
            threshold,
            holders,
            before,
        };
        plan.check().map(|()| plan)
    }

    /// Checks that it makes sense, and is safe to show.
    pub fn check(&self) -> Result<(), Error> {
        let (threshold, count) = (usize::from(self.threshold), self.holders.len());
        require((2..=32).contains(&count), "there must be 2 to 32 holders")?;
        require(
            count / 2 < threshold && threshold <= count,
            "the threshold must be over half of the holders, and at most all of them. With less, two groups could \
             each sign for one slot",
        )?;
        self.holders.iter().try_for_each(Card::check)?;
        let names = BTreeSet::from_iter(self.holders.iter().map(|it| &it.name));
        let keys = BTreeSet::from_iter(self.holders.iter().map(|it| it.key));
        require(
            names.len() == count && keys.len() == count,
            "two cards have the same name or key",
        )?;

        let Some(before) = &self.before else {
            return Ok(());
        };
        before.holders.iter().try_for_each(Card::check)?;
        require(
            (before.threshold, before.holders.len()) == (self.threshold, count),
            "neither the threshold nor the number of holders can change",
        )?;
        ((0..).zip(&before.holders)).try_for_each(|(seat, card)| self.check_seat(seat, card))?;
        require(
            self.stayers().len() >= threshold,
            "those who stay must be enough to sign; move the money to a new account instead",
        )
    }

    /// A newcomer learns the old share of its seat. So one who knows that of `seat` may be given no other.
    pub(crate) fn check_seat(&self, seat: Seat, knower: &Card) -> Result<(), Error> {
        let moves = |new: Seat| new != seat && self.holders[usize::from(new)].resembles(knower);
        require(
            !self.newcomers().into_iter().any(moves),
            "this would give one person the shares of two seats. First finish a ceremony that leaves them out",
        )
    }

    /// Holders who read this to each other know that nobody has swapped a card.
    pub fn fingerprint(&self) -> Digest {
        digest(self)
    }

    /// The account, and the holders who leave it, unless the key is new.
    pub fn replaces(&self) -> Option<(Address, Vec<&Card>)> {
        let before = self.before.as_ref()?;
        let leavers = self
            .newcomers()
            .into_iter()
            .map(|seat| &before.holders[usize::from(seat)]);
        Some((before.address(), leavers.collect()))
    }

    /// The seats whose holders have a share already.
    pub(crate) fn stayers(&self) -> Vec<Seat> {
        self.seats(Card::eq)
    }

    /// The seats that change hands.
    pub(crate) fn newcomers(&self) -> Vec<Seat> {
        self.seats(Card::ne)
    }

    fn seats(&self, wanted: impl Fn(&Card, &Card) -> bool) -> Vec<Seat> {
        let before = self.before.iter().flat_map(|group| &group.holders);
        let pairs = (0..).zip(before.zip(&self.holders));
        Vec::from_iter(pairs.filter_map(|(seat, (old, new))| wanted(old, new).then_some(seat)))
    }
}
