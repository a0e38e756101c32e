//! Being a gateway by hand: a test chooses each batch, and who sees it.
//!
//! Time passes only while an answer is awaited, a few milliseconds as a rule. Validators finish a lock that
//! stays open for 350 to 700 ms, so [isolate](Cluster::isolate) them to keep one open for longer.

use super::{Cluster, Party};
use lantern_protocol::{
    Account, Balance, Certificate, Entry, InclusionBuilder, LaneBalance, LaneProof, LaneQuery,
    LaneWitness, Lineup, Millis, Nonce, Query, Read, ReadProof, Receipt, SignedBatch,
    SignedTransfer, Slot, ValidatorId, Vote, Witness,
    wire::{Delivery, Reply, Request, RequestError, RequestFrame, VoteRefusal},
};
use std::collections::BTreeMap;

/// How long a script waits for one answer, and for a whole read.
const TIMEOUT: Millis = 500;
const READ_TIMEOUT: Millis = 9_000;

impl Cluster {
    /// The party that a script asks from.
    pub fn client(&self) -> Party {
        self.validators().end
    }

    /// An offer to carry relayed messages to every validator.
    pub fn offer_to_relay(&self) -> Request {
        Request::OfferToRelay(self.validators().collect())
    }

    /// The lineup that names the highest life in which each seat now runs, or that any validator has as a floor.
    pub fn lineup(&self) -> Lineup {
        let committee = self.founding.network.committee();
        let mut lives = Vec::from_iter(self.validators().map(|it| committee.lowest_life(it)));
        for host in self.party_states.iter().filter_map(|it| it.host.as_ref()) {
            if let Some(safety) = host.machine.as_ref().map(|it| it.validator().safety()) {
                for claim in safety.floors().0.iter().chain(safety.claim()) {
                    let life = &mut lives[usize::from(claim.signer)];
                    *life = claim.statement.max(*life);
                }
            }
        }
        Lineup::new(committee.number(), lives)
    }

    /// The same, as an attacker would make it for `voters`: it names the life of each process that the client reaches, however old.
    pub fn lineup_for(&self, voters: &[ValidatorId]) -> Lineup {
        let highest = self.lineup();
        let life = |seat| {
            let process = self.reached(self.client(), seat);
            let is_asked = voters.contains(&seat) && self.is_running(process);
            let own = is_asked.then(|| self.validator(process).safety().life());
            own.flatten().unwrap_or(highest.life(seat))
        };
        Lineup::new(highest.committee(), self.validators().map(life))
    }

    /// A batch of `transfers`, issued now.
    pub fn batch(&self, transfers: &[SignedTransfer]) -> SignedBatch {
        self.batch_under(self.lineup(), transfers)
    }

    /// The same, under the caller's `lineup`.
    pub fn batch_under(&self, lineup: Lineup, transfers: &[SignedTransfer]) -> SignedBatch {
        SignedBatch::under(lineup, self.time(self.client()).wall, transfers.to_vec())
            .expect("the transfers form runs")
    }

    /// Sends a request, as a client or as a lying validator, and lets no time pass. Returns the request's id.
    pub fn tell(
        &mut self,
        from: Party,
        to: impl IntoIterator<Item = ValidatorId>,
        request: Request,
    ) -> u64 {
        let id = self.dice.any();
        self.send(from, to, &RequestFrame { id, request });
        id
    }

    /// Sends a request, and waits for its reply.
    pub fn ask(&mut self, validator: ValidatorId, request: Request) -> Option<Reply> {
        let id = self.tell(self.client(), [validator], request);
        let end = self.now + TIMEOUT;
        // The claims that come ahead of a refusal are not the reply.
        let mut replies = std::iter::from_fn(|| self.await_reply(id, end)).map(|(_, reply)| reply);
        replies.find(|reply| !matches!(reply, Reply::Claims(_)))
    }

    /// Asks one validator for the receipt of a `slot`.
    pub fn look_up(&mut self, validator: ValidatorId, slot: Slot) -> Option<Reply> {
        self.ask(validator, Request::Receipt(slot, self.lineup()))
    }

    /// The next reply to the client's request with this `id`, and who sent it, if one comes by `end`.
    pub fn await_reply(&mut self, id: u64, end: Millis) -> Option<(ValidatorId, Reply)> {
        loop {
            if let Some(at) = self.inbox.iter().position(|(.., answer)| answer.id == id) {
                return self
                    .inbox
                    .remove(at)
                    .map(|(_, from, answer)| (from, answer.into_inner().reply));
            }
            if !self.step(end) {
                return None;
            }
        }
    }

    /// Asks one validator to vote. It must answer.
    pub fn vote(
        &mut self,
        voter: ValidatorId,
        batch: &SignedBatch,
    ) -> Result<(Vote, Vec<VoteRefusal>), RequestError> {
        match self.ask(voter, Request::Vote(batch.clone())) {
            Some(Reply::Vote { vote, refusals, .. }) => Ok((vote, refusals)),
            Some(Reply::Rejected(rejection)) => Err(rejection),
            other => panic!("validator {voter} answered a batch with {other:?}"),
        }
    }

    /// The votes that `voters` give, and those that `liars` sign unseen. Nobody else sees the result, and
    /// it may fall short of a quorum.
    pub fn collect(
        &mut self,
        batch: &SignedBatch,
        voters: &[ValidatorId],
        liars: &[ValidatorId],
    ) -> Certificate {
        let header = batch.batch.header();
        let mut votes: Vec<_> = liars
            .iter()
            .map(|&liar| self.founding.blind_vote(liar, &header))
            .collect();
        votes.extend(
            voters
                .iter()
                .filter_map(|&voter| Some(self.vote(voter, batch).ok()?.0)),
        );
        votes.sort_unstable_by_key(|vote| vote.voter);
        Certificate { header, votes }
    }

