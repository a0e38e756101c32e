//! Paying many over the stream, one longest run at a time.
//!
//! Receipts come in bundles, so a certificate is sent and checked once for thousands of transfers.

use super::{
    Client,
    gateway::{Gateway, MAX_ANSWER, Miss, SILENCE},
};
use crate::Error;
use futures_util::{SinkExt as _, StreamExt as _};
use lantern_protocol::{
    Bundle, Invalid, MAX_RUN, SignedTransfer, Slot, Verified, Verify as _,
    api::{Code, Outcome, Submit},
    decode, encode,
};
use reqwest::{StatusCode, Upgraded};
use std::{collections::BTreeMap, sync::Mutex};
use tokio::time::timeout;
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        Message,
        handshake::client::generate_key,
        protocol::{Role, WebSocketConfig},
    },
};

/// The transfers that still lack a receipt, and the receipts of the rest. Racing attempts share it.
struct Run {
    open: BTreeMap<Slot, SignedTransfer>,
    bundles: Vec<Verified<Bundle>>,
}

impl Client {
    /// Gets receipts for many signed transfers, each sender's in order. Every receipt is handed to
    /// `confirmed`, also when a later transfer ends in an error, and none is for anything else.
    pub async fn pay_all(
        &self,
        transfers: &[SignedTransfer],
        mut confirmed: impl FnMut(Verified<Bundle>),
    ) -> Result<(), Error> {
        for transfers in transfers.chunks(MAX_RUN) {
            SignedTransfer::verify_all(&self.network, transfers)?;
            let open: BTreeMap<_, _> =
                transfers.iter().map(|signed| (signed.transfer.slot(), *signed)).collect();
            if open.len() < transfers.len() {
                return Err(Invalid::Order.into());
            }
            let run = Mutex::new(Run { open, bundles: Vec::new() });
            let outcome = self.pay_run(&run).await;
            run.into_inner().expect("no holder panics").bundles.into_iter().for_each(&mut confirmed);
            outcome?;
        }
        Ok(())
    }

    async fn pay_run(&self, run: &Mutex<Run>) -> Result<(), Error> {
        // A second copy of a whole run is real load, so it waits longer than a single transfer would.
        let race = || self.race(4 * self.hedge, |gateway| async move { self.stream(&gateway, run).await });
        loop {
            let hint = match race().await {
                Ok(()) => return Ok(()),
                Err(hint) if hint.code == Some(Code::Conflict) => hint,
                Err(hint) => return Err(Error::Pending(hint)),
            };
            // The stream carries no proofs. Sent alone, the first open transfer gets a receipt or a proof.
            let first = lock(run).open.values().next().copied().ok_or(Error::Pending(hint))?;
            let receipt = self.pay(&first).await?.into_inner();
            let bundle = Bundle { inclusions: vec![receipt.inclusion], certificate: receipt.certificate };
            lock(run).accept(bundle.verified(&self.network)?);
        }
    }

    /// Sends what is open, and takes outcomes until the gateway has let go of it all.
    async fn stream(&self, gateway: &Gateway, run: &Mutex<Run>) -> Result<(), Miss> {
        let mut awaited = lock(run).open.clone();
        let mut socket = gateway.stream().await?;
        let submit: Submit = awaited.values().copied().collect();
        socket.send(Message::binary(encode(&submit))).await.map_err(|error| gateway.broke(&error))?;
        let mut refusal: Option<(Option<Slot>, Miss)> = None;
        while !awaited.is_empty() && !lock(run).open.is_empty() {
            let message = timeout(SILENCE, socket.next()).await.ok().flatten();
            let message = message.ok_or_else(|| gateway.miss("it went silent"))?;
            let Message::Binary(bytes) = message.map_err(|error| gateway.broke(&error))? else { continue };
            match decode(&bytes).map_err(|invalid| gateway.lied(invalid))? {
                Outcome::Confirmed(mut bundle) => {
                    bundle.inclusions.retain(|inclusion| {
                        let sent = awaited.remove(&inclusion.transfer.slot());
                        sent.is_some_and(|sent| sent.transfer == inclusion.transfer)
                    });
                    lock(run)
                        .accept(bundle.verified(&self.network).map_err(|invalid| gateway.lied(invalid))?);
                }
                Outcome::Unconfirmed { slots, code, retry_after_ms } => {
                    // The earliest refusal is the cause, and the others follow from it.
                    let first = slots.into_iter().filter(|slot| awaited.remove(slot).is_some()).min();
                    if first.is_some() && refusal.as_ref().is_none_or(|(earliest, _)| first < *earliest) {
                        refusal = Some((first, gateway.refused(code, &format!("{code:?}"), retry_after_ms)));
                    }
                }
            }
        }
        match refusal {
            _ if lock(run).open.is_empty() => Ok(()),
            Some((_, miss)) => Err(miss),
            None => Err(gateway.refused(Code::Conflict, "another transfer took the slot", None)),
        }
    }
}

impl Run {
    fn accept(&mut self, bundle: Verified<Bundle>) {
        let before = self.open.len();
        bundle.inclusions.iter().for_each(|inclusion| _ = self.open.remove(&inclusion.transfer.slot()));
        if self.open.len() < before {
            self.bundles.push(bundle);
        }
    }
}

fn lock(run: &Mutex<Run>) -> std::sync::MutexGuard<'_, Run> {
    run.lock().expect("no holder panics")
}

impl Gateway {
    /// Opens the WebSocket through the HTTP client, so that both share their TLS and proxy settings.
    async fn stream(&self) -> Result<WebSocketStream<Upgraded>, Miss> {
        let request = self
            .request(&self.sending("/v1/stream"))
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-version", "13")
            .header("sec-websocket-key", generate_key());
        let response = self.send(request, StatusCode::SWITCHING_PROTOCOLS).await?;
        let socket = response.upgrade().await.map_err(|error| self.broke(&error))?;
        let config = WebSocketConfig::default().max_message_size(Some(MAX_ANSWER));
        Ok(WebSocketStream::from_raw_socket(socket, Role::Client, Some(config)).await)
    }
}
