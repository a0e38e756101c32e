//! A packer and four validators' unpackers. Nothing here checks a signature, so those are random bytes.

use lantern_compact::{Directory, Packer, Unpacker};
use lantern_protocol::{wire::*, *};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use std::collections::BTreeMap;

#[derive(Default)]
struct Validator {
    directory: Directory,
    unpacker: Unpacker,
    /// The requests that its rules got, and the bytes of all that it was sent.
    got: Vec<Request>,
    bytes: usize,
    loses_frames: bool,
    has_lost_a_frame: bool,
    spoils_blobs: bool,
}

struct World {
    random: StdRng,
    now: Millis,
    id: u64,
    accounts: Vec<Address>,
    state: State,
    blobs: BTreeMap<Digest, Vec<u8>>,
    fetched: usize,
    packer: Packer,
    encodings: usize,
    validators: [Validator; 4],
}

/// The state in which the first of `accounts` has sent so many `transfers`.
fn state_of(accounts: &[Address], transfers: u64) -> (State, BTreeMap<Digest, Vec<u8>>) {
    let (mut writer, mut blobs) = (ChunkWriter::new(100), BTreeMap::new());
    let put = &mut |name, bytes: &[u8]| _ = blobs.insert(name, bytes.to_vec());
    let mut sorted = accounts.to_vec();
    sorted.sort();
    for address in sorted {
        let next = if address == accounts[0] { transfers } else { 0 };
        writer.push(
            &Account {
                address,
                next,
                ..Account::default()
            },
            put,
        );
    }
    (writer.finish(put), blobs)
}

impl World {
    /// Its gateway has read the genesis state, and its links are open.
    fn new() -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let accounts: Vec<_> = (0..4_000).map(|_| Address(random.random())).collect();
        let (state, blobs) = state_of(&accounts, 0);
        let member = |id: u8| Member {
            name: id.to_string(),
            key: SecretKey::from_seed(&[id; 32]).address(),
        };
        let network = Network::new(Genesis {
            version: Genesis::VERSION,
            name: "test".into(),
            test: true,
            decimals: 0,
            asset: String::new(),
            epoch: 0,
            validators: (0..4).map(member).collect(),
            parameters: Parameters::default(),
            supply: 0,
            state,
        })
        .unwrap();

