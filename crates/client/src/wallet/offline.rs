//! Signing on a machine with no network.
//!
//! A machine that has one makes a [`Draft`]: a transfer, with a quorum's proof of the account's next slot and its
//! funds. The offline wallet trusts that machine for nothing. It checks the proof against the genesis, and it keeps
//! the same outbox as any wallet, so it signs one transfer for a slot however many drafts name it.

mod history;
mod thaw;
mod witness;

use super::{
    KeyFile,
    outbox::{Outbox, Tally, Transaction},
    paid::paid_as_link,
    sign::afford,
};
use crate::{
    Client, Error, Payment,
    client::new_query,
    former::{self, Chooser, Signer},
    keyring,
};
use lantern_protocol::{
    Address, Counters, Lane, LaneProof, LaneQuery, Network, Nonce, ProvedRoster, Reference,
    SignedTransfer, Transfer, entropy,
};
use lantern_wallet_rules::{Asked, Row, Till, names_nothing};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    ops::Range,
    path::{Path, PathBuf},
};
use witness::Witness;
pub(super) use witness::name_folder;

const PASSED: Error = Error::BadDraft("the draft is for a slot that this wallet has passed");

/// An unsigned transfer, with the proof that it can settle.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    /// The transfer.
    pub transfer: Transfer,
    /// The nonce of the quorum read.
    nonce: Nonce,
    /// The quorum's answer.
    proof: LaneProof,
    /// What calls for it, if it is an opening or a refund.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    thaw: Option<thaw::Grounds>,
    /// The slots that pay the same. This needs no proof, since it can only make a wallet ask.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    alike: BTreeSet<u64>,
    /// The slots that nobody showed, if one of them may pay the same. Nor does this need a proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unshown: Vec<Range<u64>>,
    /// The open rosters, if they have changed a key, for a machine that has only the genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rosters: Vec<ProvedRoster>,
}

/// The rosters that a draft must carry.
fn rosters_of(network: &Network) -> Vec<ProvedRoster> {
    let rosters = network.rosters();
    rosters.open()[..rosters.committee().number().into()].to_vec()
}

/// What was debited before the slot `next`, if over `f` witnesses of a verified `proof` give the two together.
fn debited_before(network: &Network, proof: &LaneProof, next: u64) -> Option<u128> {
    let counters = proof.witnesses.iter().map(|witness| witness.counters);
    let rows: Vec<_> = (counters.filter(|it| it.next == next))
        .map(|it| Row {
            next,
            debited: it.debited,
            ..Row::default()
        })
        .collect();
    Some(Row::agreed(&rows, network.size() - network.quorum())?.debited)
}

impl Client {
    /// Drafts `payment` for the next slot of `sender`. It needs no key.
    pub async fn draft(&self, sender: Address, payment: &Payment) -> Result<Draft, Error> {
        let shown = self.shown(sender).await?;
        let query = new_query(sender.lane(0));
        let nonce = query.nonce;
        let (balance, proof) = self.prove_lane(query).await?;
        let next = balance.counters.next;

        // A transfer that is locked in this slot would conflict with the draft. The offline wallet
        // cannot be relied on to notice: it knows of one only if it signed it, and was not restored
        // since.
        if let Some(signed) = shown
            .into_iter()
            .find(|signed| signed.transfer.sequence == next)
        {
            return Err(Error::SlotTaken(Box::new(signed)));
        }

        // Two drafts that are made before either is sent would otherwise be one transfer.
        let mut transfer = payment.transfer(sender, next);
        if transfer.reference == Reference::default() {
            transfer.reference = lantern_wallet_rules::nonce(entropy::fresh());
        }
        let mut draft = Draft {
            transfer,
            nonce,
            proof,
            thaw: None,
            alike: BTreeSet::new(),
            unshown: Vec::new(),
            rosters: rosters_of(self.network()),
        };
        let counters = draft.check(self.network())?;
        let debited = draft.debited(self.network(), &counters);
        history::note_alike(self, &mut draft, debited).await;
        Ok(draft)
    }
}

