//! Merchants: they read accounts, look for receipts, and follow payments, through any gateway.

use super::{Gateways, Scene, gateways::HONEST};
use lantern_checker::Event;
use lantern_gateway_rules::{Call, Failure, Input, Response, Ticket};
use lantern_protocol::{
    Address, Millis, Nonce, Query, Signed, Slot, Transfer, UndecidedPage,
    api::{PaymentEvent, UndecidedQuery},
    encode,
};
use std::collections::{BTreeMap, BTreeSet};

/// Lower tickets are the wallets'.
const FIRST_TICKET: Ticket = 1_000;
const READ_AGAIN: Millis = 2_000;

#[derive(Default)]
pub struct Readers {
    tickets: Ticket,
    reading: BTreeMap<Ticket, (usize, Query)>,
    /// For each list of undecided transfers: the payments to its account whose certificates were
    /// being withheld when it was asked for.
    listing: BTreeMap<Ticket, Vec<Transfer>>,
    /// A wallet that must be read before the run is over, and when to try again.
    wanted: Option<(usize, Millis)>,
    /// A merchant that follows its payments from the oldest, and has been told of no gap.
    merchant: Option<(Ticket, Address)>,
    listed: BTreeSet<Slot>,
}

impl Readers {
    /// Asks what must be answered, now that it is calm.
    pub fn insist(&mut self, scene: &mut Scene, gateways: &mut Gateways) {
        let wallet = scene.dice.below(scene.plan.wallets);
        self.wanted = Some((wallet, 0));
        if std::mem::take(&mut scene.plan.awaits_feed) {
            let ticket = self.ticket();
            let account = scene.cluster.founding.address(wallet);
            let cursor = Some("oldest".parse().expect("that is a cursor"));
            scene
                .cluster
                .narrate(format_args!("wallet {wallet} follows its payments"));
            gateways.handle(
                scene,
                HONEST,
                Input::Subscribe {
                    client: ticket,
                    ticket,
                    account,
                    cursor,
                },
            );
            self.merchant = Some((ticket, account));
        }
    }

    pub fn owes_read(&self) -> bool {
        self.wanted.is_some()
    }

    pub fn lacks_payments(&self, scene: &Scene) -> bool {
        let Some((_, merchant)) = &self.merchant else {
            return false;
        };
        scene
            .owed
            .iter()
            .any(|(slot, recipient)| recipient == merchant && !self.listed.contains(slot))
    }

    pub fn beat(&mut self, scene: &mut Scene, gateways: &mut Gateways) {
        let wallet = scene.dice.below(scene.plan.balances.len());
        let gateway = gateways.any(&mut scene.dice);
        if scene.is_stormy() && scene.happens(4_000) {
            scene.to_read.push(wallet);
        }
        for wallet in std::mem::take(&mut scene.to_read) {
            self.read(scene, gateways, gateway, wallet);
        }
        if let Some((wallet, at)) = self.wanted.filter(|(_, at)| *at <= scene.now()) {
            self.wanted = Some((wallet, at.max(scene.now()) + READ_AGAIN));
            self.read(scene, gateways, HONEST, wallet);
        }

        if scene.is_stormy() && scene.happens(6_000) {
            let account = scene.cluster.founding.address(wallet);
            let ticket = self.ticket();
            match scene.dice.below(8) {
                0 => gateways.handle(
                    scene,
                    gateway,
                    Input::Subscribe {
                        client: ticket,
                        ticket,
                        account,
                        cursor: None,
                    },
                ),
                1..4 => gateways.call(scene, gateway, ticket, Call::AccountInfo(account)),
                _ => gateways.call(
                    scene,
                    gateway,
                    ticket,
                    Call::Receipt(Slot {
                        sender: account,
                        sequence: 0,
                    }),
                ),
            }
        }
    }

