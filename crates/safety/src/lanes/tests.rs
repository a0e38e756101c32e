use crate::fixture::*;

const LANE: u64 = 1 << 40;

fn opening(lane: u16, base: u64) -> SignedTransfer {
    SignedTransfer {
        transfer: Transfer::opening(ALICE.lane(lane), base.into()),
        signature: Signature([0; 64]),
    }
}

fn highest(node: &Node) -> Account {
    *node.safety.ledger().get(&ALICE).unwrap()
}

fn accepts(node: &mut Node, signed: SignedTransfer) -> bool {
    node.refusal(&[signed]).is_none()
}

/// A validator that has lost its disk, and was told of these transfers in this order.
fn told_of(transfers: &[SignedTransfer]) -> Node {
    let mut node = Node::wiped();
    for signed in transfers {
        let unfinished = Report {
            more: true,
            ..report([*signed])
        };
        node.adopt(1, &unfinished).unwrap();
    }
    node.joined()
}

/// The least base for which `node` votes.
fn least_base(node: &mut Node, lane: u16) -> Option<u64> {
    (0..2 * FUNDS).find(|&base| accepts(node, opening(lane, base)))
}

#[test]
fn an_opening_needs_a_reserve_above_all_that_is_locked_below_it() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 30), alice(1, 40)]);
    let refusal = node.refusal(&[opening(1, 69 + RESERVE)]);
    assert_eq!(refusal, Some((0, conflict(alice(1, 40)))));
    assert_eq!(least_base(&mut node, 1), Some(70 + RESERVE));

    // The opening itself spends a unit.
    assert_eq!(least_base(&mut node, 2), Some(71 + 2 * RESERVE));
}

#[test]
fn a_locked_opening_is_a_ceiling_for_payments_and_for_lower_openings() {
    let mut node = Node::voting();
    let locked = opening(2, 100);
    assert!(accepts(&mut node, locked));

    let run = [alice(0, 50), alice(1, 51 - RESERVE)];
    assert_eq!(node.refusal(&run), Some((1, conflict(locked))));
    assert!(!accepts(&mut node, opening(1, 100 - RESERVE)));
    assert!(accepts(&mut node, opening(1, 99 - RESERVE)));
}

#[test]
fn an_opening_leaves_its_new_row_a_reserve_and_its_unit() {
    assert!(!accepts(&mut Node::voting(), opening(1, FUNDS)));
    assert!(accepts(&mut Node::voting(), opening(1, FUNDS - 1)));
}

#[test]
fn an_opening_settles_as_a_payment_of_one_to_oneself() {
    let mut node = Node::voting();
    let before = highest(&node);
    node.settle(&[opening(1, 30 + RESERVE)]);

    let after = highest(&node);
    assert_eq!(after.credited(), before.credited() + 1);
    assert_eq!((after.next, after.balance), (LANE + 1, FUNDS - 30));
    let left = Left {
        balance: 30 + RESERVE,
        held: 30,
    };
    assert_eq!(node.safety.ledger().left(&ALICE), left);
    assert_eq!(node.safety.ledger().transfers(), 1);
}

#[test]
fn the_oldest_row_shows_whether_a_held_payment_has_settled() {
    let mut node = Node::voting();
    node.settle(&[opening(1, 30 + RESERVE)]);
    let next = |node: &Node| node.safety.ledger().oldest(ALICE).unwrap().next;
    assert_eq!(next(&node), 0);

    node.settle(&[alice(0, 30)]);
    assert_eq!((node.funds(BOB), next(&node)), (FUNDS + 30, LANE + 1));
}

#[test]
fn a_hint_counts_only_if_the_opening_really_leaves_no_room() {
    let node = Node::voting();
    let is_blocked = |payment, base| {
        let hint = Blocked::between(payment, opening(1, base)).unwrap();
        node.safety.is_blocked(&hint)
    };
    assert!(is_blocked(alice(0, 30), 29 + RESERVE));
    assert!(!is_blocked(alice(0, 30), 30 + RESERVE));
    assert!(!is_blocked(alice(1, 30), RESERVE));

    let honest = opening(1, 30 + RESERVE);
    assert_eq!(Blocked::between(honest, honest), None);
    for first in [honest, alice(0, 30)] {
        let second = honest;
        assert!(!Equivocation { first, second }.is_conflict());
    }
}