impl Draft {
    /// Checks that the transfer can settle. Once signed, one that could not would hold its slot for ever.
    pub fn check(&self, network: &Network) -> Result<Counters, Error> {
        let transfer = &self.transfer;
        let query = LaneQuery {
            nonce: self.nonce,
            account: transfer.sender,
            lane: self.thaw.as_ref().map_or(0, |grounds| grounds.lane),
        };
        network.learn(self.rosters.clone())?;
        let read = self.proof.verify(network, &query)?.counters;
        let counters = Counters {
            next: read.next,
            credited: read.credited,
            debited: read.debited,
            undecided: read.undecided,
        };
        if let Some(grounds) = &self.thaw {
            grounds.check(network, transfer, &self.proof, &read)?;
            return Ok(counters);
        }
        if transfer.sequence != counters.next {
            return Err(Error::BadDraft(
                "the draft's sequence is not the one that its proof shows",
            ));
        }

        transfer.check_fields()?;
        if !transfer.recipient.is_point() {
            return Err(Error::Unspendable(transfer.recipient));
        }
        if transfer.amount < network.parameters().reserve {
            return Err(Error::BadDraft(
                "a draft is for at least the network's reserve, since less cannot open an account",
            ));
        }

        // Credits only grow, and the slot fixes all debits before it, so an old proof is as good as a new one.
        let tally = Tally {
            next: counters.next,
            debited: counters.debited,
        };
        afford(network, counters.credited, tally, transfer.amount.into())?;
        Ok(counters)
    }

    /// What the account was debited before this draft, whose proof gave `counters`.
    fn debited(&self, network: &Network, counters: &Counters) -> u128 {
        let exact = debited_before(network, &self.proof, self.transfer.sequence);
        exact.unwrap_or(counters.debited)
    }

    /// The tally of a wallet that had `ours`, once it has signed this draft, whose proof gave `counters`.
    fn tally_after(
        &self,
        network: &Network,
        counters: &Counters,
        ours: Tally,
    ) -> Result<Tally, Error> {
        let transfer = &self.transfer;
        let next = transfer.sequence + 1;
        // A refund is in a closed lane, which the tally has left.
        if self.thaw.is_some() && !transfer.is_opening() {
            return Ok(ours);
        }
        if transfer.sequence < ours.next {
            return Err(PASSED);
        }
        if let Some(debited) = transfer.base() {
            return Ok(Tally { next, debited });
        }

        // A read's counters are medians, each taken apart. So a proof that was made while our
        // last transfer settled may count its slot and not its amount. But our own tally may count a transfer that
        // lost its slot, so it serves only if the witnesses differ.
        let mut before = Tally {
            next: transfer.sequence,
            debited: counters.debited,
        };
        if let Some(exact) = debited_before(network, &self.proof, transfer.sequence) {
            before.debited = exact;
        } else if ours.next > transfer.lane().first() {
            before.debited = before.debited.max(ours.debited);
        }
        afford(network, counters.credited, before, transfer.amount.into())?;
        let debited = before.debited + u128::from(transfer.amount);
        Ok(Tally { next, debited })
    }
}

/// A wallet that only signs.
pub struct OfflineWallet {
    folder: PathBuf,
    network: Network,
    file: KeyFile,
    outbox: Outbox,
    witness: Witness,
    not_paid_before: bool,
    is_shared: bool,
}

impl OfflineWallet {
    /// Opens the wallet that [`KeyFile::create`] made in `folder`.
    pub fn open(folder: &Path, network: Network) -> Result<Self, Error> {
        keyring::check_none_in(folder, &network)?;
        let (file, outbox) = super::open_folder(folder, &network)?;
        Ok(Self {
            witness: Witness::of(folder, &network).map_err(|it| Error::File(folder.into(), it))?,
            folder: folder.into(),
            network,
            file,
            outbox,
            not_paid_before: false,
            is_shared: false,
        })
    }

    /// This wallet, with the caller's word that no other folder has paid a draft's order by its link.
    pub fn not_paid_before(self) -> Self {
        Self {
            not_paid_before: true,
            ..self
        }
    }

    /// This wallet, as one holder's of several. Others sign slots without it, so those raise no doubt.
    pub fn shared(self) -> Self {
        Self {
            is_shared: true,
            ..self
        }
    }

    /// Whether it needs a passphrase to sign.
    pub fn is_locked(&self) -> bool {
        !self.file.is_test()
    }

