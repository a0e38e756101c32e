//! What one valid page of a feed can make a gateway allocate. It measures the whole process, so it has one to itself.

#![allow(
    dead_code,
    reason = "it borrows the gateway tests' world, and needs little of it"
)]

#[path = "gateway/scripted.rs"]
mod scripted;
#[path = "gateway/world.rs"]
mod world;

use lantern_gateway_rules::{Effect, Input};
use lantern_protocol::*;
use scripted::validator_key;
use std::collections::BTreeSet;
use world::{World, wallet};

const RECIPIENTS: usize = 1_024;
const REFUSED: usize = 3_072;

/// A true bundle with many recipients, and a certificate of 120 KB: its batch also had many runs that were refused.
fn heavy_bundle(world: &World) -> Bundle {
    let payers = 0..(RECIPIENTS + REFUSED) as u64;
    let transfers = payers.map(|payer| world.transfer(payer, 0, 100_000 + payer, 1));
    let batch = SignedBatch::new(1, transfers.collect()).unwrap().batch;

    let refused: Vec<_> = (RECIPIENTS..RECIPIENTS + REFUSED)
        .map(|run| Shortfall {
            run: run as u16,
            accepted: 0,
        })
        .collect();
    let vote = |id| {
        Vote::new(
            &world.network,
            id,
            &validator_key(id),
            &batch.header(),
            refused.clone(),
        )
    };
    let certificate = Certificate {
        header: batch.header(),
        votes: world.network.validators().map(vote).collect(),
    };

    let builder = InclusionBuilder::new(&batch);
    Bundle {
        inclusions: (0..RECIPIENTS)
            .map(|leaf| builder.inclusion(leaf))
            .collect(),
        certificate,
    }
}

fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    line.trim()
        .trim_end_matches(" kB")
        .parse::<usize>()
        .unwrap()
        >> 10
}

#[test]
fn a_page_is_not_copied_for_every_recipient_at_once() {
    let mut world = World::new(10, 20);
    let bundle = heavy_bundle(&world);
    world.validators[0].stuffing = vec![bundle.clone(); 2];
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(1_500);
    let before = peak_mib();

    // The liar's accomplices watch every recipient. An honest merchant watches the account that was really paid.
    let accounts = bundle
        .inclusions
        .iter()
        .map(|inclusion| inclusion.transfer.recipient);
    for (account, ticket) in accounts.chain([wallet(2).address()]).zip(0..) {
        let cursor = Some("oldest".parse().unwrap());
        world.input(
            1,
            Input::Subscribe {
                client: ticket,
                ticket,
                account,
                cursor,
            },
        );
    }

    let mut served = BTreeSet::new();
    for _ in 0..100 {
        world.run(10);
        for effect in world.effects.drain(..) {
            if let Effect::Payments { ticket, event } = effect {
                served.extend((!event.bundles.is_empty()).then_some(ticket));
            }
        }
    }
    assert!(
        served.contains(&(RECIPIENTS as u64)),
        "the merchant was served"
    );
    assert!(served.len() > 1, "the heavy page was taken");
    let grown = peak_mib() - before;
    assert!(grown < 64, "it took {grown} MiB");
}
