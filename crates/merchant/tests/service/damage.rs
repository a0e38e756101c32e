//! A send log that is damaged or lost is not believed, and a halt is never lost.

use crate::shop::{Shop, eventually, path_of};
use lantern_merchant::{Merchant, records::Amount};
use lantern_protocol::MAX_RUN;
use serde_json::json;
use std::fs;

impl Shop {
    /// The treasury's state, once it has caught up.
    async fn settled_state(&self) -> String {
        let state = async || Some(self.get("/v1/treasury").await["state"].as_str()?.to_owned());
        eventually(async || state().await.filter(|it| it == "halted" || it == "signing")).await
    }
}

/// Restores books from before a payout of 100.00, whose log has had `damage` done where it last has `text`.
async fn restored_after(is_last: bool, text: &str, damage: fn(&mut [u8])) -> Shop {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let path = shop.withdraw("w", 10_000).await;
    shop.once(&path, "status", "awaiting_funds").await;
    if text == "cancelling" {
        shop.hold(&path).await;
    }
    if !is_last {
        shop.invoice(900).await;
    }
    shop.go_back_to(backup).await;

    let file = shop.send_log("a").join("entries-0000000000");
    let entries = fs::read_to_string(&file).unwrap();
    let place = entries.rfind(&format!("\"{text}\"")).unwrap() + 1;
    let mut bytes = entries.into_bytes();
    damage(&mut bytes[place..]);
    fs::write(file, bytes).unwrap();
    shop.start().await;
    shop
}

#[tokio::test]
async fn a_flipped_bit_is_not_believed() {
    for is_last in [false, true] {
        let shop = restored_after(is_last, "10000", |bytes| bytes[0] ^= 8).await;
        assert_eq!(shop.settled_state().await, "halted");
        assert_eq!(shop.get("/v1/payouts").await[0]["amount"], "10000");
    }
}

#[tokio::test]
async fn a_cancellation_that_cannot_be_read_halts_signing() {
    for is_last in [false, true] {
        let shop = restored_after(is_last, "cancelling", |bytes| bytes[..64].fill(0)).await;
        assert_eq!(shop.settled_state().await, "halted");
    }
    let shop = restored_after(false, "cancelling", |_| {}).await;
    assert_eq!(shop.settled_state().await, "signing");
    let payouts = shop.get("/v1/payouts?kind=withdrawal").await;
    shop.once(&path_of(&payouts[0]), "status", "cancelled")
        .await;
}

#[tokio::test]
async fn a_damaged_last_run_halts_signing() {
    let mut shop = Shop::funded(1_000).await;
    shop.paid("w", 100).await;
    shop.stop().await;
    let file = shop.send_log("a").join("last-run");
    let mut bytes = fs::read(&file).unwrap();
    bytes[50] ^= 1;
    fs::write(file, bytes).unwrap();
    shop.start().await;
    assert_eq!(shop.settled_state().await, "halted");
}

#[tokio::test]
async fn a_halt_by_command_survives_a_restore_and_ends_when_it_is_resumed() {
    let mut shop = Shop::funded(1_000).await;
    let backups = [shop.back_up().await, shop.back_up().await];
    shop.stop().await;
    let network = shop.client.network();
    Merchant::halt_books(&shop.config, network, Some(&shop.wallet), "By hand.")
        .await
        .unwrap();
    for backup in backups {
        shop.go_back_to(backup).await;
        shop.start().await;
        assert_eq!(shop.settled_state().await, "halted");
    }
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.restart().await;
    assert_eq!(shop.settled_state().await, "signing");
}

/// The books and the log go back. Nothing shows whether a gateway has kept a transfer that was signed meanwhile.
#[tokio::test]
async fn resuming_after_a_loss_opens_a_lane() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.go_back_to(backup).await;
    shop.lose_outbox();

    shop.start().await;
    shop.retire_the_absent().await;
    shop.treasury_once("halted").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.withdraw("later", 200).await;
    let signed = || {
        shop.committee
            .seen
            .borrow()
            .iter()
            .copied()
            .min_by_key(|it| it.sequence)
    };
    let first = eventually(async || signed()).await;
    assert!(
        first.is_opening(),
        "it signed in the lane of a forgotten transfer"
    );
    shop.paid("later", 200).await;
    assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
}