#[test]
fn planted_locks_that_the_row_cannot_fund_block_no_opening() {
    let unfunded = [alice(0, 2 * FUNDS), opening(1, 2 * FUNDS), alice(2, 500)];
    assert_eq!(least_base(&mut told_of(&unfunded), 2), Some(RESERVE));

    let beside_a_rival = [alice(0, 2 * FUNDS), alice(0, 30)];
    assert_eq!(
        least_base(&mut told_of(&beside_a_rival), 1),
        Some(30 + RESERVE)
    );
}

#[test]
fn a_lock_that_was_ignored_counts_once_a_credit_funds_it() {
    let mut node = told_of(&[alice(0, FUNDS + 1)]);
    node.settle(&[bob(0, 500)]);
    assert_eq!(least_base(&mut node, 1), Some(FUNDS + 1 + RESERVE));
}

#[test]
fn a_later_slot_counts_if_the_lightest_earlier_rival_would_fund_it() {
    let mut node = told_of(&[alice(0, 600), alice(0, 10), alice(1, 700)]);
    assert_eq!(least_base(&mut node, 1), None);
    node.settle(&[bob(0, 500)]);
    assert_eq!(least_base(&mut node, 1), Some(1_300 + RESERVE));
}

/// More rivals than any lock keeps, with the extremes in the middle.
fn many(rival: impl Fn(u64) -> SignedTransfer) -> Vec<SignedTransfer> {
    let weights = (50..62).chain([20, 90]).chain(62..70);
    weights.map(rival).collect()
}

#[test]
fn a_merge_of_many_rivals_keeps_room_for_the_heaviest() {
    let mut node = told_of(&many(|amount| alice(0, amount)));
    assert_eq!(least_base(&mut node, 1), Some(90 + RESERVE));
}

#[test]
fn a_dropped_rival_counts_even_if_the_heaviest_is_unfunded() {
    let mut rivals = many(|amount| alice(0, amount));
    rivals.insert(0, alice(0, 2 * FUNDS));
    let base = least_base(&mut told_of(&rivals), 1);
    assert!(base.is_none_or(|base| base >= 90 + RESERVE), "{base:?}");
}

#[test]
fn a_merge_of_many_openings_keeps_the_lowest_ceiling_and_the_highest_reach() {
    let mut node = told_of(&many(|base| opening(1, base)));
    assert_eq!(least_base(&mut node, 2), Some(91 + RESERVE));
    assert!(!accepts(&mut node, alice(0, 21 - RESERVE)));
    assert!(accepts(&mut node, alice(0, 20 - RESERVE)));

    // The lightest is now dead, but one that was dropped may be certified.
    node.settle(&[alice(0, 30)]);
    assert!(!accepts(&mut node, alice(1, 1)));
}

#[test]
fn lane_zeros_stake_serves_the_oldest_lane_that_can_pay() {
    let mut node = Node::voting();
    let depths = |node: &Node| [1, 2].map(|lane| node.safety.depth(&ALICE.lane(lane)) / BASE_DEPTH);
    node.settle(&[opening(1, RESERVE)]);
    node.settle(&[pay(BOB, 0, ALICE.stake_address(), 5 * RESERVE)]);
    assert_eq!(depths(&node), [6, 1]);

    node.settle(&[opening(2, 100)]);
    node.settle(&[pay(BOB, 1, ALICE.lane(2).stake_address(), RESERVE)]);
    assert_eq!(depths(&node), [6, 2]);

    node.settle(&[pay(ALICE, LANE + 1, ALICE, 99 - 2 * RESERVE)]);
    assert_eq!(depths(&node), [6, 7]);
    assert!(!accepts(&mut node, pay(ALICE, LANE + 2, BOB, 1)));
}

