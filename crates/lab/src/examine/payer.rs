//! An honest customer of the Rust SDK. It pays, reads at once, and repeats itself.

use super::Exam;
use crate::line::lock;
use lantern_checker::{Act, Event};
use lantern_client::Error;
use lantern_protocol::{Receipt, SignedTransfer, Transfer, encode};
use rand::seq::IndexedRandom;
use std::time::Duration;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(100);
/// How many of its receipts a payer delivers again at the end.
const LATE: usize = 32;

/// Pays one unit at a time to an account of its own, until the run ends.
pub async fn pay(exam: &Exam, index: u64) {
    let mut receipts: Vec<Receipt> = Vec::new();
    while exam.is_running() {
        let signed = exam.sign(index, receipts.len() as u64, index, 1, Act::Pay);
        let paid = exam.client.pay(&signed).await;
        exam.check(
            "P5 the SDK gets a receipt within 30 s",
            paid.is_ok(),
            || format!("{paid:?}"),
        );
        let Ok(receipt) = paid.map(|verified| verified.into_inner()) else {
            return;
        };
        exam.record(&Event::Receipt(encode(&receipt)));
        lock(&exam.confirmed).push((exam.clock.now(), signed.transfer));
        receipts.push(receipt);
        read(exam, "P8 a read after a receipt is exact", &signed.transfer).await;
        resend(exam, &signed).await;
        sleep(PAUSE).await;
    }
    let late: Vec<_> = receipts.sample(&mut rand::rng(), LATE).collect();
    for receipt in late {
        let delivered = exam.client.deliver(receipt).await;
        exam.check(
            "P7 an old receipt is taken again",
            delivered.is_ok(),
            || format!("{delivered:?}"),
        );
    }
    if let Some(last) = receipts.last() {
        read(exam, "P7 old receipts pay nothing twice", last.transfer()).await;
    }
}

/// Both accounts must show `last` and all before it, and nothing more.
async fn read(exam: &Exam, name: &'static str, last: &Transfer) {
    let count = last.sequence + 1;
    let paid = u128::from(count + exam.spec.funds.reserve());
    let (from, to) = tokio::join!(exam.read(last.sender), exam.read(last.recipient));
    if let Some(from) = from.map(|read| read.counters) {
        let exact = (from.next, from.debited) == (count, paid);
        exam.check(name, exact, || {
            format!("{} sent {count}, and reads {from:?}", last.sender)
        });
    }
    if let Some(to) = to {
        exam.check(name, to.amount == paid, || {
            format!("{} got {count}, and reads {to:?}", last.recipient)
        });
    }
}

/// Sends the same bytes to one gateway, which may be down. The next read shows whether they paid twice.
async fn resend(exam: &Exam, signed: &SignedTransfer) {
    let gateway = exam.singles[rand::random_range(0..exam.singles.len())].clone();
    match gateway
        .with_timeout(Duration::from_secs(1))
        .pay(signed)
        .await
    {
        Err(Error::Pending(_) | Error::ReceiptExpired) => exam.saw("resends that got no receipt"),
        again => exam.check("P6 a resend gets the same receipt", again.is_ok(), || {
            format!("{again:?}")
        }),
    }
}