    /// The receipt for the transfer at `leaf`. It verifies only if `certificate` covers that.
    pub fn receipt(batch: &SignedBatch, leaf: usize, certificate: &Certificate) -> Receipt {
        Receipt {
            inclusion: InclusionBuilder::new(&batch.batch).inclusion(leaf),
            certificate: certificate.clone(),
        }
    }

    /// Hands a valid receipt, or any other entry, to one validator. It must answer.
    pub fn deliver(
        &mut self,
        validator: ValidatorId,
        entry: impl Into<Entry>,
    ) -> Result<Delivery, RequestError> {
        match self.ask(validator, Request::Deliver(entry.into())) {
            Some(Reply::Delivered(delivery)) => Ok(delivery),
            Some(Reply::Rejected(rejection)) => Err(rejection),
            other => panic!("validator {validator} answered a delivery with {other:?}"),
        }
    }

    /// Gets `transfer` certified by `voters`, and delivers it to them alone.
    pub fn pay(&mut self, transfer: SignedTransfer, voters: &[ValidatorId]) -> Receipt {
        let batch = self.batch(&[transfer]);
        let certificate = self.collect(&batch, voters, &[]);
        assert!(
            certificate.covers(&self.founding.network, 0, 0),
            "a quorum accepts: {certificate:?}"
        );
        for &voter in voters {
            self.deliver(
                voter,
                Entry::Batch(batch.batch.clone(), certificate.clone()),
            )
            .expect("it voted");
        }
        Self::receipt(&batch, 0, &certificate)
    }

    /// A quorum read of a wallet, from `validators` alone.
    pub fn read(&mut self, wallet: usize, validators: &[ValidatorId]) -> Option<Balance> {
        let (query, proof) = self.prove(wallet, validators)?;
        proof.verify(&self.founding.network, &query).ok()
    }

    /// The query and the proof of such a read, unchecked.
    pub fn prove(
        &mut self,
        wallet: usize,
        validators: &[ValidatorId],
    ) -> Option<(Query, ReadProof)> {
        let nonce = Nonce(self.dice.bytes());
        self.prove_with(nonce, wallet, validators)
    }

    /// The same, with the caller's `nonce`.
    pub fn prove_with(
        &mut self,
        nonce: Nonce,
        wallet: usize,
        validators: &[ValidatorId],
    ) -> Option<(Query, ReadProof)> {
        let query = Query {
            nonce,
            account: self.founding.address(wallet),
        };
        let request = Request::Read(Read {
            queries: vec![query],
            lineup: self.lineup(),
        });
        let witnesses = self.gather(request, validators, |signer, reply| match reply {
            Reply::ReadResult(counters, result) => Some(Witness {
                signer,
                counters: counters[0],
                path: Vec::new(),
                signature: result.signature,
            }),
            _ => None,
        })?;
        let proof = ReadProof {
            leaf: 0,
            leaves: 1,
            witnesses,
            committee: self.founding.network.committee().number(),
        };
        Some((query, proof))
    }

    /// A quorum read that names one of a wallet's lanes.
    pub fn read_lane(
        &mut self,
        wallet: usize,
        lane: u16,
        validators: &[ValidatorId],
    ) -> Option<LaneBalance> {
        let query = LaneQuery {
            nonce: Nonce(self.dice.bytes()),
            account: self.founding.address(wallet),
            lane,
        };
        let request = Request::LaneRead(Read {
            queries: vec![query],
            lineup: self.lineup(),
        });
        let witnesses = self.gather(request, validators, |signer, reply| match reply {
            Reply::LaneResult(counters, result) => Some(LaneWitness {
                signer,
                counters: counters[0],
                path: Vec::new(),
                signature: result.signature,
            }),
            _ => None,
        })?;
        let proof = LaneProof {
            leaf: 0,
            leaves: 1,
            witnesses,
            committee: self.founding.network.committee().number(),
        };
        proof.verify(&self.founding.network, &query).ok()
    }

    /// Takes a read through its two rounds, until a quorum's replies have each made a `witness`.
    fn gather<W>(
        &mut self,
        read: Request,
        validators: &[ValidatorId],
        witness: impl Fn(ValidatorId, Reply) -> Option<W>,
    ) -> Option<Vec<W>> {
        let client = self.client();
        let everyone = validators.iter().copied();
        let end = self.now + READ_TIMEOUT;
        let id = self.tell(client, everyone.clone(), read);

        let mut witnesses = BTreeMap::new();
        while witnesses.len() < self.founding.network.quorum() {
            match self.await_reply(id, end)? {
                (_, Reply::ReadBarrier(barrier)) => {
                    self.tell(
                        client,
                        everyone.clone(),
                        Request::AwaitBarriers(vec![barrier]),
                    );
                }
                (signer, reply) => {
                    witnesses.extend(witness(signer, reply).map(|one| (signer, one)))
                }
            }
        }
        Some(witnesses.into_values().collect())
    }

    /// A wallet's account at one validator. All its counters are zero if it does not exist there.
    pub fn account(&self, validator: Party, wallet: usize) -> Account {
        self.validator(validator)
            .look(&self.founding.address(wallet))
            .account
            .unwrap_or_default()
    }
}
