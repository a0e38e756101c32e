use crate::fixture::*;
use lantern_protocol::LineupId;

const TURN: Duration = Duration(30_000);

/// A draft of roster 1 that moves validator 1 to this `port`.
fn draft(port: u16) -> Roster {
    let network = network();
    let moved = Descriptor::new(&network, &key(1), network.id(), &format!("host:{port}"));
    Roster {
        number: 1,
        previous: network.id(),
        protocol: Protocol::LINEUPS,
        descriptors: vec![moved.unwrap()],
    }
}

fn proof(roster: &Roster, turn: u64, step: Step) -> ProvedRoster {
    ProvedRoster {
        roster: roster.clone(),
        turn,
        step,
        signatures: Vec::new(),
        lineup: LineupId::ZERO,
    }
}

impl Node {
    fn turn(&self) -> u64 {
        self.now.wall.0 / TURN.0
    }

    /// Every ballot that is due.
    fn ballots(&mut self, approved: Option<&Roster>) -> Vec<Ballot> {
        let next = || {
            let before = Vec::from_iter(self.safety.cast_ballots());
            let opening = self.safety.sign_ballot(self.now.wall, approved);
            let cast = (self.safety.cast_ballots()).find(|it| !before.contains(it));
            self.sync();
            opening.map(|it| self.open(it).statement).or(cast)
        };
        std::iter::from_fn(next).take(9).collect()
    }

    fn hear(&mut self, signer: ValidatorId, ballot: Ballot, approved: Option<&Roster>) {
        let signed = Signed::new(&network(), signer, &key(signer), ballot);
        self.safety.count_ballot(self.now.wall, signed, approved);
    }
}

#[test]
fn it_backs_one_draft_in_a_turn_even_across_a_crash() {
    let (mut node, a, b) = (Node::voting(), draft(1), draft(2));
    let turn = node.turn();
    assert_eq!(node.ballots(None), []);
    assert_eq!(node.ballots(Some(&a)), [a.ballot(turn, Step::Back)]);
    assert_eq!(node.ballots(Some(&b)), []);

    let mut node = node.crash().joined();
    assert_eq!(node.ballots(Some(&b)), []);
    node.wait(TURN);
    assert_eq!(node.ballots(Some(&b)), [b.ballot(turn + 1, Step::Back)]);
}

#[test]
fn its_own_ballot_neither_leaves_nor_counts_before_it_is_durable() {
    let (mut node, a) = (Node::voting(), draft(1));
    node.safety.sign_ballot(node.now.wall, Some(&a));
    let (ballot, lineup) = (a.ballot(node.turn(), Step::Back), node.lineup());
    let pending = node.safety.sign_ballot_under(ballot, &lineup).unwrap();
    node.safety.begin_tally(ballot, &lineup);
    assert!(!node.safety.wal().is_durable(&pending));
    assert_eq!(node.safety.take_own_ballot(), None);
    node.sync();
    assert!(node.safety.take_own_ballot().is_some());
}

#[test]
fn only_a_quorum_of_one_turn_and_one_draft_is_a_bond() {
    let (mut node, a, b) = (Node::voting(), draft(1), draft(2));
    let turn = node.turn();
    node.hear(1, a.ballot(turn + 9, Step::Back), Some(&a));
    node.hear(1, a.ballot(turn - 1, Step::Back), Some(&a));
    for _ in 0..2 {
        node.hear(2, a.ballot(turn, Step::Back), Some(&a));
        node.hear(3, a.ballot(turn, Step::Back), Some(&a));
    }
    node.hear(1, b.ballot(turn, Step::Back), Some(&a));
    assert_eq!(node.safety.rosters().next(), None);

    node.hear(1, a.ballot(turn, Step::Back), Some(&a));
    let bond = node.safety.rosters().next().unwrap();
    assert_eq!((bond.verify(&network()), &bond.roster), (Ok(()), &a));
}

