//! What each code means, and what to do next. An unknown outcome is "pending", never "failed".

use lantern_gateway_rules::Failure;
use lantern_protocol::api::{Code, Problem};
use std::fmt::Display;

const RESEND: &str = "Send the same signed transfer again, here or to another gateway. Never sign another \
                      for this sequence.";

/// When to ask again for a receipt that only an absent validator may keep. That may be away for good, and each lookup has
/// waited for it already if it was lately heard.
const OUT_OF_REACH_FOR_MS: u32 = 30_000;

/// The problem for `code`, with what happened this time.
pub fn problem(code: Code, detail: impl Display) -> Problem {
    let (status, title, next) = match code {
        Code::Pending => (202, "Pending", RESEND),
        Code::MissingPredecessor => (
            202,
            "Pending: an earlier transfer has not settled",
            "This is not final: it may be paid once they settle. Send the sender's earlier transfers, or \
             deliver their receipts. Then send this one again.",
        ),
        Code::InsufficientFunds => (
            202,
            "Pending: the balance does not cover it",
            "This is not final: once the money comes, anyone who has the transfer can have it paid. Add money \
             and send it again, or call it off. Never sign another payment for this sequence.",
        ),
        Code::RecipientUnopened => (
            202,
            "Pending: the recipient's account is not open",
            "This is not final: once the account opens, anyone who has the transfer can have it paid. Have \
             someone pay the recipient at least the reserve, then send the same transfer again.",
        ),
        Code::Conflict => (
            409,
            "The sender signed another transfer for this sequence",
            "Fetch the receipt for this sequence to see whether either was confirmed.",
        ),
        Code::ReceiptExpired => (
            410,
            "The sequence is settled, but its receipt is no longer kept",
            "Use the receipt that you stored, or ask the other party for theirs. Do not pay again.",
        ),
        Code::Invalid => (
            400,
            "The request is invalid",
            "Correct the request. It changed nothing.",
        ),
        Code::TooLarge => (413, "The request is too large", "Send less at once."),
        Code::NotFound => (
            404,
            "Not found",
            "Check the path. If a payment is under way, ask again.",
        ),
        Code::Overloaded => (
            429,
            "The gateway is overloaded",
            "Wait, or use another gateway.",
        ),
        Code::Unavailable => (
            503,
            "Too few validators are in reach",
            "Wait, or use another gateway.",
        ),
    };

    let retry_after_ms = retry_after_ms(code);
    let title = title.into();
    let detail = detail.to_string();
    let next = next.into();
    Problem {
        code,
        status,
        title,
        detail,
        next,
        retry: retry_after_ms.is_some(),
        retry_after_ms,
        proof: None,
        blocked: None,
    }
}

/// What a lookup says for the core's problem. "Pending" has a status of success, and there it may last for ever.
pub fn of_lookup(found: Problem) -> Problem {
    if found.code != Code::Pending {
        return found;
    }
    let detail =
        "validators have voted in that sequence and cannot finish it, so a receipt may exist";
    Problem {
        title: "The sequence is undecided".into(),
        next: "Deliver its receipt if you hold one, or ask again later. Do not take it for unpaid."
            .into(),
        retry_after_ms: Some(OUT_OF_REACH_FOR_MS),
        ..problem(Code::Unavailable, detail)
    }
}

/// How long to wait before sending the same again, if that can help.
fn retry_after_ms(code: Code) -> Option<u32> {
    match code {
        Code::Pending | Code::MissingPredecessor => Some(100),
        // Spread out, so that those who were turned away together do not come back together.
        Code::Overloaded => Some(rand::random_range(250..750)),
        Code::InsufficientFunds | Code::RecipientUnopened | Code::NotFound | Code::Unavailable => {
            Some(1_000)
        }
        Code::Conflict | Code::ReceiptExpired | Code::Invalid | Code::TooLarge => None,
    }
}

/// The problem for one of the core's failures.
pub fn explain(failure: Failure) -> Problem {
    if failure.is_out_of_reach() {
        let detail = "the validators that answered have pruned it, but another may keep it";
        return Problem {
            title: "The sequence is settled, but its receipt is out of reach".into(),
            next: "Ask an indexer or the other party, or ask again later. Do not pay again.".into(),
            retry: true,
            retry_after_ms: Some(OUT_OF_REACH_FOR_MS),
            ..problem(failure.code, detail)
        };
    }
    let Failure {
        code,
        proof,
        blocked,
        reason,
        rest,
        ..
    } = failure;
    let detail = match reason.unwrap_or(code) {
        Code::Pending => "no quorum has voted for the transfer yet, and one still may",
        Code::MissingPredecessor => "validators have not settled the sequence before this one",
        Code::InsufficientFunds => "validators hold less for the sender than this transfer needs",
        Code::RecipientUnopened => "the amount is less than the reserve that opens an account",
        Code::Conflict if proof.is_none() && blocked.is_some() => {
            "an opening and a transfer in a lower lane leave no room for each other"
        }
        Code::Conflict => "a different transfer has the same sender and sequence",
        Code::ReceiptExpired => "validators have pruned that part of their history",
        Code::Invalid => {
            "a signature is wrong or was made for another network, or a cursor is another's"
        }
        Code::TooLarge => "it exceeds the gateway's limits",
        Code::NotFound => "no validator has shown a receipt for that sequence",
        Code::Overloaded => "the gateway did not take the request",
        Code::Unavailable => {
            "the gateway did not hear from a quorum; a transfer may still be confirmed"
        }
    };
    let detail = match reason {
        Some(_) => format!("{detail}, but it may still be paid, even if nobody sends it again"),
        None => detail.into(),
    };
    let usual = problem(code, detail);
    Problem {
        proof,
        blocked,
        retry_after_ms: (rest.and_then(|ms| ms.try_into().ok())).or(usual.retry_after_ms),
        ..usual
    }
}

#[test]
fn a_receipt_is_gone_for_good_only_if_every_validator_has_said_so() {
    for (has_heard_all, retry) in [(Some(true), false), (Some(false), true), (None, true)] {
        let failure = Failure {
            has_heard_all,
            ..Code::ReceiptExpired.into()
        };
        assert_eq!(explain(failure).retry, retry);
    }
}

#[test]
fn an_undecided_slot_is_neither_a_success_nor_a_denial() {
    let undecided = of_lookup(explain(Code::Pending.into()));
    assert_eq!((undecided.code, undecided.status), (Code::Unavailable, 503));
    assert_eq!(of_lookup(explain(Code::NotFound.into())).status, 404);
}
