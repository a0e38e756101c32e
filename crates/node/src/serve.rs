//! Open connections: those that others dialled, and the links to peers.
//!
//! A connection is read only while its caller has room in its budget, and has served its penalties and paid its debts. Whoever sends too
//! much, or leaves its answers unread, fills its own TCP window and nothing of ours.

use crate::{
    barred::READ_EVERY,
    budgets::Payer,
    callers::Connected,
    fair::{Class, Lane},
    hub::Hub,
    inbound::{Inbound, Origin, PATIENCE},
    jobs::start_lookups,
};
use futures_util::future::poll_immediate;
use lantern_net::{
    Connection, Dialer, Error, Grant, Identity, Link, LinkEvent, LinkLimits, Place, Reader,
    Received, Writer,
};
use lantern_protocol::ValidatorId;
use lantern_validator_rules::{Caller, Source};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// How long a caller may take to send one frame, or to read one answer.
const DEADLINE: Duration = Duration::from_secs(20);

/// How many bytes a stranger may send before the others on its thread have their turn.
const TURN_BYTES: usize = 32 << 10;

/// When a write to a stranger counts as stalled. It must be less than a budget's grace.
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// Serves one connection until it ends. Its waiting lookups and its unsent answers end with it.
pub(crate) async fn serve(
    hub: &Hub,
    connection: Connection,
    caller: Caller,
    identity: Identity,
    place: &Place,
) -> Result<Infallible, Error> {
    let (connected, lookups) = Connected::new(&hub.budgets, caller, identity);
    let _registered = hub.callers.register(connected.clone());
    let (stalls, is_stalled) = watch::channel(false);
    let inbound = Inbound::new(connected.lane, Origin::Caller(connected.clone()));
    let mut is_shut = hub.is_shut.subscribe();
    let mut committee = hub.committee.subscribe();
    // A key that gains or loses a seat must call again, to be served as what it now is.
    let seat = || hub.network.committee().validator(&connection.key);
    tokio::select! {
        ended = receive(hub, connection.reader, &connected, &inbound, place, is_stalled) => ended,
        never = watch_put_off(hub, &inbound), if connected.lane.class == Class::Gateway => Ok(never),
        ended = send(connection.writer, &connected, &stalls) => ended,
        () = start_lookups(&connected, lookups) => Err(Error::Closed),
        _ = is_shut.wait_for(|is_shut| *is_shut) => Err(Error::Closed),
        _ = committee.wait_for(|_| seat() != caller.source.validator()) => Err(Error::Closed),
    }
}

async fn watch_put_off(hub: &Hub, inbound: &Arc<Inbound>) -> Infallible {
    loop {
        sleep(PATIENCE / 4).await;
        inbound.give_up_waiting(hub, Instant::now());
    }
}

async fn receive(
    hub: &Hub,
    mut reader: Reader,
    connected: &Connected,
    inbound: &Arc<Inbound>,
    place: &Place,
    mut is_stalled: watch::Receiver<bool>,
) -> Result<Infallible, Error> {
    let Payer {
        identity, traffic, ..
    } = &connected.payer;
    let mut in_turn = 0;
    loop {
        let length = {
            let mut length = pin!(reader.length());
            match poll_immediate(&mut length).await {
                Some(length) => length?,
                None if hub.barred.has(connected.lane) => {
                    sleep(READ_EVERY).await;
                    length.await?
                }
                None => length.await?,
            }
        };
        let penalty = inbound.take_penalty();
        if !penalty.is_zero() {
            sleep(penalty).await;
        }

        if connected.lane.class == Class::Peer {
            hub.debts.afford(connected.lane.source, length).await;
        }

        let grant = match traffic.try_take(*identity, length) {
            Some(grant) => grant,
            None => between_stalls(traffic.take(*identity, length), &mut is_stalled).await,
        };
        let body = in_time(reader.body(length));
        // A known key's room is its own, so a slow one keeps nobody else waiting.
        let bytes = match connected.lane.class {
            Class::Stranger => grant.wait_for_client(body).await??,
            _ => body.await?,
        };

        place.touch();
        inbound.receive(hub, bytes, grant);

        in_turn += length;
        if in_turn >= TURN_BYTES {
            in_turn = 0;
            if connected.lane.class == Class::Stranger {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Waits for `room`, but does not press for it while the connection's own write is stalled, since that would evict it.
/// A busy gateway that is not listed would lose its link, and every answer on it, each time that it read a moment late.
async fn between_stalls(
    room: impl Future<Output = Grant>,
    is_stalled: &mut watch::Receiver<bool>,
) -> Grant {
    let mut room = pin!(room);
    loop {
        let may_press = !*is_stalled.borrow_and_update();
        tokio::select! {
            biased;
            _ = is_stalled.changed() => {}
            grant = &mut room, if may_press => return grant,
        }
    }
}

async fn send(
    mut writer: Writer,
    connected: &Connected,
    stalls: &watch::Sender<bool>,
) -> Result<Infallible, Error> {
    let Payer {
        identity,
        traffic,
        lookups,
    } = &connected.payer;
    if connected.lane.class == Class::Stranger {
        writer.await_acknowledgement();
    }
    loop {
        let answers = &connected.answers;
        let write = writer.wait_for(answers.next()).await.unwrap_or_default();
        let written = in_time(writer.write_passed_by(&write.frames, || answers.next_urgent()));
        if connected.lane.class != Class::Stranger {
            written.await?;
            continue;
        }

        // Whatever this write is, the answers behind it may hold room in either budget.
        let written = lookups.wait_for_client(*identity, write.bytes(), written);
        let mut written = pin!(traffic.wait_for_client(*identity, write.bytes(), written));
        if let Ok(outcome) = timeout(STALLED_AFTER, &mut written).await {
            outcome???;
            continue;
        }
        stalls.send_replace(true);
        written.await???;
        stalls.send_replace(false);
    }
}

async fn in_time<T>(step: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(DEADLINE, step).await.map_err(|_| Error::Silent)?
}

/// Keeps a link to `peer`, on which this validator asks.
pub(crate) fn dial(hub: Arc<Hub>, peer: ValidatorId, dialer: Dialer) -> Link {
    let lane = Lane {
        class: Class::Callee,
        source: peer.into(),
        connection: u64::MAX,
    };
    let mut inbounds = BTreeMap::new();
    let share = hub.budgets.share(Source::Validator(peer));
    let dialer = dialer.with_datagrams(share.expect("it is in the committee").clone());
    let (mut up, mut warned) = (false, false);
    Link::spawn(dialer, LinkLimits::default(), move |event| match event {
        LinkEvent::Received(Received {
            bytes,
            share,
            generation,
        }) => {
            let new = || Inbound::new(lane, Origin::Callee(peer, generation));
            (inbounds.entry(generation).or_insert_with(new)).receive(&hub, bytes, share)
        }
        LinkEvent::Up => {
            (up, warned) = (true, false);
            hub.metrics.links.inc();
            tracing::debug!(peer, "a link is up");
        }
        LinkEvent::Down(error) => {
            let was_up = std::mem::take(&mut up);
            hub.metrics.links.dec_by(was_up.into());
            let is_mistake = matches!(error, Error::Version | Error::WrongKey);
            if was_up || (is_mistake && !std::mem::replace(&mut warned, true)) {
                tracing::warn!(peer, %error, "a link is down");
            }
        }
    })
}