#[test]
fn a_bond_holds_until_a_later_one_replaces_it() {
    let (mut node, a, b) = (Node::voting(), draft(1), draft(2));
    let turn = node.turn();
    node.safety.learn_roster(proof(&a, turn, Step::Back));
    assert_eq!(node.ballots(Some(&b)), []);
    assert_eq!(node.ballots(Some(&a)), [a.ballot(turn, Step::Commit)]);

    let mut node = node.crash().joined();
    node.wait(TURN * 2);
    assert!(!node.safety.learn_roster(proof(&b, turn - 1, Step::Back)));
    assert_eq!(node.ballots(Some(&b)), []);

    assert!(node.safety.learn_roster(proof(&b, turn + 1, Step::Back)));
    let expected = [
        b.ballot(turn + 1, Step::Commit),
        b.ballot(turn + 2, Step::Back),
    ];
    assert_eq!(node.ballots(Some(&b)), expected);
}

#[test]
fn it_commits_in_no_turn_that_it_has_left() {
    let (mut node, a, b) = (Node::voting(), draft(1), draft(2));
    node.ballots(Some(&b));
    (node.safety).learn_roster(proof(&a, node.turn() - 1, Step::Back));
    assert_eq!(node.ballots(Some(&a)), []);
}

#[test]
fn after_a_lost_disk_it_signs_in_no_turn_that_it_may_have_signed_in() {
    let (mut node, a) = (Node::wiped(), draft(1));
    assert_eq!(node.ballots(Some(&a)), []);
    for peer in 1..4 {
        let (question, turn) = (node.question(peer).unwrap(), node.turn());
        let report = LifeReport {
            turn,
            ..of_a_voter(&no_locks())
        };
        let adopted =
            (node.safety).adopt_life_report(Instant::ZERO, question, &report, report.page.position);
        adopted.unwrap();
    }
    assert!(node.safety.try_admit(node.now.steady));
    assert_eq!(node.ballots(Some(&a)), []);
    node.wait(TURN);
    assert_eq!(node.ballots(Some(&a)).len(), 1);
}

#[test]
fn it_backs_only_a_draft_that_comes_next_and_that_it_can_run() {
    let spoilers: [fn(&mut Roster); 4] = [
        |draft| draft.number = 2,
        |draft| draft.previous = Digest::default(),
        |draft| draft.protocol.0 -= 1,
        |draft| draft.protocol.0 = Protocol::NEWEST.0 + 1,
    ];
    for spoil in spoilers {
        let mut unfit = draft(1);
        spoil(&mut unfit);
        assert_eq!(Node::voting().ballots(Some(&unfit)), []);
    }
}

#[test]
fn it_does_not_open_a_version_that_it_cannot_run_and_stops_voting_once_others_have() {
    let (mut node, mut later) = (Node::voting(), draft(1));
    later.protocol.0 = Protocol::NEWEST.0 + 1;
    (node.safety).learn_roster(proof(&later, node.turn(), Step::Commit));
    assert_eq!(node.ballots(Some(&draft(2))), []);
    assert_eq!(node.refusal(&[alice(0, 1)]), None);

    (node.safety).learn_roster(proof(&later, node.turn(), Step::Open));
    let refusal = node
        .safety
        .check_may_vote(node.now.wall, node.now.wall, &Default::default());
    assert_eq!(refusal, Err(RequestError::Invalid(Invalid::Version)));
}

#[test]
fn the_chain_the_bond_and_the_last_ballot_outlive_pruning() {
    let (mut node, first) = (Node::voting(), draft(1));
    let second = Roster {
        number: 2,
        previous: first.id(),
        descriptors: Vec::new(),
        ..first
    };
    (node.safety).learn_roster(proof(&first, 1, Step::Open));
    let between = node.safety.wal().end();
    (node.safety).learn_roster(proof(&second, node.turn(), Step::Back));
    assert_eq!(node.ballots(Some(&second)).len(), 1);
    let after = node.safety.wal().end();
    node.safety.relog_state(after, Vec::new());
    node.sync();

    for covered in [between, after] {
        let mut again = Node::start_on(&opening_accounts(), covered, node.disk.clone()).joined();
        assert_eq!(again.safety.rosters(), node.safety.rosters());
        assert_eq!(again.ballots(Some(&second)), []);
    }
}
