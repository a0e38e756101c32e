//! The file that goes round to make a key or to replace a holder, and one holder's part in it.
//!
//! There are three rounds: commit, deal and confirm. A dealing is signed over all the commitments, so a holder who shows
//! two versions is found out. A confirmation says that its author has stored a right share. Until all have confirmed,
//! no address is shown and no old share is dropped, so a ceremony that stops half way loses no money. A confirmed share
//! signs, so nor does one whose end only some have seen.

use crate::{
    Error, Plan,
    card::{Round, Seat, digest, verify},
    plan::Share,
    require,
    rounds::{Commitment, Dealing, Rounds},
};
use frost_ed25519::keys::dkg::round1;
use lantern_protocol::Digest;
use serde::{Deserialize, Serialize};

/// A plan, and the holders' messages so far. Each secret in it is encrypted to its recipient.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ceremony {
    /// What it is to bring about.
    pub plan: Plan,
    commitments: Round<Commitment>,
    dealings: Round<Dealing>,
    /// The hash of the group that each holder arrived at.
    confirmations: Round<Digest>,
}

impl From<Plan> for Ceremony {
    fn from(plan: Plan) -> Self {
        Self {
            plan,
            commitments: Round::new(),
            dealings: Round::new(),
            confirmations: Round::new(),
        }
    }
}

impl Ceremony {
    /// Whether every holder has confirmed.
    pub fn has_ended(&self) -> bool {
        self.awaited().is_empty()
    }

    fn transcript(&self) -> Digest {
        digest(&(&self.plan, &self.commitments))
    }

    fn verify(&self) -> Result<(), Error> {
        let holders = &self.plan.holders;
        verify(&self.commitments, holders, self.plan.fingerprint())?;
        verify(&self.dealings, holders, self.transcript())?;
        verify(&self.confirmations, holders, self.transcript())
    }

    fn missing<T>(&self, round: &Round<T>) -> Vec<String> {
        let seats = (0..).zip(&self.plan.holders);
        let missing = seats.filter(|(seat, _)| !round.contains_key(seat));
        missing.map(|(_, card)| card.name.clone()).collect()
    }

    pub(crate) fn has_dealing_by(&self, seat: Seat) -> bool {
        self.dealings.contains_key(&seat)
    }

    /// The holders whom its current round waits for.
    pub(crate) fn awaited(&self) -> Vec<String> {
        let rounds = [
            self.missing(&self.commitments),
            self.missing(&self.dealings),
            self.missing(&self.confirmations),
        ];
        (rounds.into_iter().find(|it| !it.is_empty())).unwrap_or_default()
    }
}

/// What a holder remembers of a ceremony that is under way.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    /// Every message that it has seen or made. None is ever replaced, so a repeated command says the same again.
    pub record: Ceremony,
    secret: round1::SecretPackage,
    /// The share that it has confirmed.
    pub confirmed: Option<Share>,
}

impl Part {
    pub fn begin(rounds: &Rounds<'_>) -> Result<Self, Error> {
        let (secret, commitment) = rounds.commit()?;
        let mut record = Ceremony::from(rounds.plan.clone());
        let signed = rounds.identity.sign(rounds.plan.fingerprint(), commitment);
        record.commitments.insert(rounds.seat, signed);
        Ok(Self {
            record,
            secret,
            confirmed: None,
        })
    }

    /// Takes in `file`, and goes as far as it can. Gives the share once everyone has confirmed.
    pub fn advance(
        &mut self,
        rounds: &Rounds<'_>,
        file: &Ceremony,
    ) -> Result<Option<Share>, Error> {
        let Self {
            record,
            secret,
            confirmed,
        } = self;
        let Rounds { identity, seat, .. } = *rounds;
        file.verify()?;
        merge(&mut record.commitments, &file.commitments)?;
        merge(&mut record.dealings, &file.dealings)?;
        merge(&mut record.confirmations, &file.confirmations)?;
        record.verify()?;

        let all = record.plan.holders.len();
        if record.commitments.len() == all && !record.dealings.contains_key(&seat) {
            let dealing = rounds.deal(secret, &record.commitments)?;
            record
                .dealings
                .insert(seat, identity.sign(record.transcript(), dealing));
        }
        if record.dealings.len() == all && confirmed.is_none() {
            let share = rounds.combine(secret, &record.commitments, &record.dealings)?;
            record.confirmations.insert(
                seat,
                identity.sign(record.transcript(), digest(&share.group)),
            );
            *confirmed = Some(share);
        }

        let Some(share) = confirmed else {
            return Ok(None);
        };
        let ours = digest(&share.group);
        require(
            record.confirmations.values().all(|it| it.body == ours),
            "the holders have arrived at different keys",
        )?;
        Ok((record.confirmations.len() == all).then(|| share.clone()))
    }
}

fn merge<T: Clone + PartialEq>(ours: &mut Round<T>, theirs: &Round<T>) -> Result<(), Error> {
    theirs.iter().try_for_each(|(seat, message)| {
        require(
            ours.entry(*seat).or_insert_with(|| message.clone()) == message,
            "a holder has said two different things in this ceremony; start again with a new plan",
        )
    })
}
