//! Times links alone, on the lab's emulator. The first host sends a batch to all the others every 25 ms, and waits for all.
//!
//!     lantern-lab wan europe asia --loss 1 -- fan_out BATCH_BYTES SECONDS [tcp] [rival]
//!
//! With `tcp` it uses no datagrams. With `rival`, a TCP flow to the second host sends all that it can, after three seconds.

use lantern_net::{
    Acceptor, Dialer, Door, Error, Frame, Link, LinkEvent, LinkLimits, SendQueue, Shares, widen,
};
use lantern_protocol::{SecretKey, decode};
use std::{env, time::Duration};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

const PORT: u16 = 7400;
const INTERVAL: Duration = Duration::from_millis(25);
const SETTLING: Duration = Duration::from_secs(3);
const PADDING: usize = 256 << 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let key = SecretKey::from_seed(&[1; 32]);
    if env::var("WAN_HOST")? != "0" {
        return Ok(acknowledge(&key).await?);
    }
    let number = |index| env::args().nth(index).unwrap_or_default().parse::<u32>();
    let (size, seconds) = (number(1)?, number(2)?);
    let has = |word| env::args().any(|argument| argument == word);
    let dialer = |host: &str| Dialer::new(format!("{host}:{PORT}"), key.address(), Some(&key));
    let dialers = Vec::from_iter(env::var("WAN_ADDRESSES")?.split(' ').skip(1).map(dialer));

    let ((sink, mut acknowledged), shares) = (mpsc::unbounded_channel(), Shares::default());
    let links = Vec::from_iter(dialers.iter().cloned().map(|mut dialer| {
        if !has("tcp") {
            dialer = dialer.with_datagrams(shares.for_validator());
        }
        let sink = sink.clone();
        Link::spawn(dialer, LinkLimits::default(), move |event| {
            if let LinkEvent::Received(received) = event {
                sink.send((received.bytes, Instant::now())).ok();
            }
        })
    }));
    let broadcast = |frame: Frame| links.iter().for_each(|link| link.send(frame.clone()));
    sleep(SETTLING).await;
    (0..8).for_each(|_| broadcast(Frame::new(&vec![0_u8; PADDING])));
    sleep(2 * SETTLING).await;

    let (count, rival_bytes) = watch::channel(0);
    if has("rival") {
        tokio::spawn(compete(dialers[0].clone(), count));
    }
    let (began, batches) = (Instant::now(), 40 * seconds);
    for number in 0..batches {
        sleep_until(began + INTERVAL * number).await;
        broadcast(Frame::new(&(true, number, vec![0_u8; size as usize])).urgent_if(true));
    }

    let (ended, rival_bytes) = (Instant::now(), *rival_bytes.borrow());
    let (mut counts, mut in_time) = (vec![0; batches as usize], 0);
    let mut waits = vec![f32::INFINITY; batches as usize];
    while let Ok(Some((bytes, at))) = timeout_at(ended + SETTLING, acknowledged.recv()).await {
        let number: u32 = decode(&bytes)?;
        counts[number as usize] += 1;
        if counts[number as usize] == links.len() {
            waits[number as usize] = (at - began - INTERVAL * number).as_secs_f32() * 1e3;
            in_time += usize::from(at <= ended);
        }
    }
    waits.sort_by(f32::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    let [own, rival] = [in_time * size as usize, rival_bytes]
        .map(|bytes| bytes as f64 / 125e3 / f64::from(seconds));
    let fallbacks: u64 = links.iter().map(|link| link.counts().fallbacks).sum();
    println!(
        "p50 {p50:.0} ms, p99 {p99:.0} ms, {own:.1} Mbit/s, the rival {rival:.1}, {fallbacks} fallbacks"
    );
    Ok(())
}

/// It counts what the other side has acknowledged.
async fn compete(dialer: Dialer, count: watch::Sender<usize>) -> Result<(), Error> {
    let mut connection = dialer.connect().await?;
    sleep(SETTLING).await;
    tokio::spawn(async move {
        let frames = [Frame::new(&(true, vec![0_u8; PADDING]))];
        while connection.writer.write(&frames).await.is_ok() {}
    });
    loop {
        connection.reader.next().await?;
        count.send_modify(|bytes| *bytes += PADDING);
    }
}

async fn acknowledge(key: &SecretKey) -> Result<(), Error> {
    let listener = TcpListener::bind(("0.0.0.0", PORT)).await?;
    let door = Door::open(listener.local_addr()?)?;
    loop {
        let socket = listener.accept().await?.0;
        widen(&socket)?;
        let Ok(mut connection) = Acceptor::new(key).accept(socket).await else {
            continue;
        };
        connection.accept_datagrams(&door, &Shares::default().for_gateway());
        let outbox = SendQueue::new(1 << 20);
        let queue = outbox.clone();
        tokio::spawn(async move { connection.writer.drain(&queue).await });
        tokio::spawn(async move {
            while let Ok(bytes) = connection.reader.next().await {
                if let Some([1, number @ ..]) = bytes.first_chunk::<5>() {
                    outbox.send(Frame::new(number).urgent_if(true));
                }
            }
        });
    }
}
