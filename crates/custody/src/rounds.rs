//! The arithmetic of a ceremony, all of which is `frost-ed25519`'s.
//!
//! A new key comes from its key generation with no dealer. A replacement runs two of its protocols in the same rounds:
//! those who stay *repair* the leaver's share for the newcomer, and everyone *refreshes*, by adding a sharing of zero.

use crate::{
    Error, Plan,
    card::{Envelope, Identity, Round, Seat, digest},
    plan::{Group, Share, identifier},
    require,
};
use frost_ed25519::{
    Identifier,
    keys::{
        KeyPackage,
        dkg::{self, round1, round2},
        refresh,
        repairable::{self, Delta, Sigma},
    },
};
use lantern_protocol::Digest;
use rand_core::OsRng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A holder's first message.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Commitment {
    package: round1::Package,
    /// For each holder who stays, a [`Delta`] for each newcomer.
    repairs: BTreeMap<Seat, Envelope>,
}

/// A holder's second message: a [`Dealt`] for each of the others.
pub(crate) type Dealing = BTreeMap<Seat, Envelope>;

#[derive(Serialize, Deserialize)]
struct Dealt {
    package: round2::Package,
    repair: Option<Sigma>,
}

type Packages<T> = BTreeMap<Identifier, T>;

/// One holder's side of a plan.
pub(crate) struct Rounds<'a> {
    pub plan: &'a Plan,
    pub identity: &'a Identity,
    pub seat: Seat,
    /// Its share, if it stays.
    pub old: Option<&'a KeyPackage>,
}

impl Rounds<'_> {
    /// Binds an envelope to its sender, so that nobody can pass another's off as its own.
    fn context(&self, kind: &str, sender: Seat) -> Digest {
        digest(&(self.plan.fingerprint(), kind, sender))
    }

    pub fn commit(&self) -> Result<(round1::SecretPackage, Commitment), Error> {
        let Self { plan, seat, .. } = *self;
        let start = match plan.before {
            None => dkg::part1,
            Some(_) => refresh::refresh_dkg_part1,
        };
        let (secret, package) = start(
            identifier(seat),
            plan.holders.len() as u16,
            plan.threshold,
            OsRng,
        )?;

        let mut repairs = BTreeMap::new();
        if let Some(old) = self.old {
            let helpers = Vec::from_iter(plan.stayers().into_iter().map(identifier));
            let split = |lost| {
                repairable::repair_share_part1::<frost_ed25519::Ed25519Sha512, _>(
                    &helpers,
                    old,
                    &mut OsRng,
                    identifier(lost),
                )
            };
            let splits: Vec<_> = plan
                .newcomers()
                .into_iter()
                .map(split)
                .collect::<Result<_, _>>()?;
            for helper in plan.stayers() {
                let deltas = splits.iter().map(|it| it[&identifier(helper)]);
                let deltas = BTreeMap::from_iter(plan.newcomers().into_iter().zip(deltas));
                let card = &plan.holders[usize::from(helper)];
                repairs.insert(helper, card.encrypt(self.context("repair", seat), &deltas)?);
            }
        }
        Ok((secret, Commitment { package, repairs }))
    }

    fn others(&self, commitments: &Round<Commitment>) -> Packages<round1::Package> {
        let others = commitments.iter().filter(|(seat, _)| **seat != self.seat);
        BTreeMap::from_iter(others.map(|(seat, it)| (identifier(*seat), it.body.package.clone())))
    }

    /// This draws no randomness, so it gives the same each time.
    fn evaluate(
        &self,
        secret: &round1::SecretPackage,
        commitments: &Round<Commitment>,
    ) -> Result<(round2::SecretPackage, Packages<round2::Package>), Error> {
        let evaluate = match self.plan.before {
            None => dkg::part2,
            Some(_) => refresh::refresh_dkg_part2,
        };
        Ok(evaluate(secret.clone(), &self.others(commitments))?)
    }

    pub fn deal(
        &self,
        secret: &round1::SecretPackage,
        commitments: &Round<Commitment>,
    ) -> Result<Dealing, Error> {
        let (_, mut packages) = self.evaluate(secret, commitments)?;
        let mut dealing = Dealing::new();
        for (seat, card) in (0..).zip(&self.plan.holders) {
            let Some(package) = packages.remove(&identifier(seat)) else {
                continue;
            };
            let helps = self.old.is_some() && self.plan.newcomers().contains(&seat);
            let repair = helps.then(|| self.sum_for(seat, commitments)).transpose()?;
            let dealt = Dealt { package, repair };
            dealing.insert(seat, card.encrypt(self.context("deal", self.seat), &dealt)?);
        }
        Ok(dealing)
    }

    fn sum_for(&self, newcomer: Seat, commitments: &Round<Commitment>) -> Result<Sigma, Error> {
        let mut deltas = Vec::new();
        for helper in self.plan.stayers() {
            let envelope = commitments[&helper].body.repairs.get(&self.seat);
            let mut all: BTreeMap<Seat, Delta> = self
                .identity
                .decrypt(self.context("repair", helper), envelope)?;
            deltas.extend(all.remove(&newcomer));
        }
        Ok(repairable::repair_share_part2(&deltas))
    }

    /// Its new share, checked against everyone's commitments.
    pub fn combine(
        &self,
        secret: &round1::SecretPackage,
        commitments: &Round<Commitment>,
        dealings: &Round<Dealing>,
    ) -> Result<Share, Error> {
        let (mut packages, mut repairs) = (Packages::new(), Vec::new());
        for (&sender, dealing) in dealings.iter().filter(|(seat, _)| **seat != self.seat) {
            let dealt: Dealt = self
                .identity
                .decrypt(self.context("deal", sender), dealing.body.get(&self.seat))?;
            packages.insert(identifier(sender), dealt.package);
            repairs.extend(dealt.repair);
        }

        let (secret, _) = self.evaluate(secret, commitments)?;
        let (others, own) = (self.others(commitments), identifier(self.seat));
        let (key, keys) = match &self.plan.before {
            None => dkg::part3(&secret, &others, &packages)?,
            Some(Group { keys, .. }) => {
                let old = match self.old {
                    Some(old) => old.clone(),
                    None => repairable::repair_share_part3(&repairs, own, keys)?,
                };
                refresh::refresh_dkg_shares(&secret, &others, &packages, keys.clone(), old)?
            }
        };
        // The library does not check a repair.
        require(
            keys.verifying_shares().get(&own) == Some(&(*key.signing_share()).into()),
            "a holder sent a wrong part of this one's share",
        )?;
        let group = Group {
            threshold: self.plan.threshold,
            holders: self.plan.holders.clone(),
            keys,
        };
        Ok(Share { group, key })
    }
}
