//! Z7161. A payout that turns out to be something else adds lines to statements, and changes none.

use crate::{
    gateway::{key, now},
    pruned::{resolve, settle_unseen, with_an_approver, write_off},
    shop::{Shop, path_of},
};
use serde_json::json;

impl Shop {
    /// Ends a period, and gives its end and its statement.
    pub async fn end_period(&self) -> (u64, String) {
        let end = now() + 1;
        (end, self.default_statement_until(end).await)
    }

    async fn assert_unchanged(&self, periods: &[(u64, String)]) {
        for (end, given) in periods {
            assert_eq!(&self.default_statement_until(*end).await, given);
        }
    }

    /// The lines that are for 1.00, each as its type and its sign.
    async fn lines_of_one(&self) -> Vec<String> {
        let lines = self.statement().await.into_iter();
        let lines = lines.filter(|(_, units)| units.abs() == 100);
        Vec::from_iter(lines.map(|(kind, units)| format!("{kind} {}", units / 100)))
    }
}

#[tokio::test]
async fn a_repeated_request_or_a_merge_leaves_the_line_that_was_discovered() {
    for reference in [None, Some("ab".repeat(16))] {
        let (mut shop, approver) = with_an_approver().await;
        let before = shop.back_up().await;
        let request = json!({"recipient": key(8).address(), "amount": "100", "customer": "ada", "reference": reference});
        let path = path_of(&shop.insist("/v1/payouts", "w", request.clone()).await);
        shop.once(&path, "status", "confirmed").await;
        shop.lose_all_since(before).await;
        let mut periods = vec![shop.end_period().await];
        let backup = shop.back_up().await;

        shop.insist("/v1/payouts", "w", request).await;
        if reference.is_some() {
            shop.once(&path, "status", "awaiting_approval").await;
            resolve(&shop, &approver, &path, true).await;
        }
        shop.assert_unchanged(&periods).await;
        assert_eq!(
            shop.lines_of_one().await,
            ["discovered -1", "discovered 1", "withdrawal -1"]
        );
        periods.push(shop.end_period().await);

        shop.go_back_to(backup).await;
        shop.start().await;
        shop.assert_unchanged(&periods).await;
        shop.assert_balanced().await;
    }
}

#[tokio::test]
async fn the_word_that_a_payout_was_paid_leaves_the_line_of_its_write_off() {
    let (mut shop, approver) = with_an_approver().await;
    let backup = shop.back_up().await;
    let path = settle_unseen(&mut shop, |own| own).await;
    write_off(&shop).await;
    let mut periods = vec![shop.end_period().await];
    resolve(&shop, &approver, &path, true).await;
    shop.assert_unchanged(&periods).await;
    assert_eq!(
        shop.lines_of_one().await,
        ["written_off -1", "written_off 1", "withdrawal -1"]
    );
    periods.push(shop.end_period().await);

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_unchanged(&periods).await;
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_receipt_that_turns_up_leaves_the_line_of_its_write_off() {
    for is_restored in [false, true] {
        let mut shop = Shop::funded(1_000).await;
        let backup = shop.back_up().await;
        let path = settle_unseen(&mut shop, |own| own).await;
        write_off(&shop).await;
        let periods = [shop.end_period().await];
        if is_restored {
            shop.go_back_to(backup).await;
        }
        shop.committee.pruned_below.send_replace(0);
        shop.restart().await;
        shop.once(&path, "status", "confirmed").await;
        shop.assert_unchanged(&periods).await;
        shop.assert_balanced().await;
    }
}
