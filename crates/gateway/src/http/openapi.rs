//! The parts of the OpenAPI document that no handler or type gives.

use crate::problem::problem;
use lantern_protocol::api::{Code, Problem};
use std::collections::BTreeMap;
use utoipa::{
    IntoResponses, OpenApi, ToSchema,
    openapi::{Content, Ref, RefOr, Response, ResponseBuilder},
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Lantern Pay gateway",
        description = "A gateway is untrusted: it can only delay. Verify every receipt and every read against \
                       the genesis, as docs/protocol.md describes. Every error is problem+json, with a \
                       stable code, whether to retry, and what to do next."
    ),
    components(schemas(Problem))
)]
pub struct Base;

/// A `Receipt` as its Borsh bytes, which `docs/protocol.md` gives. The SDKs ask for this form.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only its schema is used")]
pub struct ReceiptBytes(Vec<u8>);

/// A `CompactProof`, whose bytes `docs/protocol.md` gives. The SDKs ask for this form.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only its schema is used")]
pub struct CompactProofBytes(Vec<u8>);

/// One response for each status among `codes`, described by their names and titles.
fn responses(codes: &[Code]) -> BTreeMap<String, RefOr<Response>> {
    let mut by_status: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Problem {
        code,
        status,
        title,
        ..
    } in codes.iter().map(|&code| problem(code, ""))
    {
        by_status
            .entry(status.to_string())
            .or_default()
            .push(format!("`{}`: {title}.", serde_json::json!(code)));
    }

    let response = |lines: Vec<String>| {
        let content = Content::new(Some(Ref::from_schema_name("Problem")));
        ResponseBuilder::new()
            .description(lines.join("\n\n"))
            .content("application/problem+json", content)
            .into()
    };
    by_status
        .into_iter()
        .map(|(status, lines)| (status, response(lines)))
        .collect()
}

macro_rules! responses {
    ($($(#[$doc:meta])* $name:ident: $($code:ident),+;)+) => {$(
        $(#[$doc])*
        pub enum $name {}

        impl IntoResponses for $name {
            fn responses() -> BTreeMap<String, RefOr<Response>> {
                responses(&[$(Code::$code),+])
            }
        }
    )+};
}

responses! {
    /// What any request can meet.
    Problems: Invalid, TooLarge, Overloaded, Unavailable;
    /// How a payment can end without a receipt.
    Unconfirmed: Pending, MissingPredecessor, InsufficientFunds, RecipientUnopened, Conflict, ReceiptExpired;
    /// How a lookup can.
    NoReceipt: NotFound, ReceiptExpired;
}
