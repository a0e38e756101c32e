//! A thaw beside `f` liars of each kind, in committees of 4, 7 and 31.

use super::*;
use lantern_protocol::{LaneCounters, Transfer};
use lantern_sim::liars::Kind;

struct Thaw {
    cluster: Cluster,
    honest: Vec<ValidatorId>,
    liars: Vec<(ValidatorId, Kind)>,
}

impl Thaw {
    fn new(size: usize, kind: impl Fn(usize) -> Kind) -> Self {
        let parameters = cluster_parameters();
        let cluster = Cluster::new(Founding::new(size, &[1_000, 1_000, 5, 5], parameters));
        let quorum = cluster.founding.network.quorum() as ValidatorId;
        let liars = (quorum..size as ValidatorId).zip((0..).map(kind)).collect();
        let honest = (0..quorum).collect();
        Self {
            cluster,
            honest,
            liars,
        }
    }

    /// Has the liars lie, or behave. A validator that has lost its disk counts among the `f`, so it needs one of them.
    fn set_lying(&mut self, is_lying: bool) {
        for &(id, kind) in &self.liars {
            self.cluster.corrupt(id, is_lying.then_some(kind));
        }
        self.cluster.run(1_000);
    }

    /// One device gets a receipt for 10 with the liars' secret votes. The other shows 30 to everyone else.
    fn split(&mut self, sequence: u64) -> Receipt {
        let founding = self.cluster.founding.clone();
        let liars = Vec::from_iter(self.liars.iter().map(|(id, _)| *id));
        let (voters, others) = self.honest.split_at(liars.len() + 1);
        let [withheld, rival] = [(SHOP, 10), (RIVAL, 30)].map(|(to, amount)| {
            self.cluster
                .batch(&[founding.transfer(ALICE, sequence, to, amount)])
        });

        // Both leave at once, since a liar that saw the rival first would hand it to the voters.
        let client = self.cluster.client();
        (self.cluster).tell(
            client,
            voters.iter().copied(),
            Request::Vote(withheld.clone()),
        );
        let others = others.iter().chain(&liars).copied();
        (self.cluster).tell(client, others, Request::Vote(rival));
        let certificate = self.cluster.collect(&withheld, voters, &liars);
        let receipt = Cluster::receipt(&withheld, 0, &certificate);
        receipt.verified(&founding.network).unwrap().into_inner()
    }

    /// What a quorum says of one of Alice's lanes. The liars answer too, if they will.
    fn read(&mut self, lane: u16) -> LaneCounters {
        let everyone = Vec::from_iter(self.cluster.validators());
        let read = (self.cluster.read_lane(ALICE, lane, &everyone))
            .or_else(|| self.cluster.read_lane(ALICE, lane, &self.honest));
        read.expect("the read ends").counters
    }

    /// Opens the next lane as a wallet does, knowing only what the validators show. It must hold no more than `most`.
    fn open(&mut self, most: u128) {
        let founding = self.cluster.founding.clone();
        let address = founding.address(ALICE);
        let mut known: Vec<Transfer> = Vec::new();
        for id in self.cluster.validators() {
            if let Some(Reply::Lanes(info)) = self.cluster.ask(id, Request::Lanes(address)) {
                known.extend(info.locks.iter().map(|lock| lock.transfer));
            }
        }

        let read = self.cluster.read_lane(ALICE, 0, &self.honest);
        let row = read.expect("the read ends").row(address);
        let opening = row.next_opening(RESERVE, 16, &known).unwrap();
        assert!(opening.weight() <= row.debited + most + u128::from(RESERVE));
        let signed = founding.opening(ALICE, opening.lane().number, opening.weight());
        self.cluster.pay(signed, &self.honest);
    }

    fn wipe(&mut self, victim: ValidatorId) {
        // One that has claimed lives has ended its own, and can help only once it is admitted again.
        let claims = self.liars.iter().any(|(_, kind)| kind.claims_lives());
        if claims {
            self.set_lying(false);
            (self.liars.iter()).for_each(|&(id, _)| joins(&mut self.cluster, id));
        }
        self.cluster.wipe(victim);
        self.cluster.start(victim);
        if !(self.cluster).run_until(12_000, |cluster| cluster.is_voting(victim)) {
            self.set_lying(false);
            joins(&mut self.cluster, victim);
            self.set_lying(true);
        } else if claims {
            self.set_lying(true);
        }
        // Its fence is a little ahead of the clock.
        self.cluster.run(2_100);
    }

