//! Getting short receipts, and the keys that verify them.

use super::{
    Client,
    gateway::{Gateway, Miss},
};
use crate::Error;
use lantern_protocol::Receipt;
use lantern_short::{Code as _, KeyHints, KeyList, Refusal, ShortKeys, ShortReceipt, Shortened};
use std::sync::Mutex;

impl Client {
    /// Adds to `keys` those that its gateways have. Fails unless some gateway answers, and they are then a quorum's.
    /// Save them, and short receipts verify with no connection.
    pub async fn learn_short_keys(&self, keys: &mut ShortKeys) -> Result<(), Error> {
        let (client, keys) = (&self.since(self.began()), &Mutex::new(keys));
        let attempt = |gateway: Gateway| async move {
            self.learn_short_keys_at(&gateway, keys).await?;
            let keys = keys.lock().expect("no holder panics");
            match keys.seats_in_office(&self.network) >= self.network.quorum() {
                true => Ok(()),
                false => Err(gateway.miss("it has the short keys of fewer than a quorum")),
            }
        };
        (client.race(self.hedge, attempt).await).map_err(Error::Unanswered)?;
        // That gateway may have hidden some, and a liar may have given each gateway another.
        client.ask_any(attempt).await;
        Ok(())
    }

    async fn learn_short_keys_at(
        &self,
        gateway: &Gateway,
        keys: &Mutex<&mut ShortKeys>,
    ) -> Result<(), Miss> {
        let list: KeyList = gateway.get("/v1/short-keys").await?;
        let learn = || (keys.lock().expect("no holder panics")).learn_all(&self.network, &list);
        // A key names no committee, so one that seems forged may be a newcomer's.
        if learn().is_err() {
            _ = gateway.follow_rosters().await;
        }
        learn().map_err(|invalid| gateway.lied(invalid))
    }

    /// The verified short form of `receipt`. With the [hints](ShortKeys::hints) of a till, it is one that the till's keys verify.
    pub async fn shorten(
        &self,
        receipt: &Receipt,
        wanted: Option<&KeyHints>,
    ) -> Result<ShortReceipt, Error> {
        self.verify(receipt.clone()).await?;
        let query = wanted.map(|hints| format!("?keys={}", hints.to_code()));
        let path = &format!("/v1/receipts/short{}", query.unwrap_or_default());
        let attempt = |gateway: Gateway| async move {
            let Shortened { code } = gateway.post(path, receipt).await?;
            let short = ShortReceipt::from_code(&code).map_err(|it| gateway.lied(it))?;
            if short.settled.transfer != *receipt.transfer() {
                return Err(gateway.lied("the short receipt is for another transfer"));
            }
            self.check_short(&gateway, &short, wanted).await?;
            Ok(short)
        };
        (self.race(self.hedge, attempt).await).map_err(Error::Unanswered)
    }

    /// Verifies `short` with the keys that served last time, or else with those of the `gateway` that made it.
    async fn check_short(
        &self,
        gateway: &Gateway,
        short: &ShortReceipt,
        wanted: Option<&KeyHints>,
    ) -> Result<(), Miss> {
        let verify = |keys: &ShortKeys| match wanted {
            Some(hints) => {
                (keys.named(hints, short.settled.transfer.reference)).verify(&self.network, short)
            }
            None => keys.verify(&self.network, short),
        };
        let mut verdict = verify(&self.short_keys.borrow());
        if let Err(Refusal::UnknownKey(_)) = verdict {
            let mut keys = ShortKeys::default();
            self.learn_short_keys_at(gateway, &Mutex::new(&mut keys))
                .await?;
            verdict = verify(&keys);
            self.short_keys.send_replace(keys);
        }
        verdict.map(drop).map_err(|it| gateway.lied(it))
    }
}