        let mut packer = Packer::new(&network, 2);
        let fingerprinter = packer.read_genesis(&network);
        for name in decode::<Manifest>(&blobs[&state.manifest]).unwrap() {
            packer.learn(fingerprinter.piece(0, &name, &blobs[&name]));
        }
        let (now, id, fetched, encodings, validators) = Default::default();
        let mut world = Self {
            random,
            now,
            id,
            accounts,
            state,
            blobs,
            fetched,
            packer,
            encodings,
            validators,
        };
        (0..4).for_each(|validator| world.restart(validator));
        world
    }

    fn restart(&mut self, id: ValidatorId) {
        let validator = &mut self.validators[usize::from(id)];
        *validator = Validator::default();
        validator.directory.add(self.accounts.clone());
        validator.directory.cover(self.state.transfers);
        self.packer.set_link(id, true);
        self.wait(1_000);
    }

    /// Opens accounts, of which the gateway knows nothing.
    fn open(&mut self, addresses: Vec<Address>) {
        for validator in &mut self.validators {
            validator.directory.add(addresses.clone());
        }
        self.accounts.extend(addresses);
    }

    fn strangers(&mut self, count: usize) -> Vec<Address> {
        (0..count).map(|_| Address(self.random.random())).collect()
    }

    /// Makes a checkpoint, which the first so many `validators` cover, and drops the last one's blobs.
    fn checkpoint(&mut self, validators: usize) {
        (self.state, self.blobs) = state_of(&self.accounts, self.state.transfers + 1);
        for validator in &mut self.validators[..validators] {
            validator.directory.cover(self.state.transfers);
        }
    }

    fn wait(&mut self, span: Millis) {
        for _ in 0..span / 100 {
            self.now += 100;
            self.packer.tick(self.now);
            self.deliver();
        }
    }

    fn deliver(&mut self) {
        while let Some((to, ask)) = self.packer.poll() {
            self.encodings += 1;
            for validator in to {
                if let Some(reply) = self.serve(validator, &ask) {
                    let answer = ReplyFrame { id: ask.id, reply };
                    assert!(!self.packer.hear(self.now, validator, &answer));
                }
            }
        }
    }

    fn serve(&mut self, id: ValidatorId, ask: &RequestFrame) -> Option<Reply> {
        let validator = &mut self.validators[usize::from(id)];
        if validator.loses_frames {
            validator.has_lost_a_frame = true;
            return None;
        }
        validator.bytes += encode(ask).len();
        let arrived = match validator.unpacker.receive(encode(ask)) {
            Ok(arrived) => arrived,
            Err((_, why)) if validator.has_lost_a_frame => return Some(Reply::Rejected(why)),
            Err((_, why)) => panic!("validator {id} had every frame, and refused one: {why:?}"),
        };
        Some(
            match arrived.request(&validator.directory).map(|ask| ask.request) {
                Err(why) => Reply::Rejected(why),
                Ok(Request::Coverage) => Reply::Coverage(validator.directory.coverage()),
                Ok(Request::Checkpoint) => {
                    let (claim, signatures) = (
                        StateClaim {
                            time: 0,
                            state: self.state,
                            lineup: LineupId::ZERO,
                        },
                        Vec::new(),
                    );
                    Reply::Checkpoint(Some(Checkpoint { claim, signatures }))
                }
                Ok(Request::Blob(name)) => match self.blobs.get(&name).cloned() {
                    Some(mut blob) => {
                        blob[5] ^= u8::from(validator.spoils_blobs);
                        self.fetched += blob.len();
                        Reply::Blob(blob)
                    }
                    None => Reply::Rejected(RequestError::NotKept),
                },
                Ok(request) => {
                    assert!(arrived.weight().abs_diff(encode(&request).len()) <= 8);
                    validator.got.push(request);
                    return None;
                }
            },
        )
    }

    /// Sends `request`, checks that it arrives once, and returns how many bytes each validator was sent.
    fn send(&mut self, to: &[ValidatorId], request: Request) -> [usize; 4] {
        self.validators
            .iter_mut()
            .for_each(|validator| validator.bytes = 0);
        self.encodings = 0;
        let ask = RequestFrame {
            id: self.id,
            request: request.clone(),
        };
        self.packer.send(self.now, to.into(), ask);
        self.deliver();
        for (id, validator) in (0..).zip(&mut self.validators) {
            let gets_it = to.contains(&id) && !validator.loses_frames;
            let got = std::mem::take(&mut validator.got);
            assert!(
                got == Vec::from_iter(gets_it.then(|| request.clone())),
                "validator {id}"
            );
        }
        self.validators.each_ref().map(|validator| validator.bytes)
    }

    /// Sends a batch to all, and returns each one's bytes for a transfer.
    fn batch(&mut self, transfers: &[SignedTransfer]) -> [usize; 4] {
        self.id += 1;
        let batch = SignedBatch::new(self.now, transfers.into()).unwrap();
        (self.send(&[0, 1, 2, 3], Request::Vote(batch))).map(|bytes| bytes / transfers.len())
    }

    fn transfer(&mut self, sender: Address, sequence: u64, recipient: Address) -> SignedTransfer {
        let (amount, reference) = (
            self.random.random_range(1..1_000),
            Reference(self.random.random()),
        );
        SignedTransfer {
            transfer: Transfer {
                sender,
                sequence,
                recipient,
                amount,
                reference,
            },
            signature: Signature(self.random.random()),
        }
    }

    /// Has the first half of `parties` pay the second, in one batch.
    fn pay(&mut self, parties: &[Address]) -> [usize; 4] {
        let pairs = parties.iter().zip(&parties[parties.len() / 2..]);
        let transfers: Vec<_> = pairs
            .map(|(from, to)| self.transfer(*from, 7, *to))
            .collect();
        self.batch(&transfers)
    }

    fn run(&mut self, length: usize) -> Vec<SignedTransfer> {
        (0..length)
            .map(|at| self.transfer(self.accounts[0], at as u64, self.accounts[at % 4_000]))
            .collect()
    }

    fn misses(&self) -> u64 {
        self.packer.totals(self.now).misses
    }
}

/// Which validators were sent names, by their bytes for a transfer.
fn named(bytes: [usize; 4]) -> [bool; 4] {
    bytes.map(|bytes| bytes <= 93)
}

/// So many addresses that have the prefix of each of `victims`, and come before it.
fn collisions(victims: &[Address], each: u8) -> Vec<Address> {
    let collide = |mut address: Address, number| {
        address.0[4..8].copy_from_slice(&[0, 0, 0, number]);
        address
    };
    let all = victims
        .iter()
        .map(|&victim| (0..each).map(move |number| collide(victim, number)));
    all.flatten().collect()
}

#[test]
fn known_accounts_go_by_name_in_one_encoding_and_others_go_whole() {
    let mut world = World::new();
    let (known, unknown) = (world.accounts.clone(), world.strangers(4_000));
    assert_eq!((world.pay(&known), world.encodings), ([91; 4], 1));
    assert_eq!((world.pay(&unknown), world.encodings), ([147; 4], 1));
}

