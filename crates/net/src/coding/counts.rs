//! What links tell Prometheus about lost packets.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

type Labelled<M> = Family<[(&'static str, String); 1], M>;

/// What a peer's connections have done about lost packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Those that have lately lost packets, as either side sees it.
    pub lossy: u64,
    /// Those that send their urgent frames in datagrams.
    pub coding: u64,
    /// What was sent in datagrams, with the headers of IPv4 and UDP.
    pub datagram_bytes: u64,
    /// Frames that came incomplete, and were mended from their parity.
    pub mended: u64,
    /// Frames that had to be sent again, on TCP.
    pub repaired: u64,
    /// Times that datagrams were given up, for a path that was congested or blocked.
    pub fallbacks: u64,
}

impl Counts {
    /// Adds `all` to `registry`, each under its value of `label`. Those with the same value are summed.
    pub fn register(
        registry: &mut Registry,
        label: &'static str,
        all: impl Iterator<Item = (String, Self)>,
    ) {
        let [lossy, coding]: [Labelled<Gauge>; _] = Default::default();
        let [bytes, mended, repaired, fallbacks]: [Labelled<Counter>; _] = Default::default();
        for (value, counts) in all {
            let labels = &[(label, value)];
            lossy.get_or_create(labels).inc_by(counts.lossy as i64);
            coding.get_or_create(labels).inc_by(counts.coding as i64);
            bytes.get_or_create(labels).inc_by(counts.datagram_bytes);
            mended.get_or_create(labels).inc_by(counts.mended);
            repaired.get_or_create(labels).inc_by(counts.repaired);
            fallbacks.get_or_create(labels).inc_by(counts.fallbacks);
        }

        let registry = registry.sub_registry_with_prefix("link");
        registry.register("lossy", "Connections that lose packets", lossy);
        registry.register("coding", "Connections that send datagrams", coding);
        registry.register("datagram_bytes", "Bytes sent in datagrams", bytes);
        registry.register("mended_frames", "Frames rebuilt from parity", mended);
        registry.register("repaired_frames", "Frames sent again on TCP", repaired);
        registry.register("fallbacks", "Times that TCP took over", fallbacks);
    }
}