#[test]
fn a_certified_opening_below_debited_parks_and_raises_an_alarm() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 100)]);
    let before = highest(&node);
    assert_eq!(node.settle(&[opening(1, RESERVE)]).impossible, 1);
    assert_eq!(
        (highest(&node), node.safety.parked().transfers()),
        (before, 1)
    );

    // It holds up no later opening.
    node.settle(&[opening(2, FUNDS + 50)]);
    node.settle(&[bob(0, 100)]);
    assert_eq!(highest(&node).lane().number, 2);
    node.sync();
    assert_eq!(highest(&node.crash()).lane().number, 2);
}

#[test]
fn every_order_of_certificates_gives_the_same_rows() {
    let certified = [
        bob(0, 500),
        alice(0, FUNDS + 20),
        opening(1, FUNDS + 100),
        pay(ALICE, LANE + 1, BOB, 40),
        opening(2, FUNDS + 200),
        pay(ALICE, 2 * LANE + 1, BOB, 200),
    ];
    let rows_after = |mut number: usize| {
        let (mut node, mut left) = (Node::voting(), certified.to_vec());
        while !left.is_empty() {
            let count = left.len();
            node.settle(&[left.remove(number % count)]);
            number /= count;
        }
        assert_eq!(node.safety.parked().transfers(), 0);
        [0, 1, 2].map(|lane| *(node.safety.ledger().row(&ALICE.lane(lane), Row::UNKNOWN)).unwrap())
    };
    let first = rows_after(0);
    assert!((1..720).all(|number| rows_after(number) == first));
}

#[test]
fn on_an_older_network_a_lock_that_dropped_a_rival_allows_no_base() {
    let mut node = told_of(&many(|amount| alice(0, amount)));
    let beyond = |node: &Node| {
        node.safety
            .first_beyond(&highest(node), &ALICE.lane(1), 900)
    };
    assert_eq!(beyond(&node), None);

    let genesis = Genesis {
        epoch: 0,
        ..network().genesis().clone()
    };
    node.safety.network = Arc::new(Network::new(genesis).unwrap());
    assert!(beyond(&node).is_some());
}

/// A validator with three accounts whose rows are as deep as can be, and the opening of each at one of the `bases`.
fn three_deep_rows(bases: [u128; 3]) -> (Node, [SignedTransfer; 3]) {
    let owners = [0x41, 0x42, 0x43].map(|byte| Address([byte; 32]));
    let account = |address| Account {
        address,
        balance: 100_000,
        ..Account::default()
    };
    let accounts = owners
        .iter()
        .flat_map(|owner| [*owner, owner.stake_address()]);
    let accounts: Vec<_> = accounts.chain([BOB]).map(account).collect();
    let mut node = Node::start_on(&accounts, LogIndex(0), vec![Record::Founded]).joined();

    let openings = [0, 1, 2].map(|nth| {
        let run: Vec<_> = (0..MAX_RUN as u64)
            .map(|at| pay(owners[nth], at, BOB, 1))
            .collect();
        assert_eq!(node.refusal(&run), None);
        SignedTransfer {
            transfer: Transfer::opening(owners[nth].lane(1), bases[nth]),
            ..run[0]
        }
    });
    (node, openings)
}

#[test]
fn one_vote_walks_the_locks_of_only_two_deep_rows() {
    let (mut node, openings) = three_deep_rows([50_000; 3]);
    let accepted = node.vote(&openings);
    assert_eq!(accepted.refusals, [VoteRefusal::TooDeep { depth: 0 }]);
    let left_out = usize::from(accepted.shortfalls[0].run);
    assert!(accepts(&mut node, openings[left_out]));
}

/// Bug Z322. The first two bases are too low, so those openings cost nothing, and can be put in every batch.
#[test]
fn failing_openings_of_deep_rows_do_not_keep_another_out_of_every_batch() {
    let (mut node, openings) = three_deep_rows([4_000, 4_000, 50_000]);
    let is_accepted = |_| {
        node.now.wall.0 += 1;
        let shortfalls = node.vote(&openings).shortfalls;
        shortfalls.iter().all(|shortfall| shortfall.run != 2)
    };
    assert!((0..10).any(is_accepted));
}

