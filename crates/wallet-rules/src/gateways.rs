//! Which gateway gets a transfer first.

use lantern_protocol::{Address, Digest};
use url::Url;

/// Where `url` stands in `sender`'s order of gateways: the lowest comes first.
///
/// A rank depends on no other gateway, so two devices agree on the order of those that both know. If they sign rivals,
/// both go to one gateway, which passes on only one. Through two gateways they could split the validators' locks.
pub fn gateway_rank(sender: Address, url: &str) -> Digest {
    let normal = Url::parse(url).map_or_else(|_| url.to_owned(), String::from);
    Digest::of(&[
        b"lantern/gateway-order",
        &sender.0,
        normal.trim_end_matches('/').as_bytes(),
    ])
}