    pub fn hear(
        &mut self,
        scene: &mut Scene,
        gateways: &mut Gateways,
        ticket: Ticket,
        result: Result<Response, Failure>,
    ) {
        if let Ok(Response::Receipt(receipt)) = &result
            && scene
                .cluster
                .frame(scene.cluster.client(), &**receipt)
                .is_some()
        {
            scene.record(&Event::Receipt(encode(receipt)));
        }
        if let Some(pocketed) = self.listing.remove(&ticket)
            && let Ok(Response::Undecided(pages)) = &result
        {
            judge_list(scene, pages, &pocketed);
        }

        let Some((wallet, query)) = self.reading.remove(&ticket) else {
            return;
        };

        let proved = match result {
            // The reader knows no later committee than its gateway shows it. Its read must be fresh all the same.
            Ok(Response::Read(proof)) => proof
                .verify(&scene.cluster.founding.knowing(proof.committee), &query)
                .ok()
                .map(|balance| (proof, balance)),
            Ok(Response::Compact(proof)) => {
                let network = scene
                    .cluster
                    .founding
                    .knowing(proof.committee().unwrap_or(0));
                let (balance, proof) = proof.read(&network, &query).ok().unzip();
                proof.zip(balance)
            }
            _ => None,
        };
        scene.cluster.narrate(format_args!(
            "read of wallet {wallet}: {:?}",
            proved.as_ref().map(|result| result.1)
        ));
        scene.record(&Event::ReadEnded {
            query: bytes(&query),
            proof: proved.as_ref().map(|result| encode(&result.0)),
        });

        let Some((proof, balance)) = proved else {
            return;
        };

        // The checker works out its own median, so the one that the client believes is checked here.
        let honest = proof
            .witnesses
            .iter()
            .filter(|witness| scene.plan.honest.contains(&witness.signer));
        let sides: Vec<_> = honest
            .map(|earlier| earlier.counters.debited.cmp(&balance.counters.debited))
            .collect();
        if sides.iter().all(|side| side.is_lt()) || sides.iter().all(|side| side.is_gt()) {
            scene.violate(format!(
                "P8 Fresh: a read of wallet {wallet} lies beyond every honest witness"
            ));
        }

        scene.cluster.reach("read");
        self.wanted.take_if(|(wanted, _)| *wanted == wallet);
        if balance.counters.undecided {
            let ticket = self.ticket();
            let pocketed = scene
                .pocketed
                .iter()
                .filter(|transfer| transfer.recipient == query.account);
            self.listing.insert(ticket, pocketed.copied().collect());
            gateways.call(
                scene,
                HONEST,
                ticket,
                Call::Undecided(UndecidedQuery {
                    query,
                    after: None,
                    blocked: true,
                }),
            );
        }
    }

    pub fn hear_payments(&mut self, scene: &mut Scene, ticket: Ticket, event: PaymentEvent) {
        if self
            .merchant
            .is_some_and(|(subscription, _)| subscription == ticket)
        {
            let inclusions = event.bundles.iter().flat_map(|bundle| &bundle.inclusions);
            self.listed
                .extend(inclusions.map(|inclusion| inclusion.transfer.slot()));
            self.merchant.take_if(|_| event.gap);
        }

        for bundle in &event.bundles {
            if scene
                .cluster
                .frame(scene.cluster.client(), bundle)
                .is_some()
            {
                scene.cluster.reach("payment_feed");
                scene.record(&Event::Bundle(encode(bundle)));
            }
        }
    }

    fn read(&mut self, scene: &mut Scene, gateways: &mut Gateways, gateway: usize, wallet: usize) {
        let query = Query {
            nonce: Nonce(scene.dice.bytes()),
            account: scene.cluster.founding.address(wallet),
        };
        scene
            .cluster
            .narrate(format_args!("read of wallet {wallet} begins"));
        scene.record(&Event::ReadBegan {
            query: bytes(&query),
            opening: scene.plan.balances[wallet],
        });
        let ticket = self.ticket();
        self.reading.insert(ticket, (wallet, query));
        let call = match query.nonce.0[0] % 4 {
            0 => Call::Read(query),
            _ => Call::CompactRead(query),
        };
        gateways.call(scene, gateway, ticket, call);
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        FIRST_TICKET + self.tickets
    }
}

/// An honest validator must list each `pocketed` transfer, unless its certificate has come to light since.
fn judge_list(scene: &mut Scene, pages: &[Signed<UndecidedPage>], pocketed: &[Transfer]) {
    let honest = pages
        .iter()
        .filter(|page| scene.plan.honest.contains(&page.signer));
    // Only a hoarder signs the three transfers for one slot that can make a validator forget one. Nor is a transfer
    // that an opening blocks listed by a gateway that cannot ask for those.
    let may_lack = |page: &UndecidedPage| {
        scene.plan.hoarders > 0 || (scene.has_lanes && page.blocked.is_none())
    };
    let honest = honest.map(|page| &page.statement);
    let unlisted = (honest.clone().filter(|page| may_lack(page)))
        .map(|page| page.unlisted)
        .max();
    let listed = Vec::from_iter(honest.flat_map(UndecidedPage::listed).map(|it| it.transfer));

    for transfer in pocketed {
        if listed.contains(transfer) {
            scene.cluster.reach("listed_undecided");
        } else if unlisted >= Some(transfer.amount) {
            scene.cluster.reach("admitted_a_forgotten_transfer");
        } else if scene.cluster.archived(transfer.slot()).is_none() {
            scene.violate(format!(
                "P8 Fresh: {transfer:?} is in a pocket, and was not listed as undecided"
            ));
        }
    }
}

fn bytes(query: &Query) -> [u8; 48] {
    encode(query)
        .try_into()
        .expect("a query is a nonce and an address")
}
