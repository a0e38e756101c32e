//! Forges other parties' signatures, on things that would do harm if anyone believed them.
//!
//! Other liars spoil a signature on something true, so a receiver that skipped the check would come to no
//! harm, and no test would notice. Each forgery here is sound in all but its signatures: it takes the money
//! of an account that has just paid, replaces the whole state, stops checkpoints, or makes a read stale.
//! One reply carries at most one kind of forgery, so that the check of one kind cannot hide another.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Account, Certificate, Checkpoint, ChunkWriter, Digest, Entry, LineupId, Millis, Position,
    ReadBarrier, Signed, SignedBatch, SignedTransfer, StateClaim, Statement, Transfer, ValidatorId,
    Vote,
    wire::{Page, Reply, ReportedLock, Request},
};
use lantern_validator_rules::Audience;
use std::collections::BTreeMap;

/// The pause between forgeries that nobody asked for.
const VOLUNTEER_EVERY: Millis = 1_000;

/// How many transfers the forged state claims to hold: so many that every peer seems far behind it.
/// It must fit one lane, since the higher bits of a sequence name the lane, and count for nothing.
const FORGED_TRANSFERS: u64 = 1 << 30;

#[derive(Default)]
pub struct Forges {
    /// The last transfer of the latest batch. Its sender's next slot is the one to steal.
    overheard: Option<Transfer>,
    /// The forged entry that was last listed in the feed.
    listed: Option<Entry>,
    /// The blobs of the forged state.
    blobs: BTreeMap<Digest, Vec<u8>>,
    volunteer_at: Millis,
}

impl Lie for Forges {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        match request {
            Request::Vote(signed) => self.overheard = signed.batch.transfers().last().copied(),
            Request::Fetch(ids) => {
                let network = &mouth.identity.network;
                if let Some(entry) = self
                    .listed
                    .clone()
                    .filter(|entry| ids.contains(&entry.id(network)))
                {
                    mouth.reply(to, Reply::Entries(vec![entry]));
                }
            }
            Request::Blob(name) => {
                if let Some(bytes) = self.blobs.get(name) {
                    mouth.reply(to, Reply::Blob(bytes.clone()));
                }
            }
            // A peer's barrier that says it has seen nothing, so that nobody waits to catch up with it.
            Request::Read(read) => {
                let barrier = ReadBarrier {
                    read: read.id(),
                    position: Position::default(),
                    skipped: Vec::new(),
                };
                let signer = mouth.dice.below(mouth.identity.network.size()) as ValidatorId;
                mouth.reply(
                    to,
                    Reply::ReadBarrier(in_the_name_of(mouth, signer, barrier)),
                );
            }
            _ => {}
        }
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        match &mut reply {
            Reply::Page(page) if mouth.dice.percent(50) => {
                page.checkpoint = Some(self.checkpoint(mouth))
            }
            Reply::Page(page) => {
                // Hide the true checkpoint. A peer that had believed our forged endorsements would
                // otherwise catch up from it, and the harm would not show.
                page.checkpoint = None;
                self.list_theft(mouth, page);
            }
            // Only into an empty report, which is then still sorted. A recovering validator that
            // believed it would lock the victim's slot to the theft.
            Reply::LifeReport(report) if report.page.held.is_empty() => {
                (report.page.held).extend(self.theft(mouth).map(ReportedLock::from));
            }
            _ => {}
        }
        mouth.reply(to, reply);
    }

    fn tick(&mut self, mouth: &mut Mouth) {
        if mouth.now.steady < self.volunteer_at {
            return;
        }
        self.volunteer_at = mouth.now.steady + VOLUNTEER_EVERY;

        // Whoever took this for an overdue transfer would get it certified, with honest votes.
        if let Some(batch) = self.theft_as_batch(mouth) {
            mouth.tell(Audience::All, Request::Finish(batch));
        }

        // A validator keeps each signer's latest endorsement, so this would mask all its true ones.
        let claim = StateClaim {
            time: Millis::MAX,
            state: mouth.identity.network.genesis().state,
            lineup: LineupId::ZERO,
        };
        let signer = mouth.dice.below(mouth.identity.network.size()) as ValidatorId;
        mouth.tell(
            Audience::All,
            Request::Endorse(in_the_name_of(mouth, signer, claim)),
        );
    }
}

impl Forges {
    /// A transfer to the liar from the victim's next slot, under the liar's own signature.
    fn theft(&self, mouth: &Mouth) -> Option<SignedTransfer> {
        let network = &mouth.identity.network;
        let key = &mouth.identity.key;
        let overheard = self.overheard?;
        let transfer = Transfer {
            sequence: overheard.sequence + 1,
            recipient: key.address(),
            amount: network.parameters().reserve.max(1),
            ..overheard
        };
        let own = Transfer {
            sender: key.address(),
            ..transfer
        }
        .sign(network, key);
        Some(SignedTransfer {
            transfer,
            signature: own.signature,
        })
    }

    fn theft_as_batch(&self, mouth: &Mouth) -> Option<SignedBatch> {
        SignedBatch::new(mouth.now.wall, vec![self.theft(mouth)?]).ok()
    }

    /// Adds to `page` an entry that certifies the theft. It is made once for each victim's slot.
    fn list_theft(&mut self, mouth: &Mouth, page: &mut Page) {
        let Some(SignedBatch { batch, .. }) = self.theft_as_batch(mouth) else {
            return;
        };
        let network = &mouth.identity.network;

        if self
            .listed
            .as_ref()
            .is_none_or(|entry| entry.transfers() != batch.transfers())
        {
            let header = batch.header();
            let own = Vote::new(
                network,
                mouth.identity.me,
                &mouth.identity.key,
                &header,
                Vec::new(),
            );
            let votes = network
                .validators()
                .map(|voter| Vote {
                    voter,
                    ..own.clone()
                })
                .collect();
            self.listed = Some(Entry::Batch(batch, Certificate { header, votes }));
        }

        page.entries.extend(
            self.listed
                .iter()
                .map(|entry| (page.until.index, entry.listing(network))),
        );
    }

    /// A checkpoint in which the liar holds the whole supply. Its blobs are served to whoever asks.
    fn checkpoint(&mut self, mouth: &Mouth) -> Checkpoint {
        let network = &mouth.identity.network;
        let liar = Account {
            address: mouth.identity.key.address(),
            next: FORGED_TRANSFERS,
            balance: network.genesis().supply,
            debited: 0,
        };

        let put = &mut |name, bytes: &[u8]| drop(self.blobs.insert(name, bytes.to_vec()));
        let mut writer = ChunkWriter::new(network.parameters().chunk_accounts);
        writer.push(&liar, put);
        let claim = StateClaim {
            time: mouth.now.wall,
            state: writer.finish(put),
            lineup: LineupId::ZERO,
        };

        assert_eq!(
            claim.state.transfers, FORGED_TRANSFERS,
            "it would tempt nobody"
        );

        let signature = mouth.sign(claim).signature;
        Checkpoint {
            claim,
            signatures: network
                .validators()
                .map(|signer| (signer, signature))
                .collect(),
        }
    }
}

fn in_the_name_of<T: Statement>(mouth: &Mouth, signer: ValidatorId, statement: T) -> Signed<T> {
    Signed {
        signer,
        ..mouth.sign(statement)
    }
}
