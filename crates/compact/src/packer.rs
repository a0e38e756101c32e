//! A gateway's end of its links.
//!
//! The driver passes each request of the rules to [`Packer::send`], and each reply to [`Packer::hear`] before the rules. It
//! calls [`Packer::tick`] when it ticks the rules, and sends what [`Packer::poll`] gives, in order.
//!
//! A request is encoded once for each form in which someone needs it, and nearly always that is one.

use crate::{
    Fingerprinter, Piece, batches, kind, known::SharedKnown, links::Links, sent::Sent,
    sweep::Sweep, unpacker::is_worth_keeping, votes,
};
use ahash::RandomState;
use lantern_protocol::{
    Address, Certificate, Digest, Millis, Network, SignedBatch, ValidatorId, Vote, encode,
    shorthand::Repeat,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::collections::{BTreeMap, VecDeque};

/// The id under which validators are asked for their coverage. A sweep's are higher, and the rules' are lower.
const COVERAGE: u64 = 1 << 63;

/// About what a name saves.
const BYTES_SAVED: usize = 28;

/// How many abridged certificates are kept: several round trips' worth.
const KEPT_CERTIFICATES: usize = 64;

/// A certificate that was sent without the votes of its vouch.
struct Abridged {
    id: u64,
    certificate: Certificate,
    /// Who was sent it so, and has not been sent it again.
    to: Vec<ValidatorId>,
}

/// Makes a gateway's requests compact.
pub struct Packer {
    links: Links,
    known: SharedKnown,
    sweep: Sweep,
    /// The ids of the sweep's latest question, and of the latest batch.
    sweeps_id: u64,
    batchs_id: u64,
    sent: Sent,
    abridged: VecDeque<Abridged>,
    seed: u64,
    outbox: VecDeque<(Vec<ValidatorId>, RequestFrame)>,
    misses: u64,
}

/// What an operator is shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// About how many accounts can be sent by name.
    pub known_accounts: u64,
    /// How many validators are sent names.
    pub named_links: usize,
    /// How often a validator could not expand a batch, and was sent it again.
    pub misses: u64,
}

impl Packer {
    /// One whose links are all down, and that knows no account. Nobody else may know the `seed`.
    pub fn new(network: &Network, seed: u64) -> Self {
        let [a, b, c, d] = [0, 1, 2, 3].map(|number| draw(seed, "key", number));
        let hasher = RandomState::with_seeds(a, b, c, d);
        Self {
            links: Links::new(network.size(), hasher.clone()),
            known: SharedKnown::new(hasher.clone()),
            sweep: Sweep::new(network),
            sweeps_id: COVERAGE,
            batchs_id: 0,
            sent: Sent::new(hasher),
            abridged: VecDeque::new(),
            seed,
            outbox: VecDeque::new(),
            misses: 0,
        }
    }

    /// Tells whether an address is among the accounts that it knows, then or later.
    pub fn accounts(&self) -> impl Fn(&Address) -> bool + Send + Sync + use<> {
        let known = self.known.clone();
        move |address| known.read().has_each(&[address])[0]
    }

    /// Notes that the driver will read the genesis state from a disk, with what this returns, for [`Self::learn`].
    pub fn read_genesis(&mut self, network: &Network) -> Fingerprinter {
        self.sweep.spare(network.genesis().state.accounts);
        self.known.read().fingerprinter.clone()
    }

    /// Takes a chunk of the genesis state. Without one, the disk has failed, and validators are asked after all.
    pub fn learn(&mut self, piece: Option<Piece>) {
        match piece {
            Some(piece) => self.known.write().learn(piece),
            None => self.sweep.spare(0),
        }
    }

    /// Notes that a link has opened, or has broken.
    pub fn set_link(&mut self, validator: ValidatorId, is_up: bool) {
        self.links.reset(validator, is_up);
    }

    /// Asks the questions of its own that are due at this steady time.
    pub fn tick(&mut self, now: Millis) {
        let checkpoint = self
            .sweep
            .checkpoint()
            .unwrap_or(self.known.read().checkpoint);
        let due = self.links.due(now, checkpoint);
        self.push(due, COVERAGE, || Request::Coverage);

        if let Some((validator, request)) = self.sweep.ask(now, self.links.compact()) {
            self.sweeps_id += 1;
            self.push(vec![validator], self.sweeps_id, || request);
        }
    }

