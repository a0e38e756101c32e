//! How the protocol's things are put to people.

use jiff::Timestamp;
use lantern_client::names_nothing;
use lantern_client::{Hold, format_money};
use lantern_protocol::{Equivocation, Network, Receipt, Transfer};

pub fn amount(network: &Network, units: impl Into<u128>) -> String {
    format_money(units, network)
}

pub fn time(seconds: u64) -> String {
    let time = i64::try_from(seconds)
        .ok()
        .and_then(|seconds| Timestamp::from_second(seconds).ok());
    format!("{:.0}", time.unwrap_or(Timestamp::MAX))
}

/// " for" and the reference, if there is one.
pub fn purpose(transfer: &Transfer) -> String {
    if names_nothing(transfer.reference) {
        String::new()
    } else {
        format!(" for {}", transfer.reference)
    }
}

/// What a verified receipt proves.
pub fn receipt(network: &Network, receipt: &Receipt) -> String {
    let transfer = receipt.transfer();
    let inclusion = &receipt.inclusion;
    let votes = receipt
        .certificate
        .votes
        .iter()
        .filter(|vote| vote.covers(inclusion.run, inclusion.offset()));
    proved(network, transfer, votes.count())
}

/// A transfer that so many validators have signed for.
pub fn proved(network: &Network, transfer: &Transfer, signers: usize) -> String {
    format!(
        "  amount    {}{}\n  from      {}\n  to        {}\n  sequence  {}\n  \
         signed by {} of the {} validators of {:?}",
        amount(network, transfer.amount),
        purpose(transfer),
        transfer.sender,
        transfer.recipient,
        transfer.sequence,
        signers,
        network.size(),
        network.genesis().name,
    )
}

/// The two transfers of a proof, and what their owner can do.
pub fn equivocation(proof: &Equivocation) -> String {
    let [first, second] = [proof.first, proof.second].map(|signed| {
        let Transfer {
            amount, recipient, ..
        } = signed.transfer;
        format!(
            "{amount} units to {recipient}{}\n     signature {}",
            purpose(&signed.transfer),
            signed.signature
        )
    });
    format!(
        "The proof is these two transfers, which both carry the account's signature:\n  1. {first}\n  \
         2. {second}\nThis happens when one key is used in two wallets at once. Validators keep trying both, \
         and at most one can\nwin. If one does, or if whoever holds its receipt runs `lantern deliver`, the \
         account works again.\nOtherwise run `lantern thaw`. If the network cannot thaw, the freeze may be \
         permanent: have new payments sent to\nanother address."
    )
}

/// A paragraph for each closed lane that holds money, each after an empty line.
pub fn holds(network: &Network, holds: &[Hold]) -> String {
    let hold = |hold: &Hold| {
        let held = amount(network, hold.amount);
        if hold.claims.is_empty() {
            return format!(
                "\n\n{held} more is held in a closed lane, and no payment is known to claim it. `lantern thaw` \
                 takes back what it can."
            );
        }
        let claim = |claim: &Transfer| {
            let (sum, purpose) = (amount(network, claim.amount), purpose(claim));
            format!(
                "\n  {sum} to {}{purpose} (sequence {})",
                claim.recipient, claim.sequence
            )
        };
        format!(
            "\n\n{held} more is held for these payments, which may still go through. Of two with one sequence, at \
             most one will.{}",
            hold.claims.iter().map(claim).collect::<String>()
        )
    };
    holds.iter().map(hold).collect()
}