/// U1. A gateway may have kept a longest run. The books go back once more after resuming.
#[tokio::test]
async fn resuming_after_a_loss_is_safe_where_no_lane_can_open() {
    let mut shop = crate::thaws::with_a_stake_beside_a_deadlock().await;
    let next = shop.get("/v1/treasury").await["next_sequence"]
        .as_u64()
        .unwrap();
    let backup = shop.back_up().await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let path = shop.withdraw("kept", 200).await;
    shop.config.max_in_flight = Some(Amount(2_000));
    shop.committee.holds_transfers.send_replace(true);
    shop.reboot().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    let seen = || shop.committee.seen.borrow().clone();
    let first = eventually(async || seen().into_iter().find(|it| it.sequence == next)).await;
    assert_eq!(
        first.recipient, first.sender,
        "a payout was signed beside a forgotten transfer"
    );

    shop.go_back_to(backup).await;
    shop.committee.holds_transfers.send_replace(false);
    shop.start().await;
    assert_eq!(
        shop.once(&path, "status", "confirmed").await["sequence"],
        next + MAX_RUN as u64
    );
    assert_eq!(shop.sent(), [100, 50, 200]);
    shop.assert_balanced().await;
}

/// Z1080.
#[tokio::test]
async fn a_halt_by_command_counts_from_another_machine_and_for_a_log_that_never_had_a_witness() {
    for is_elsewhere in [true, false] {
        let mut shop = Shop::funded(10_000).await;
        shop.config.disk_never_goes_back = true;
        shop.stop().await;
        let machine = if is_elsewhere {
            shop.wallet.join("elsewhere")
        } else {
            fs::remove_file(shop.send_log("a").join("witnessed")).unwrap();
            shop.wallet.clone()
        };
        fs::create_dir_all(&machine).unwrap();
        Merchant::halt_books(
            &shop.config,
            shop.client.network(),
            Some(&machine),
            "By hand.",
        )
        .await
        .unwrap();
        shop.reboot().await;
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        shop.paid("later", 200).await;
        assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
    }
}

#[tokio::test]
async fn resuming_opens_a_lane_if_a_trusted_disk_was_halted_by_command_after_a_boot() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.disk_never_goes_back = true;
    for (key, lane) in [("after a reboot", 0), ("after a restore", 1)] {
        let backup = shop.back_up().await;
        shop.go_back_to(backup).await;
        shop.lose_witnesses();
        if lane == 1 {
            let network = shop.client.network();
            Merchant::halt_books(&shop.config, network, Some(&shop.wallet), "By hand.")
                .await
                .unwrap();
        }
        shop.start().await;
        assert_eq!(shop.settled_state().await == "halted", lane == 1);
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        shop.paid(key, 200).await;
        assert_eq!(shop.get("/v1/treasury").await["lane"], lane);
    }
}

/// Z7025. The file's new size reached the disk, or part of it, and the entry did not.
#[tokio::test]
async fn an_entry_that_a_power_cut_left_as_zeros_is_logged_again() {
    for (zeros, cut) in [(usize::MAX, 0), (100, 0), (usize::MAX, 50)] {
        let mut shop = Shop::funded(1_000).await;
        shop.config.disk_never_goes_back = true;
        let backup = shop.back_up().await;
        shop.linger().await;
        let id = shop.invoice(900).await;
        shop.stop().await;
        let file = shop.send_log("a").join("entries-0000000000");
        let mut bytes = fs::read(&file).unwrap();
        let start = bytes[..bytes.len() - 1].iter().rposition(|&it| it == b'\n');
        bytes[start.unwrap()..]
            .iter_mut()
            .take(zeros)
            .for_each(|it| *it = 0);
        fs::write(file, &bytes[..bytes.len() - cut]).unwrap();
        shop.lose_witnesses();
        shop.start().await;
        shop.invoice(900).await;

        shop.go_back_to(backup).await;
        shop.start().await;
        assert_eq!(shop.settled_state().await, "signing");
        shop.invoice_once(&id, "status", "open").await;
    }
}