    /// Takes a request of the rules.
    pub fn send(&mut self, now: Millis, to: Vec<ValidatorId>, ask: RequestFrame) {
        let RequestFrame { id, request } = ask;
        let can_pack = match &request {
            // A batch that is sent again goes plain, since something has gone wrong with it once.
            Request::Vote(_) => id > self.batchs_id,
            Request::Certify(Certificate { votes, .. }) | Request::Vouch(votes) => {
                votes::are_in_order(votes)
            }
            _ => false,
        };
        if !can_pack {
            return self.push(to, id, || request);
        }

        let is_compact = |validator: &ValidatorId| self.links.is_compact(*validator);
        let (mut compact, plain): (Vec<_>, _) = to.into_iter().partition(is_compact);
        compact.sort_unstable();
        match &request {
            Request::Vote(signed) => self.send_batch(now, compact, id, signed),
            Request::Certify(certificate) => self.send_certificate(now, compact, id, certificate),
            Request::Vouch(votes) => self.send_vouch(compact, id, votes),
            _ => unreachable!("nothing else can be packed"),
        }
        self.push(plain, id, || request);
    }

    /// Takes a verified reply. Returns whether it is for the rules.
    pub fn hear(&mut self, now: Millis, from: ValidatorId, answer: &ReplyFrame) -> bool {
        match (answer.id, &answer.reply) {
            (COVERAGE, Reply::Coverage(told)) => self.links.hear(from, told, self.sent.serial),
            (COVERAGE, Reply::Rejected(RequestError::Busy | RequestError::NotReady)) => {}
            (COVERAGE, _) => self.links.reset(from, false),
            (id, reply) if id == self.sweeps_id => {
                self.sweep.hear(now, from, reply, &mut self.known.write())
            }
            (id, _) if id > COVERAGE => {}
            (id, Reply::Rejected(RequestError::NotKept)) => {
                // A batch and its last certificate have one id, so either may be meant.
                return !(self.send_again(now, from, id) | self.certify_again(from, id));
            }
            _ => return true,
        }
        false
    }

    /// The next request to send, and to whom.
    pub fn poll(&mut self) -> Option<(Vec<ValidatorId>, RequestFrame)> {
        self.outbox.pop_front()
    }

    /// How things stand.
    pub fn totals(&self, now: Millis) -> Totals {
        let takes_names = |&to: &ValidatorId| {
            self.links
                .takes_names(now, to, self.known.read().checkpoint)
        };
        Totals {
            known_accounts: self.known.read().accounts(),
            named_links: self.links.compact().filter(takes_names).count(),
            misses: self.misses,
        }
    }

    fn send_batch(&mut self, now: Millis, to: Vec<ValidatorId>, id: u64, signed: &SignedBatch) {
        self.batchs_id = id;
        if to.is_empty() {
            return;
        }
        let serial = self.sent.serial;
        let before = (serial.checked_sub(1)).filter(|&before| {
            let sent = self.sent.window.get(before);
            !signed.lineup.is_zero() && sent.is_some_and(|sent| sent.signed.lineup == signed.lineup)
        });
        let repeats = self.sent.push(id, signed);
        self.links.send_batch(serial, &to);
        let is_named = self.choose_names(signed, &repeats, to.len());

        let has_names = is_named.contains(&true);
        let oldest = repeats.iter().map(|repeat| serial - repeat.back).min();
        let mut forms: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for validator in to {
            let names =
                has_names && (self.links).takes_names(now, validator, self.known.read().checkpoint);
            let repeats = oldest.is_some_and(|oldest| self.links.has(now, validator, oldest));
            let lineup = before.is_some_and(|before| self.links.has(now, validator, before));
            forms
                .entry((names, repeats, lineup))
                .or_default()
                .push(validator);
        }

        let salt = draw(self.seed, "salt", serial);
        for ((takes_names, takes_repeats, has_lineup), to) in forms.into_iter().rev() {
            if takes_names || takes_repeats || has_lineup {
                let (_, sent) = self.sent.window.find(|_| true).expect("it was just added");
                sent.trusted.extend(&to);
            }
            let is_named: &[_] = if takes_names { &is_named } else { &[] };
            let repeats: &[_] = if takes_repeats { &repeats } else { &[] };
            let bytes = batches::write(signed, serial, has_lineup, repeats, is_named, salt);
            self.push(to, id, || Request::Compact(bytes));
        }
    }