/// The least base of a validator that lost its disk, and was told of a payment of 30 and a rival that no account could fund.
fn least_base_beside_an_unfunded_rival(has_more: bool) -> Option<u64> {
    let lock = ReportedLock {
        conflicting: Some(alice(0, u64::MAX)),
        has_more,
        ..alice(0, 30).into()
    };
    let mut node = Node::wiped();
    node.adopt(1, &report([lock])).unwrap();
    least_base(&mut node.joined(), 1)
}

/// Bug Z321. Alice signed only those two, and a liar says that it has dropped a third.
#[test]
fn a_false_report_of_a_dropped_rival_does_not_block_a_thaw() {
    let least = least_base_beside_an_unfunded_rival;
    assert_eq!(least(false), Some(30 + RESERVE));
    assert_eq!(least(true), Some(30 + RESERVE));
}

/// What a validator reports of Alice's first slot, once it has been told of payments of these `amounts` there.
fn passed_on(amounts: &[u64]) -> ReportedLock {
    let node = told_of(&Vec::from_iter(
        amounts.iter().map(|&amount| alice(0, amount)),
    ));
    let locked = node.safety.locks().of(&ALICE.lane(0)).unwrap();
    locked.get(0).unwrap().held()
}

fn least_base_after(lock: ReportedLock) -> Option<u64> {
    let mut node = Node::wiped();
    node.adopt(1, &report([lock])).unwrap();
    least_base(&mut node.joined(), 1)
}

#[test]
fn beside_one_unfunded_rival_the_base_is_exact_in_any_order_and_at_second_hand() {
    for mut number in 0..24 {
        let mut left = vec![30, 60, 90, u64::MAX];
        let order = [4, 3, 2, 1].map(|count| {
            let amount = left.remove(number % count);
            number /= count;
            amount
        });
        let base = least_base_after(passed_on(&order));
        assert_eq!(base, Some(90 + RESERVE), "{order:?}");
    }
}

#[test]
fn a_doubt_keeps_its_own_vote_as_well_as_the_two_heaviest_rivals() {
    let mut node = Node::voting();
    node.vote(&[alice(0, 1)]);
    node.sync();
    let mut node = node.crash();
    node.safety.doubt_disk();
    for rival in many(|amount| alice(0, amount))
        .into_iter()
        .chain([alice(0, u64::MAX)])
    {
        node.adopt(1, &report([rival])).unwrap();
    }
    let locked = node.safety.locks().of(&ALICE.lane(0)).unwrap();
    let held = locked.get(0).unwrap().held();
    assert_eq!((held.signed, held.has_more), (alice(0, 1), true));
    assert_eq!(least_base_after(held), Some(90 + RESERVE));
}

/// What is left of bug Z321. The lie is just what an honest peer says when it has dropped a payment of the whole balance.
#[test]
#[should_panic(expected = "no base gets a vote")]
fn a_false_report_beside_two_unfunded_rivals_does_not_block_a_thaw() {
    let lie = ReportedLock {
        has_more: true,
        ..passed_on(&[2 * FUNDS, 3 * FUNDS])
    };
    assert_eq!(lie, passed_on(&[FUNDS - RESERVE, 2 * FUNDS, 3 * FUNDS]));
    assert!(least_base_after(lie).is_some(), "no base gets a vote");
}

/// Bug Z324. Lane 1 has lane 0's stake and its own, and so a window of 24. Lane 2 then has 16.
#[test]
fn a_report_may_hold_the_openings_of_any_row_that_was_below_them_and_no_farther_ones() {
    let mut node = Node::wiped();
    let stakes = [ALICE.lane(0), ALICE.lane(1)].map(|lane| lane.stake_address());
    node.settle(&[0, 1].map(|at| pay(BOB, at, stakes[at as usize], RESERVE)));
    node.settle(&[opening(1, RESERVE)]);
    node.settle(&[opening(2, 2 * RESERVE + 1)]);
    assert!(node.safety.is_spent(&ALICE.lane(1)));

    assert!(node.adopt(1, &report([opening(26, 500)])).is_err());
    assert!(node.adopt(1, &report([opening(25, 500)])).is_ok());
    // A peer that lags may still hold the long run of a lane that is spent here.
    let late = pay(ALICE, LANE + 40, BOB, 1);
    assert!(node.adopt(2, &report([late])).is_ok());
}
