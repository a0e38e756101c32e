//! Honest wallets. Each signs only what its receipts cover, resends the same bytes until it has a receipt,
//! and believes nothing that it has not verified.

use super::{Gateways, Scene, gateways::HONEST};
use lantern_checker::{Act, Event};
use lantern_gateway_rules::{Call, Ticket};
use lantern_protocol::{
    Address, Bundle, Millis, Receipt, SignedTransfer, Slot, Verify, api::Code, encode,
};
use std::collections::BTreeMap;

const RESEND: Millis = 1_500;
/// A wallet pays no more while it waits for this many receipts.
const MAX_PENDING: usize = 6;

#[derive(Default)]
struct Wallet {
    address: Address,
    next: u64,
    /// What it was paid, less what it has signed away.
    funds: u64,
    pending: BTreeMap<u64, SignedTransfer>,
    resend_at: Millis,
    tries: usize,
    /// The receipts that it has not handed to the validators: its own, and those that paid it.
    receipts: Vec<Receipt>,
}

pub struct Wallets(Vec<Wallet>);

impl Wallets {
    pub fn new(scene: &Scene) -> Self {
        let wallet = |(index, &funds)| Wallet {
            address: scene.cluster.founding.address(index),
            funds,
            ..Wallet::default()
        };
        Self(
            scene.plan.balances[..scene.plan.wallets]
                .iter()
                .enumerate()
                .map(wallet)
                .collect(),
        )
    }

    pub fn are_idle(&self) -> bool {
        self.0.iter().all(|wallet| wallet.pending.is_empty())
    }

    pub fn beat(&mut self, scene: &mut Scene, gateways: &mut Gateways) {
        for receipt in std::mem::take(&mut scene.shown) {
            self.credit(receipt);
        }
        for transfers in std::mem::take(&mut scene.to_submit) {
            let gateway = gateways.any(&mut scene.dice);
            gateways.submit(scene, gateway, self.0.len(), &transfers);
        }
        if scene.is_stormy() && scene.happens(scene.plan.payment_gap) {
            self.pay_some(scene, gateways);
        }

        for (index, wallet) in self.0.iter_mut().enumerate() {
            if scene.now() >= wallet.resend_at && !wallet.pending.is_empty() {
                wallet.tries += 1;
                let gateway = if wallet.tries % 2 == 1 {
                    HONEST
                } else {
                    gateways.any(&mut scene.dice)
                };
                wallet.submit(scene, gateways, gateway, index);
            }
        }
    }

    /// A wallet or two each sign a run. Often one spends all that it has, so it needs every credit.
    pub fn pay_some(&mut self, scene: &mut Scene, gateways: &mut Gateways) {
        let reserve = scene.plan.parameters.reserve;
        let wallets = self.0.len();
        let least = reserve.max(1);
        let can_pay =
            |wallet: &Wallet| wallet.funds >= reserve + least && wallet.pending.len() < MAX_PENDING;
        let mut payers = scene
            .dice
            .shuffled((0..wallets).filter(|&index| can_pay(&self.0[index])));
        payers.truncate(scene.dice.pick(&[1, 1, 2]));

        let gateway = gateways.any(&mut scene.dice);
        for index in payers {
            let wallet = &mut self.0[index];
            for _ in 0..scene.dice.pick(&[1, 1, 1, 2, 3]) {
                if can_pay(wallet) {
                    let most = (wallet.funds - reserve).min(if index == 0 { 20 } else { 200 });
                    let amount = if scene.dice.percent(50) {
                        most
                    } else {
                        scene.dice.within(least..=most)
                    };
                    let recipient = scene.dice.below(wallets);
                    wallet.pending.insert(
                        wallet.next,
                        scene.sign(index, wallet.next, recipient, amount, Act::Pay),
                    );
                    wallet.next += 1;
                    wallet.funds -= amount;
                }
            }
            wallet.submit(scene, gateways, gateway, index);
        }
    }

    pub fn confirm(&mut self, scene: &mut Scene, bundle: &Bundle) {
        let Some(bundle) = scene.cluster.frame(scene.cluster.client(), bundle) else {
            return;
        };

        scene.record(&Event::Bundle(encode(&*bundle)));
        for receipt in bundle.receipts() {
            let Slot { sender, sequence } = receipt.transfer().slot();
            let Some(index) = self.0.iter().position(|wallet| wallet.address == sender) else {
                continue;
            };
            if self.0[index].pending.remove(&sequence).is_some() {
                scene
                    .cluster
                    .narrate(format_args!("wallet {index} #{sequence} is confirmed"));
                self.0[index].receipts.push(receipt.clone());
                self.credit(receipt);
            }
        }
    }

    pub fn unconfirm(
        &mut self,
        scene: &mut Scene,
        gateways: &mut Gateways,
        index: Ticket,
        slots: &[Slot],
        code: Code,
    ) {
        scene.cluster.narrate(format_args!(
            "wallet {index} #{}: {code:?}",
            slots[0].sequence
        ));
        match code {
            // The money has moved, and the validators have pruned the proof. An archive still has it.
            Code::ReceiptExpired => {
                scene.cluster.reach("receipt_expired");
                for bundle in slots
                    .iter()
                    .filter_map(|slot| scene.cluster.archived(*slot))
                    .collect::<Vec<_>>()
                {
                    self.confirm(scene, &bundle);
                }
            }
            // It may hold the only certificate for what the validators lack.
            Code::InsufficientFunds | Code::MissingPredecessor if !scene.is_stormy() => {
                let Some(wallet) = self.0.get_mut(index as usize) else {
                    return;
                };
                for receipt in std::mem::take(&mut wallet.receipts) {
                    let receipt = receipt
                        .verified(&scene.cluster.founding.network)
                        .expect("it was verified");
                    gateways.call(scene, HONEST, index, Call::Deliver(receipt));
                }
            }
            _ => {}
        }
    }

    fn credit(&mut self, receipt: Receipt) {
        if let Some(wallet) = self
            .0
            .iter_mut()
            .find(|wallet| wallet.address == receipt.transfer().recipient)
        {
            wallet.funds += receipt.transfer().amount;
            wallet.receipts.push(receipt);
        }
    }
}

impl Wallet {
    fn submit(&mut self, scene: &mut Scene, gateways: &mut Gateways, gateway: usize, index: usize) {
        self.resend_at = scene.now() + RESEND;
        gateways.submit(
            scene,
            gateway,
            index,
            &self.pending.values().copied().collect(),
        );
    }
}
