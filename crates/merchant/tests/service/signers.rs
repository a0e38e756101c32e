//! A key in an HSM that fails.

use crate::shop::{Shop, eventually};
use lantern_client::{KeyFile, OutsideSigner, SignerError};
use lantern_protocol::{Address, SecretKey};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

#[derive(Clone)]
struct Hsm {
    key: Arc<SecretKey>,
    is_down: Arc<AtomicBool>,
}

impl OutsideSigner for Hsm {
    fn address(&self) -> Address {
        self.key.address()
    }

    fn sign(&mut self, bytes: &[u8]) -> Result<[u8; 64], SignerError> {
        if self.is_down.load(Relaxed) {
            return Err("unplugged".into());
        }
        let (domain, message) = bytes[1..].split_at(bytes[0].into());
        Ok(self.key.sign(str::from_utf8(domain)?, message).0)
    }
}

impl Shop {
    /// Starts `instance` with an HSM of its own. Gives that, and the instance's address.
    async fn start_with_hsm(&mut self, instance: &str) -> (Hsm, String) {
        let key = KeyFile::load(&self.wallet).unwrap().key("").unwrap();
        let hsm = Hsm {
            key: key.into(),
            is_down: Arc::default(),
        };
        let own = hsm.clone();
        self.with_signer = Box::new(move |wallet| wallet.with_signer(own.clone()).unwrap());
        self.start_as(instance).await;
        (hsm, self.config.public_url.clone())
    }

    async fn leads_at_last(&self) {
        let metrics = async || self.text("/v1/metrics").await;
        eventually(async || metrics().await.find("lantern_merchant_leader 1")).await;
    }
}

/// Z7021.
#[tokio::test]
async fn an_instance_whose_signer_fails_gives_way_until_it_is_mended() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    let (first, url) = shop.start_with_hsm("a").await;
    let (second, _) = shop.start_with_hsm("b").await;
    shop.config.public_url = url;
    shop.leads_at_last().await;

    first.is_down.store(true, Relaxed);
    shop.paid("by the second", 100).await;
    first.is_down.store(false, Relaxed);
    shop.leads_at_last().await;
    second.is_down.store(true, Relaxed);
    shop.paid("by the first", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
}
