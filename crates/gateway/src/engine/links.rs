//! The links to the validators. Each checks its own validator's answers, in order, so one that is slow to
//! check or that lies holds up no other.

use super::driver::Message;
use lantern_net::{Dialer, Link, LinkEvent, LinkLimits, Received};
use lantern_protocol::{Invalid, Network, SecretKey, ValidatorId, Verified, Verify, decode, wire::Answer};
use std::{
    sync::{Arc, mpsc::Sender},
    time::Duration,
};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// An answer up to this size holds a few signatures at most, and is checked without changing thread.
const SMALL: usize = 2 << 10;

/// No honest validator sends an invalid answer, so its link rests after each.
const PENALTY: Duration = Duration::from_millis(200);

pub fn dial(
    network: &Arc<Network>,
    endpoints: &[String],
    key: Option<&SecretKey>,
    inbox: &Sender<Message>,
) -> Vec<Link> {
    let members = network.validators().zip(&network.genesis().validators).zip(endpoints);
    members
        .map(|((validator, member), endpoint)| {
            // The link's limits bound what this channel holds.
            let (sink, events) = unbounded_channel();
            tokio::spawn(listen(network.clone(), validator, events, inbox.clone()));
            let dialer = Dialer::new(endpoint, member.key, key);
            Link::spawn(dialer, LinkLimits::default(), move |event| drop(sink.send(event)))
        })
        .collect()
}

async fn listen(
    network: Arc<Network>,
    validator: ValidatorId,
    mut events: UnboundedReceiver<LinkEvent>,
    inbox: Sender<Message>,
) {
    let mut was_up = None;
    while let Some(event) = events.recv().await {
        let message = match event {
            LinkEvent::Up => {
                tracing::debug!(validator, "link is up");
                was_up = Some(true);
                Message::Link(validator, true)
            }
            LinkEvent::Down(_) if was_up == Some(false) => continue,
            LinkEvent::Down(error) => {
                tracing::info!(validator, %error, "cannot reach a validator; trying again");
                was_up = Some(false);
                Message::Link(validator, false)
            }
            LinkEvent::Received(Received { bytes, share }) => match check(&network, bytes).await {
                Ok(answer) => Message::Answer(validator, answer, share),
                Err(error) => {
                    tracing::debug!(validator, %error, "dropped an invalid answer");
                    tokio::time::sleep(PENALTY).await;
                    continue;
                }
            },
        };
        if inbox.send(message).is_err() {
            return;
        }
    }
}

async fn check(network: &Arc<Network>, bytes: Vec<u8>) -> Result<Verified<Answer>, Invalid> {
    let (small, network) = (bytes.len() <= SMALL, network.clone());
    let check = move || decode::<Answer>(&bytes)?.verified(&network);
    if small { check() } else { tokio::task::spawn_blocking(check).await.unwrap_or(Err(Invalid::Encoding)) }
}