    /// Two receipts are withheld through two thaws, pruning, and a wipe of each of the first `wiped` validators in turn.
    fn play(mut self, wiped: usize) {
        let founding = self.cluster.founding.clone();
        self.set_lying(true);
        let first = self.split(0);
        self.open(30);
        let second = self.split(LANE + 1);
        self.open(30);
        (self.cluster).pay(
            founding.transfer(ALICE, 2 * LANE + 1, BOB, 900),
            &self.honest,
        );

        prune(&mut self.cluster, &self.honest, 1);
        for victim in self.honest.clone().into_iter().take(wiped) {
            self.wipe(victim);
        }

        for receipt in [second, first] {
            assert_eq!(self.cluster.deliver(0, receipt), Ok(Delivery::Settled));
        }
        settles(&mut self.cluster, &self.honest, SHOP, 25);
        let mut refunds = 0;
        for lane in [0, 1] {
            let read = self.read(lane);
            assert_eq!(read.lane_next, u64::from(lane) * (LANE + 1) + 1);
            let left = read.lane_balance - RESERVE;
            if left > 0 {
                (self.cluster).pay(
                    founding.transfer(ALICE, read.lane_next, ALICE, left),
                    &self.honest,
                );
            }
            refunds += u128::from(left);
        }

        // She has lost the two payments, the 900, and a reserve for each thaw.
        let read = self.read(2);
        assert_eq!((read.credited - read.debited, read.held), (70, 0));
        assert_eq!((read.next, read.paid), (2 * LANE + 2, 922 + refunds));
        assert_eq!(self.cluster.account(0, RIVAL).balance, 5);
        assert_eq!(self.cluster.violations(), [""; 0]);
    }
}

fn beside_each_kind(size: usize) {
    for &kind in Kind::NAMED {
        println!("{kind}");
        Thaw::new(size, |_| kind).play(size);
    }
}

#[test]
fn among_four_a_withheld_receipt_outlasts_two_thaws_beside_each_kind_of_liar() {
    beside_each_kind(4);
}

#[test]
fn among_seven_a_withheld_receipt_outlasts_two_thaws_beside_each_kind_of_liar() {
    beside_each_kind(7);
}

/// With `EACH_LIAR` in the environment it also tries ten liars of each kind, and wipes everyone. That takes minutes.
#[test]
fn among_thirty_one_a_withheld_receipt_outlasts_two_thaws_beside_mixed_liars() {
    Thaw::new(31, Kind::mixed).play(2);
    if std::env::var_os("EACH_LIAR").is_some() {
        beside_each_kind(31);
    }
}

/// Bug U23.
#[test]
fn an_opening_that_was_spent_past_blocks_no_payment() {
    show_an_old_opening(0);
}

/// What is left of U23.
#[test]
#[should_panic(expected = "it counts as blocked")]
fn an_opening_that_was_spent_past_blocks_no_payment_after_an_outage() {
    show_an_old_opening(20_000);
}

fn show_an_old_opening(outage: u64) {
    let mut cluster = silent();
    let founding = cluster.founding.clone();
    let opening = founding.opening(ALICE, 1, 35);
    cluster.pay(founding.transfer(ALICE, 0, SHOP, 100), HONEST);
    let transfer = founding.transfer(ALICE, 1, SHOP, 10);
    assert_eq!(refusal(&mut cluster, 0, transfer), None);
    if outage > 0 {
        scatter(&mut cluster);
        cluster.run(outage);
        cluster.heal();
    }

    cluster.tell(
        LIAR,
        [0],
        Request::Blocked(vec![Blocked { transfer, opening }]),
    );
    settles(&mut cluster, HONEST, SHOP, 115);
    assert_eq!(cluster.count(0, Event::Blocked), 0, "it counts as blocked");
}

/// Bug U18. Bob has nothing to do with Alice, who signs a different transfer for each validator.
#[test]
#[should_panic(expected = "a bystander's list is incomplete")]
fn one_senders_many_rivals_leave_other_accounts_lists_whole() {
    let mut cluster = cluster();
    let founding = cluster.founding.clone();
    cluster.wipe(0);
    for voter in 1..4 {
        let rival = founding.transfer(ALICE, 0, SHOP, 10 + u64::from(voter));
        assert_eq!(refusal(&mut cluster, voter, rival), None);
    }
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(5_000);

    let query = Query {
        nonce: Nonce::default(),
        account: founding.address(BOB),
    };
    let Some(Reply::Undecided(page)) =
        cluster.ask(0, Request::Undecided(query, None, cluster.lineup()))
    else {
        panic!("the list comes");
    };
    assert_eq!(
        page.statement.unlisted, 0,
        "a bystander's list is incomplete"
    );
}