#[test]
fn every_kind_of_field_survives() {
    let mut world = World::new();
    let mut parties = world.strangers(6);
    parties.extend(&world.accounts[..6]);
    for _ in 0..300 {
        let mut transfers = Vec::new();
        for &sender in &parties[world.random.random_range(0..12)..] {
            let first = (Slot::MAX_SEQUENCE - 3) >> world.random.random_range(0..60);
            for sequence in first..=first + world.random.random_range(0..4) {
                let recipient = parties[world.random.random_range(0..12)];
                let mut signed = world.transfer(sender, sequence, recipient);
                let amount = world.random.random::<u64>() >> world.random.random_range(0..64);
                signed.transfer.amount = amount.max(1);
                if world.random.random() {
                    signed.transfer.reference = Reference::default();
                }
                transfers.push(signed);
            }
        }
        world.batch(&transfers);
        world.batch(&transfers[transfers.len() / 2..]);
    }
    assert_eq!(world.misses(), 0);
}

#[test]
fn accounts_opened_to_share_every_prefix_cost_no_round_trip() {
    let mut world = World::new();
    let victims = world.accounts.clone();
    world.open(collisions(&victims, 3));
    world.restart(0);
    assert_eq!(world.pay(&victims), [91; 4]);

    // More than a directory keeps. One that starts afresh then drops the victims, and says so.
    world.open(collisions(&victims[..100], 50));
    assert_eq!(world.pay(&victims), [91; 4]);
    world.restart(1);
    assert_eq!((world.pay(&victims), world.encodings), ([92; 4], 1));
    assert_eq!(world.misses(), 0);
}

#[test]
fn a_validator_that_takes_nothing_compact_or_is_still_loading_gets_what_it_can_read() {
    let mut world = World::new();
    let accounts = world.accounts.clone();
    world.packer.set_link(0, false);
    world.validators[1] = Validator::default();
    world.packer.set_link(1, true);
    world.wait(1_000);
    assert_eq!(world.pay(&accounts), [160, 147, 91, 91]);

    world.validators[1].directory = world.validators[2].directory.clone();
    world.wait(1_000);
    assert_eq!(world.pay(&accounts), [160, 91, 91, 91]);
}

#[test]
fn a_repeat_costs_next_to_nothing_unless_its_validator_is_new() {
    let mut world = World::new();
    let run = world.run(2_100);
    world.batch(&run[..100]);
    for start in (10..2_000).step_by(10) {
        let bytes = world.batch(&run[start..start + 100]);
        assert!(
            bytes.iter().all(|&bytes| bytes <= 10),
            "a tenth of it is new"
        );
    }

    world.restart(2);
    assert_eq!(world.batch(&run[2_000..]), [10, 10, 87, 10]);
    assert_eq!(world.misses(), 0);
}

#[test]
fn nothing_is_referred_to_that_a_validator_has_forgotten() {
    let mut world = World::new();
    for (length, times) in [(4_096, 20), (2, 200)] {
        let run = world.run(length);
        (0..times).for_each(|_| _ = world.batch(&run));
    }
    assert_eq!(world.misses(), 0);
}

#[test]
fn a_lost_frame_costs_its_validator_one_copy_and_a_few_seconds_of_longer_batches() {
    let mut world = World::new();
    let (run, accounts) = (world.run(100), world.accounts.clone());
    world.validators[3].loses_frames = true;
    world.batch(&run);
    world.validators[3].loses_frames = false;
    assert_eq!(world.batch(&run), [1, 1, 1, 162]);
    assert_eq!(world.batch(&run), [1, 1, 1, 115]);
    assert_eq!(named(world.pay(&accounts)), [true, true, true, false]);

    world.wait(5_000);
    assert_eq!(named(world.pay(&accounts)), [true; 4]);
    assert_eq!(world.misses(), 1);
}

#[test]
fn new_accounts_are_learnt_past_a_liar_and_changing_checkpoints_but_not_named_to_a_laggard() {
    let mut world = World::new();
    world.validators[0].spoils_blobs = true;
    let newcomers = world.strangers(4_000);
    world.open(newcomers.clone());
    world.checkpoint(3);
    world.wait(60_000);
    assert_eq!(world.fetched, 0, "an idle gateway fetches nothing");

    let accounts = world.accounts.clone();
    assert_eq!(named(world.pay(&newcomers)), [false; 4]);
    for _ in 0..6 {
        world.pay(&newcomers);
        world.wait(6_000);
        let more = world.strangers(30);
        world.open(more);
        world.checkpoint(3);
    }
    assert_eq!(world.pay(&accounts), [91, 91, 91, 147]);
    assert_eq!(world.misses(), 0);
    assert!(world.fetched < 45 * accounts.len(), "about one state");
}