    /// Says of each place in a batch's shorthand whether its prefix will do. The batch goes down so many `links`.
    fn choose_names(
        &mut self,
        signed: &SignedBatch,
        repeats: &[Repeat],
        links: usize,
    ) -> Vec<bool> {
        let transfers = signed.batch.transfers();
        let addresses: Vec<&Address> = (transfers.iter())
            .flat_map(|transfer| [&transfer.sender, &transfer.recipient])
            .collect();
        let mut is_named = self.known.read().has_each(&addresses);

        let written = batches::between(repeats, transfers.len());
        let places = written.flat_map(|leaves| &is_named[2 * leaves.start..2 * leaves.end]);
        let unknown = places.filter(|is_known| !**is_known).count();
        self.sweep.earn(unknown * BYTES_SAVED * links);

        for (is_named, address) in is_named.iter_mut().zip(addresses) {
            *is_named &= !self.links.is_crowded(address.prefix());
        }
        is_named
    }

    fn send_vouch(&mut self, to: Vec<ValidatorId>, id: u64, votes: &[Vote]) {
        if let Some((_, sent)) = self.sent.window.find(|sent| sent.id == id)
            && is_worth_keeping(votes)
        {
            sent.vouch
                .get_or_insert_with(|| (votes.to_vec(), to.clone()));
        }
        self.push_votes(to, id, vec![kind::VOUCH], votes, &[]);
    }

    fn send_certificate(
        &mut self,
        now: Millis,
        mut to: Vec<ValidatorId>,
        id: u64,
        certificate: &Certificate,
    ) {
        let Certificate { header, votes } = certificate;
        let head = encode(&(kind::CERTIFY, header));
        let sent = (self.sent.window).find(|sent| sent.signed.batch.header() == *header);
        if let Some((serial, sent)) = sent
            && let Some((vouch, vouched)) = sent.vouch.clone()
        {
            let has_vouch = |to: &mut ValidatorId| {
                vouched.binary_search(to).is_ok() && self.links.has(now, *to, serial)
            };
            let vouched: Vec<_> = to.extract_if(.., has_vouch).collect();
            self.abridged.truncate(KEPT_CERTIFICATES - 1);
            self.abridged.push_front(Abridged {
                id,
                certificate: certificate.clone(),
                to: vouched.clone(),
            });
            self.push_votes(vouched, id, head.clone(), votes, &vouch);
        }
        self.push_votes(to, id, head, votes, &[]);
    }

    /// Sends `validator` the batch with this `id`, plain, if it may have been unable to expand that. Returns whether it did.
    fn send_again(&mut self, now: Millis, validator: ValidatorId, id: u64) -> bool {
        let Some((serial, sent)) = self.sent.window.find(|sent| sent.id == id) else {
            return false;
        };
        let Some(at) = sent.trusted.iter().position(|&to| to == validator) else {
            return false;
        };
        sent.trusted.swap_remove(at);
        let request = Request::Vote(sent.signed.clone());

        // What was packed for an earlier connection says nothing of this one.
        if self.links.has(now, validator, serial) {
            self.links.distrust(now, validator, self.sent.serial);
        }
        self.misses += 1;
        self.push(vec![validator], id, || request);
        true
    }

    /// Sends `validator` the certificate with this `id` once more, whole, since it may have lost the vouch. Returns whether it did.
    fn certify_again(&mut self, validator: ValidatorId, id: u64) -> bool {
        let is_meant = |it: &&mut Abridged| it.id == id && it.to.contains(&validator);
        let Some(abridged) = self.abridged.iter_mut().find(is_meant) else {
            return false;
        };
        abridged.to.retain(|&to| to != validator);
        let Certificate { header, votes } = abridged.certificate.clone();
        let head = encode(&(kind::CERTIFY, header));
        self.push_votes(vec![validator], id, head, &votes, &[]);
        true
    }

    fn push_votes(
        &mut self,
        to: Vec<ValidatorId>,
        id: u64,
        mut bytes: Vec<u8>,
        votes: &[Vote],
        vouch: &[Vote],
    ) {
        self.push(to, id, || {
            votes::write(&mut bytes, votes, vouch);
            Request::Compact(bytes)
        });
    }

    fn push(&mut self, to: Vec<ValidatorId>, id: u64, request: impl FnOnce() -> Request) {
        if !to.is_empty() {
            let request = request();
            self.outbox.push_back((to, RequestFrame { id, request }));
        }
    }
}

/// A number that nobody without the `seed` can predict, whichever others they have seen.
fn draw(seed: u64, purpose: &str, number: u64) -> u64 {
    let hash = Digest::of(&[b"lantern/packer", &encode(&(seed, purpose, number))]);
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}
