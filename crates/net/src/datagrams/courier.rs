//! The task that carries one connection's datagrams. On a clean link it never wakes, and opens no socket.

use super::{
    door::Call,
    port::Port,
    seal::{HEADER, Keys, TAG},
    shared::Shared,
};
use std::{
    future::pending,
    net::SocketAddr,
    sync::{Arc, Once},
    time::{Duration, Instant},
};
use tokio::sync::mpsc;

/// It sends at most so many datagrams in each `PACE`. They fit in one system call, and make about 500 Mbit/s.
const BURST: usize = 48;
const PACE: Duration = Duration::from_millis(1);

/// To open a socket takes as long as to receive this many datagrams.
const OPENING: usize = 100;

pub struct Courier {
    pub shared: Arc<Shared>,
    pub sealing: Keys,
    pub opening: Keys,
    /// The ends of the stream.
    pub local: SocketAddr,
    pub peer: SocketAddr,
    /// A server learns its caller's port from these. A dialler has none.
    pub calls: Option<mpsc::Receiver<Call>>,
    /// The highest serial that has been opened.
    pub newest: u64,
}

impl Courier {
    pub async fn run(mut self) {
        let shared = self.shared.clone();
        let mut port: Option<Port> = None;
        let (mut deadline, mut may_send_at) = (None, Instant::now());
        loop {
            let barred_until = shared.share.barred_until(Instant::now());
            let is_reading = barred_until.is_none();
            tokio::select! {
                () = shared.courier.notified() => {}
                () = or_never(deadline.map(|due: Instant| reach(due.max(may_send_at)))) => {}
                () = or_never(barred_until.map(reach)) => {}
                () = or_never(port.as_ref().map(Port::readable)), if is_reading => {}
                Some(call) = or_never(self.calls.as_mut().map(mpsc::Receiver::recv)), if is_reading => {
                    self.answer(call, &mut port);
                }
            }

            // Reports are read first, or a pause of this process would make every frame seem overdue.
            if let Some(port) = port.as_ref().filter(|_| is_reading) {
                port.receive(|datagram| _ = self.receive(datagram));
            }
            if Instant::now() >= may_send_at && self.send(&mut port) == BURST {
                may_send_at = Instant::now() + PACE;
            }
            deadline = shared.with(|coder, _| coder.deadline());
            tokio::task::consume_budget().await;
        }
    }

    fn answer(&mut self, (mut datagram, from): Call, port: &mut Option<Port>) {
        // A translator of addresses may move the caller to another port.
        if self.receive(&mut datagram) && port.as_ref().is_none_or(|port| port.peer != from) {
            self.shared.share.charge(Instant::now(), OPENING);
            *port = self.open(self.local, from);
        }
    }

    fn open(&self, local: SocketAddr, peer: SocketAddr) -> Option<Port> {
        static TABLES: Once = Once::new();
        TABLES.call_once(|| drop(tokio::task::spawn_blocking(crate::coding::prepare_tables)));
        Port::open(local, peer, self.shared.share.bytes()).ok()
    }

    /// Returns whether it is the newest that the other side sent. Anyone on the path can send an older one again.
    fn receive(&mut self, datagram: &mut [u8]) -> bool {
        let opened = self.opening.open(datagram);
        self.shared.with(|coder, now| {
            self.shared.share.charge(now, 1);
            let Some((serial, body)) = opened else {
                return false;
            };
            coder.on_datagram(now, serial, body);
            let is_newest = serial > self.newest;
            self.newest = self.newest.max(serial);
            is_newest
        })
    }

    /// Sends up to a burst of the datagrams that are due, and returns how many.
    fn send(&mut self, port: &mut Option<Port>) -> usize {
        let (mut bytes, mut datagrams) = (vec![0; HEADER], Vec::new());
        self.shared.with(|coder, now| {
            let mut start = 0;
            while datagrams.len() < BURST
                && let Some(serial) = coder.poll_datagram(now, &mut bytes)
            {
                let end = bytes.len() + TAG;
                bytes.resize(end + HEADER, 0);
                datagrams.push((serial, std::mem::replace(&mut start, end)..end));
            }
        });
        if port.is_none() && self.calls.is_none() && !datagrams.is_empty() {
            *port = self.open(SocketAddr::new(self.local.ip(), 0), self.peer);
        }
        let Some(port) = port else { return 0 };

        for (serial, place) in &datagrams {
            self.sealing.seal(*serial, &mut bytes[place.clone()]);
        }
        for alike in datagrams.chunk_by(|(_, first), (_, second)| first.len() == second.len()) {
            const IP_AND_UDP: usize = 28;
            let (start, size) = (alike[0].1.start, alike[0].1.len());
            port.send(&bytes[start..][..size * alike.len()], size);
            let sent = ((IP_AND_UDP + size) * alike.len()) as u64;
            (self.shared.share).count(|counts| counts.datagram_bytes += sent);
        }
        datagrams.len()
    }
}

/// A timer would round even a time that has passed up to its next millisecond.
async fn reach(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time.into()).await;
    }
}

async fn or_never<T>(step: Option<impl Future<Output = T>>) -> T {
    match step {
        Some(step) => step.await,
        None => pending().await,
    }
}

/// Bug Z580.
#[tokio::test]
async fn only_a_callers_newest_datagram_moves_its_link_to_another_port() {
    let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let first = crate::reserve_ports(2).unwrap();
    let (own, other) = (address(first), address(first + 1));
    let (mut courier, mut callers) = server(own);

    let mut port = None;
    let mut call = |serial, from| {
        let mut datagram = vec![0; HEADER + TAG];
        callers.seal(serial, &mut datagram);
        courier.answer((datagram, from), &mut port);
        port.as_ref().unwrap().peer
    };
    assert_eq!([call(1, own), call(2, own)], [own; 2]);
    assert_eq!([call(1, other), call(2, other)], [own; 2], "replays");
    assert_eq!([call(4, other), call(3, own)], [other; 2]);
}

/// What is left of Z580.
#[test]
#[should_panic(expected = "the peer's datagrams go unread")]
fn forged_datagrams_do_not_spend_a_peers_allowance() {
    let (mut courier, _) = server(SocketAddr::from(([127, 0, 0, 1], 0)));
    let share = courier.shared.share.clone();
    for _ in 0..1_000_000 {
        courier.receive(&mut [0; HEADER + TAG]);
        assert!(
            share.barred_until(Instant::now()).is_none(),
            "the peer's datagrams go unread"
        );
    }
}

/// A server's courier, and its caller's keys.
#[cfg(test)]
fn server(peer: SocketAddr) -> (Courier, Keys) {
    let secrets = super::Secrets::for_test();
    let ([callers, _], [sealing, opening]) = (secrets.keys(true), secrets.keys(false));
    let courier = Courier {
        shared: Arc::new(Shared::new(&crate::Shares::default().for_peer(), false)),
        sealing,
        opening,
        local: SocketAddr::new(peer.ip(), 0),
        peer,
        calls: None,
        newest: 0,
    };
    (courier, callers)
}