#[test]
fn a_certificate_repeats_neither_shortfalls_nor_its_vouch() {
    let mut world = World::new();
    let run = world.run(1);
    world.batch(&run);
    let header = SignedBatch::new(world.now, run).unwrap().batch.header();
    let mut vote = |voter: u16| Vote {
        voter: voter * 3 / 2,
        shortfalls: (0..voter % 3 * 10)
            .map(|run| Shortfall { run, accepted: 1 })
            .collect(),
        signature: Signature(world.random.random()),
    };
    let votes: Vec<_> = (0..67).map(&mut vote).collect();

    world.send(
        &[1, 2],
        Request::Vouch(votes.iter().step_by(2).cloned().collect()),
    );
    let certify = Request::Certify(Certificate { header, votes });
    assert_eq!(encode(&certify).len(), 7_411);
    assert_eq!(
        world.send(&[0, 1, 2, 3], certify),
        [4_549, 2_311, 2_311, 4_549]
    );
}

/// Bug Z582.
#[test]
fn a_vouch_for_no_batch_is_not_expanded_a_hundredfold() {
    // One vote with 8,000 shortfalls, and 249 that have the same.
    let mut bytes = vec![22, 1];
    varint::write_varint(&mut bytes, 8_000);
    bytes.extend([0; 2 * 8_000 + 64]);
    for _ in 0..249 {
        bytes.push(2);
        bytes.extend([0; 1 + 64]);
    }
    let request = Request::Compact(bytes);
    let frame = encode(&RequestFrame { id: 1, request });

    let arrived = Unpacker::default().receive(frame.clone()).unwrap();
    let growth = arrived.len() / frame.len();
    assert!(growth < 100, "it became {growth} times as long");

    let plain = arrived.request(&Directory::default()).unwrap();
    assert_eq!(
        arrived.weight(),
        encode(&plain).len(),
        "it is charged in full"
    );
    let Request::Vouch(votes) = plain.request else {
        panic!("it is no vouch");
    };
    assert!(std::sync::Arc::ptr_eq(
        &votes[0].shortfalls,
        &votes[249].shortfalls
    ));
}

/// Bug Z583.
#[test]
fn a_certificate_arrives_though_its_vouch_was_lost() {
    let mut world = World::new();
    let run = world.run(1);
    world.batch(&run);
    let header = SignedBatch::new(world.now, run).unwrap().batch.header();
    let votes = Vec::from_iter((0..3).map(|voter| Vote {
        voter,
        shortfalls: Default::default(),
        signature: Signature([7; 64]),
    }));
    world.validators[3].loses_frames = true;
    world.send(&[3], Request::Vouch(votes[..2].into()));
    world.validators[3].loses_frames = false;

    let certify = Request::Certify(Certificate { header, votes });
    let (id, request) = (world.id, certify.clone());
    (world.packer).send(world.now, vec![3], RequestFrame { id, request });
    world.deliver();
    let got = &world.validators[3].got;
    assert!(got.contains(&certify), "the certificate never arrived");
}

#[test]
fn a_lineup_is_sent_only_when_it_changes_or_a_validator_may_lack_it() {
    let mut world = World::new();
    let lineup = |number| Lineup::new(0, [Life::new(0, number).unwrap(); 4]);
    let bytes = |world: &mut World, to: &[ValidatorId], lineup: Lineup| {
        let mut signed = world.run(1);
        signed[0].transfer.sender = Address([7; 32]);
        signed[0].transfer.recipient = Address([8; 32]);
        (signed[0].transfer.sequence, signed[0].transfer.amount) = (0, 1);
        world.id += 1;
        let batch = SignedBatch::under(lineup, 0, signed).unwrap();
        world.send(to, Request::Vote(batch))
    };
    let all = [0, 1, 2, 3];
    let [plain, ..] = bytes(&mut world, &all, Lineup::ZERO);
    let (whole, left_out) = (plain + 1 + 36, plain + 1);
    assert_eq!(bytes(&mut world, &all, lineup(1)), [whole; 4]);
    assert_eq!(bytes(&mut world, &all, lineup(1)), [left_out; 4]);
    assert_eq!(bytes(&mut world, &all, lineup(1)), [left_out; 4]);

    // One restarts, and another is passed over while the lineup changes.
    assert_eq!(
        bytes(&mut world, &[0, 1, 2], lineup(2)),
        [whole, whole, whole, 0]
    );
    world.restart(0);
    assert_eq!(
        bytes(&mut world, &all, lineup(2)),
        [whole, left_out, left_out, whole]
    );
    assert_eq!(world.misses(), 0);

    // One loses the frame that changes it. It takes the next batch for nobody's, and is sent that again.
    world.validators[1].loses_frames = true;
    bytes(&mut world, &all, lineup(3));
    world.validators[1].loses_frames = false;
    bytes(&mut world, &all, lineup(3));
    assert_eq!(world.misses(), 1);
}
