//! Lanes on a network whose supply is the largest that a genesis allows (bug E1).

use crate::fixture::*;

const SUPPLY: u64 = u64::MAX;

/// Numbers that follow from a seed.
struct Dice(Digest);

impl Dice {
    fn below(&mut self, bound: u128) -> u128 {
        self.0 = Digest::of(&[&self.0.0]);
        u128::from_le_bytes(*self.0.0.first_chunk().unwrap()) % bound
    }

    /// Mostly at or just beside an end of the range, and otherwise anywhere in it.
    fn around(&mut self, low: u128, high: u128) -> u128 {
        let step = self.below(4 * u128::from(RESERVE));
        match self.below(8) {
            0..3 => low + step,
            3..5 => (high + 1).saturating_sub(step),
            5 => u128::MAX - step,
            _ => low + self.below(high - low + 1),
        }
    }

    /// A payment or an opening, in any of a few lanes. It may well be unfunded.
    fn transfer(&mut self, node: &Node) -> SignedTransfer {
        let [sender, recipient] = [(); 2].map(|()| [ALICE, BOB][self.below(2) as usize]);
        let (lane, ledger) = (sender.lane(self.below(8) as u16), node.safety.ledger());
        if let Some(row) = ledger.row(&lane, Row::UNKNOWN) {
            let amount = self.around(1, row.balance.into()) as u64;
            return pay(sender, row.next, recipient, amount.max(1));
        }
        let row = ledger.below(&lane).unwrap();
        opening(lane, self.around(row.debited, row.credited()))
    }
}

fn opening(lane: Lane, base: u128) -> SignedTransfer {
    SignedTransfer {
        transfer: Transfer::opening(lane, base),
        ..alice(0, 1)
    }
}

/// Alice has all but Bob's reserve.
fn start(disk: Vec<Record>) -> Node {
    let mut accounts = opening_accounts();
    (accounts[0].balance, accounts[1].balance) = (SUPPLY - RESERVE, RESERVE);
    Node::start_on(&accounts, LogIndex(0), disk)
}

fn voting() -> Node {
    start(vec![Record::Founded]).joined()
}

/// Every row, once the supply and the sums of the closed rows have been checked.
fn rows(node: &Node) -> Vec<Account> {
    let ledger = node.safety.ledger();
    let mut rows = Vec::from_iter((0..SHARDS).flat_map(|at| ledger.shard(at)).copied());
    rows.sort_by_key(Account::lane);
    assert_eq!(rows.iter().map(|row| row.balance).sum::<u64>(), SUPPLY);

    for own in rows.chunk_by(|a, b| a.address == b.address) {
        let closed = &own[..own.len() - 1];
        let balance = closed.iter().map(|row| row.balance).sum();
        let held = balance - RESERVE * closed.len() as u64;
        assert_eq!(ledger.left(&own[0].address), Left { balance, held });
        // A read takes the one from the other.
        assert!(own[closed.len()].debited >= balance.into());
    }
    rows
}

#[test]
fn a_validator_that_aborted_on_a_late_opening_of_a_huge_row_starts_and_settles_it() {
    let high = opening(ALICE.lane(2), (SUPPLY - 10 * RESERVE).into());
    let late = opening(ALICE.lane(1), RESERVE.into());
    let mut node = voting();
    node.settle(&[high]);
    assert_eq!(node.refusal(&[late]), None);
    node.sync();

    // This is the disk that the abort left: the lock is durable, and the certificate was never logged.
    let mut node = start(node.disk).joined();
    assert_eq!(node.refusal(&[late]), None);
    assert_eq!(node.settle(&[late]).applied, [0]);
    assert_eq!(rows(&node)[1].balance, SUPPLY - 11 * RESERVE - 1);
}

#[test]
fn huge_amounts_give_one_ledger_in_any_order_and_after_a_restart_or_a_checkpoint() {
    let mut late_and_huge = 0;
    for seed in 0..300u64 {
        let mut dice = Dice(Digest::of(&[&seed.to_le_bytes()]));
        let (mut voter, mut certified) = (voting(), Vec::new());
        for _ in 0..100 {
            let signed = dice.transfer(&voter);
            if voter.refusal(&[signed]).is_some() {
                continue;
            }
            let cut = voter
                .safety
                .ledger()
                .closed_row_over(&signed.transfer.lane());
            let is_huge = cut.is_some_and(|row| row.balance > SUPPLY / 2);
            late_and_huge += usize::from(is_huge && signed.transfer.is_opening());
            assert_eq!(voter.settle(&[signed]).applied, [0], "seed {seed}");
            certified.insert(dice.below(certified.len() as u128 + 1) as usize, signed);
        }
        let expected = rows(&voter);

        let mut follower = voting();
        for signed in certified {
            follower.settle(&[signed]);
        }
        assert_eq!(rows(&follower), expected, "seed {seed}");
        follower.sync();
        assert_eq!(rows(&start(follower.disk)), expected, "seed {seed}");
        let loaded = Node::start_on(&expected, LogIndex(0), Vec::new());
        assert_eq!(rows(&loaded), expected, "seed {seed}");
    }
    assert!(late_and_huge > 50, "only {late_and_huge} reached the case");
}
