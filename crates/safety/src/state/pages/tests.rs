use super::*;

#[test]
fn pages_keep_their_order_however_many_accounts_were_expected() {
    const COUNT: usize = 3 * Pages::SIZE;
    for expected in [0, 1, Pages::SIZE + 1, COUNT, COUNT + 1] {
        let mut pages = Pages::new(expected);
        (0..COUNT as u64).for_each(|next| {
            pages.push(Account {
                next,
                ..Account::default()
            })
        });

        assert!(
            pages
                .iter()
                .flatten()
                .map(|account| account.next)
                .eq(0..COUNT as u64)
        );
        for at in 0..=COUNT {
            let next = (at < COUNT).then_some(at as u64);
            assert_eq!(pages.get(at).map(|account| account.next), next);
            assert_eq!(pages.get_mut(at).map(|account| account.next), next);
        }
    }
}
