//! The file that goes round to sign one transfer.
//!
//! Each holder first *approves* it, by committing to a nonce. Once enough have, each of those adds its part of the
//! signature. Before it does, its outbox takes the slot. Any two majorities share a holder, so honest holders never
//! sign two transfers for one slot, unless a hand-over has given them two groups (bug Z7822).

use crate::{
    Error,
    card::{Identity, Round, Seat, Signed, digest, verify},
    nonce::{self, Ticket},
    plan::{Group, Share, identifier},
    require,
};
use frost_ed25519::{
    SigningPackage,
    round1::{SigningCommitments, SigningNonces},
    round2::{self, SignatureShare},
};
use lantern_client::{Draft, OfflineWallet};
use lantern_protocol::{Digest, Network, Signature, SignedTransfer};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path};

/// A draft, and what holders have added to it. It holds no secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// What is to be signed.
    pub draft: Draft,
    approvals: Round<SigningCommitments>,
    parts: BTreeMap<Seat, SignatureShare>,
}

impl From<Draft> for Request {
    fn from(draft: Draft) -> Self {
        Self {
            draft,
            approvals: Round::new(),
            parts: BTreeMap::new(),
        }
    }
}

impl Request {
    /// What an approval by one of `group` is signed over.
    fn context(&self, group: &Group, network: &Network) -> Digest {
        digest(&(group, self.draft.transfer.signable(network).to_bytes()))
    }

    /// Whether it has approvals, and they are for the shares of `group`.
    pub(crate) fn is_approved_in(&self, group: &Group, network: &Network) -> bool {
        let context = self.context(group, network);
        !self.approvals.is_empty() && verify(&self.approvals, &group.holders, context).is_ok()
    }
}

/// Where a request stands.
pub enum Signing {
    /// This many more holders must approve it.
    Approvals(usize),
    /// It must go back to these, who have approved it.
    Awaits(Vec<String>),
    /// It is signed.
    Done(SignedTransfer),
}

/// What a holder remembers of the last request that it approved.
#[derive(Serialize, Deserialize)]
pub(crate) struct Approval {
    context: Digest,
    message: Signed<SigningCommitments>,
    nonce: Nonce,
}

#[derive(Serialize, Deserialize)]
enum Nonce {
    Ready(Box<SigningNonces>, Ticket),
    /// It gave this part, for the approvals with this hash.
    Spent(Digest, SignatureShare),
}

/// One holder's side of a request.
pub(crate) struct Cosigner<'a> {
    pub network: &'a Network,
    pub folder: &'a Path,
    pub identity: &'a Identity,
    pub share: &'a Share,
    pub approval: &'a mut Option<Approval>,
    pub not_paid_before: bool,
}

impl Cosigner<'_> {
    /// Commits to a nonce, after the `earlier` approvals. A repeat gives the same one, for as long as that is unused.
    fn approve(
        &mut self,
        context: Digest,
        earlier: &Round<SigningCommitments>,
    ) -> Result<Signed<SigningCommitments>, Error> {
        if let Some(last) = self.approval.as_ref().filter(|it| it.context == context)
            && matches!(&last.nonce, Nonce::Ready(_, ticket) if ticket.is_good(self.folder))
        {
            return Ok(last.message.clone());
        }
        let (nonces, commitments) = nonce::draw(&self.share.key, digest(&(context, earlier)));
        let message = self.identity.sign(context, commitments);
        *self.approval = Some(Approval {
            context,
            message: message.clone(),
            nonce: Nonce::Ready(nonces.into(), Ticket::issue(self.folder)?),
        });
        Ok(message)
    }

    /// Adds what it can. The caller must store `approval` before anyone sees `request`.
    pub fn advance(&mut self, request: &mut Request) -> Result<Signing, Error> {
        let group = &self.share.group;
        let context = request.context(group, self.network);
        let Request {
            draft,
            approvals,
            parts,
        } = request;
        let (seat, threshold) = (
            self.identity.seat(&group.holders)?,
            usize::from(group.threshold),
        );
        let mut wallet = OfflineWallet::open(self.folder, self.network.clone())?.shared();
        if self.not_paid_before {
            wallet = wallet.not_paid_before();
        }
        wallet.check(draft)?;
        let bytes = draft.transfer.signable(self.network).to_bytes();
        verify(approvals, &group.holders, context)?;
        require(
            parts.keys().all(|seat| approvals.contains_key(seat)),
            "the file has a part from a holder who has not approved it",
        )?;

        if !approvals.contains_key(&seat) {
            require(
                approvals.len() < threshold,
                "enough others have approved this, and only they can finish it",
            )?;
            approvals.insert(seat, self.approve(context, approvals)?);
        }
        if approvals.len() < threshold {
            return Ok(Signing::Approvals(threshold - approvals.len()));
        }

        let commitments = approvals
            .iter()
            .map(|(seat, it)| (identifier(*seat), it.body));
        let package = SigningPackage::new(commitments.collect(), &bytes);
        let own = self
            .approval
            .as_mut()
            .filter(|it| it.context == context && it.message == approvals[&seat]);
        let nonce = &mut own.ok_or(Error::NonceGone)?.nonce;
        let part = match &*nonce {
            Nonce::Spent(used_for, part) if *used_for == digest(approvals) => *part,
            Nonce::Spent(..) => return Err(Error::NonceGone),
            Nonce::Ready(nonces, ticket) => {
                ticket.spend(self.folder)?;
                wallet.reserve(draft)?;
                round2::sign(&package, nonces, &self.share.key)?
            }
        };
        *nonce = Nonce::Spent(digest(approvals), part);
        parts.insert(seat, part);

        let awaited = approvals.keys().filter(|seat| !parts.contains_key(seat));
        let awaited =
            Vec::from_iter(awaited.map(|seat| group.holders[usize::from(*seat)].name.clone()));
        if !awaited.is_empty() {
            return Ok(Signing::Awaits(awaited));
        }
        let parts = parts.iter().map(|(seat, part)| (identifier(*seat), *part));
        let signature =
            frost_ed25519::aggregate(&package, &parts.collect(), &group.keys)?.serialize()?;
        Ok(Signing::Done(SignedTransfer {
            transfer: draft.transfer,
            signature: Signature(signature.try_into().expect("it is an Ed25519 signature")),
        }))
    }
}
