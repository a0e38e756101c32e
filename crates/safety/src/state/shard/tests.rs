use super::*;
use lantern_protocol::{Address, Digest};

#[test]
fn a_borrower_sees_the_shard_as_it_was_and_the_shard_loses_no_change() {
    for expected in [0, 600] {
        let (mut shard, mut model) = (Shard::new(expected), Vec::<Account>::new());
        let mut loans = Vec::new();
        for step in 0..4_000u64 {
            let Digest(dice) = Digest::of(&[&step.to_le_bytes()]);
            let at = usize::from(u16::from_le_bytes([dice[1], dice[2]])) % (model.len() + 1);
            match dice[31] {
                0..4 => {
                    let (pages, closed) = (shard.lend(), Vec::new());
                    loans.push((LentShard { pages, closed }, model.clone()));
                }
                4..6 => shard.end_loan(),
                // So some loans end before their borrowers are done, and some after.
                6..10 => {
                    for (lent, then) in loans.drain(..) {
                        let (sorted, others) = lent.rows();
                        assert!(sorted.chain(others).eq(&then));
                        assert!(lent.rows().0.is_sorted_by_key(|account| account.address));
                        assert_eq!(lent.count(), then.len());
                    }
                }
                10..128 => {
                    let account = Account {
                        address: Address(dice),
                        ..Account::default()
                    };
                    shard.push(account);
                    model.push(account);
                }
                _ => {
                    for account in [shard.get_mut(at), model.get_mut(at)].into_iter().flatten() {
                        account.balance += step;
                    }
                }
            }
            assert!(shard.iter(0).eq(&model));
            assert_eq!(shard.get(model.len()), None);
        }
    }
}