    /// Signs `draft`, and stores the result before returning it. The same draft gives the same transfer again.
    pub fn sign(&mut self, draft: &Draft, passphrase: &str) -> Result<SignedTransfer, Error> {
        self.check(draft)?;
        let signed = draft
            .transfer
            .sign(&self.network, &self.file.key(passphrase)?);
        self.take_slot(draft, Some(signed)).map(|()| signed)
    }

    /// Fails if it would not sign `draft`. It stores nothing.
    pub fn check(&mut self, draft: &Draft) -> Result<(), Error> {
        self.take_slot(draft, None)
    }

    /// Gives `draft` its slot for good, as signing it would. Only then may a key that is kept elsewhere sign it.
    pub fn reserve(&mut self, draft: &Draft) -> Result<(), Error> {
        self.take_slot(draft, Some(draft.transfer.unsigned()))
    }

    /// Checks that `draft` may have its slot, and stores `row` there.
    fn take_slot(&mut self, draft: &Draft, row: Option<SignedTransfer>) -> Result<(), Error> {
        let transfer = draft.transfer;
        if transfer.sender != self.file.address() {
            return Err(Error::BadDraft(
                "the draft is for another account than this wallet's",
            ));
        }
        let counters = draft.check(&self.network)?;

        let witness = &self.witness;
        let check_witness = || match witness.recall(transfer.slot())? {
            Some(earlier) if earlier.transfer != transfer => Err(Error::SlotTaken(earlier.into())),
            _ => Ok(()),
        };

        self.outbox.transact(|books| {
            match books.by_sequence(transfer.sequence)? {
                Some(sent) if sent.signed.transfer == transfer => return Ok(()),
                Some(sent) => return Err(Error::SlotTaken(Box::new(sent.signed))),
                None => check_witness()?,
            }
            let asked = Asked {
                transfer,
                key: None,
                is_rest: false,
            };
            if paid_as_link(&books, asked)?.is_some() {
                return Err(Error::BadDraft(
                    "this wallet has already paid that order by its link",
                ));
            }
            if let Some(grounds) = &draft.thaw {
                grounds.check_no_skip(&books, &transfer, counters.next)?;
            }
            let may_be_order = draft.thaw.is_none() && !names_nothing(transfer.reference);
            if may_be_order && !self.not_paid_before {
                former::check_unpaid(&self.folder, &self.network, &[asked], Chooser::Program)?;
                former::check_knows_past(&self.folder, &self.network, Signer::Offline)?;
                if !self.is_shared {
                    history::check(&books, draft, draft.debited(&self.network, &counters))?;
                }
            }
            let mut ours = books.tally()?.unwrap_or_default();
            if draft.thaw.is_none() && ours.next >= transfer.lane().first() + Lane::LAST_COUNT {
                let least_base = counters.debited + u128::from(self.network.parameters().reserve);
                ours = tally_without_openings(&books, transfer.lane(), least_base)?;
            }
            let tally = draft.tally_after(&self.network, &counters, ours)?;
            if let Some(row) = row {
                // The witness forgets nothing, so it comes after whatever may refuse the row.
                books.insert(None, &row)?;
                // A copy of the folder may be signing at this moment.
                witness.note(&row)?;
                check_witness()?;
                books.set_tally(tally)?;
                // Whoever is given it sends it. No later payment from this folder does.
                if draft.thaw.is_none() {
                    books.set_till(
                        transfer.sequence,
                        Till {
                            unasked_until: 0,
                            expires: None,
                        },
                    )?;
                }
            }
            Ok(())
        })
    }
}

/// Where a wallet stands in `lane`, if all that it has signed above is openings that can never be certified, since the
/// lane has spent too much for any base under `least_base`.
fn tally_without_openings(
    books: &Transaction<'_>,
    lane: Lane,
    least_base: u128,
) -> Result<Tally, Error> {
    for sent in books.sent(usize::from(Lane::HIGHEST) + 1)? {
        let transfer = sent.signed.transfer;
        if transfer.lane() <= lane {
            return Ok(Tally {
                next: transfer.sequence + 1,
                debited: 0,
            });
        }
        match transfer.base() {
            Some(base) if base < least_base => {}
            Some(_) => return Err(Error::OpeningSigned(transfer.lane().number)),
            None => return Err(PASSED),
        }
    }
    Ok(Tally::default())
}
