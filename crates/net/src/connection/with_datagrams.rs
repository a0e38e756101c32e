//! Connections with datagrams, on real sockets. Loopback loses nothing, so each side is told that it does.

use super::*;
use crate::{Frame, SendQueue, Shares, coding::StreamSample};
use std::net::SocketAddr;
use tokio::net::{TcpListener, UdpSocket};

struct Side {
    reader: Reader,
    outbox: SendQueue,
    share: Share,
    writing: tokio::task::AbortHandle,
}

/// A dialler and its server, once both code. Neither has read anything.
async fn coding_pair() -> (Side, Side, SocketAddr) {
    let key = SecretKey::from_seed(&[1; 32]);
    let address = SocketAddr::from(([127, 0, 0, 1], crate::reserve_ports(1).unwrap()));
    let listener = TcpListener::bind(address).await.unwrap();
    let shares = [
        Shares::default().for_gateway(),
        Shares::default().for_gateway(),
    ];

    let dialer = Dialer::new(address.to_string(), key.address(), Some(&key));
    let dialer = dialer.with_datagrams(shares[0].clone());
    let acceptor = Acceptor::new(&key);
    let accept = async { acceptor.accept(listener.accept().await?.0).await };
    let (dialled, mut accepted) = tokio::try_join!(dialer.connect(), accept).unwrap();
    accepted.accept_datagrams(&Door::open(address).unwrap(), &shares[1]);

    let start = |Connection { reader, writer, .. }, share: &Share| {
        // With this round trip, no pause of a busy machine looks like congestion.
        let sample = StreamSample {
            after_gaps: 1,
            segment: 1_448,
            least_round_trip: Duration::from_secs(600),
            ..StreamSample::default()
        };
        *writer.samples.lock() = Some(sample);
        let (outbox, share) = (SendQueue::new(usize::MAX), share.clone());
        let queue = outbox.clone();
        queue.send(Frame::HEARTBEAT);
        let writing = tokio::spawn(async move { writer.drain(&queue).await }).abort_handle();
        Side {
            writing,
            reader,
            outbox,
            share,
        }
    };
    let sides = (
        start(dialled, &shares[0]),
        start(accepted, &shares[1]),
        address,
    );
    until(|| shares.iter().all(|share| share.counts().coding == 1)).await;
    sides
}

async fn until(is_so: impl Fn() -> bool) {
    for _ in 0..60_000 {
        if is_so() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    panic!("it never came about");
}

fn urgent(message: &impl borsh::BorshSerialize) -> Frame {
    Frame::new(message).urgent_if(true)
}

#[tokio::test]
async fn urgent_frames_of_every_form_go_in_datagrams_and_keep_their_order_when_tcp_takes_over() {
    let (mut dialler, mut server, _) = coding_pair().await;
    let noise: Vec<u8> = rand::random_iter().take(30_000).collect();
    let (packable, too_long) = (noise.repeat(2), noise.repeat(20));

    let pair = Frame::new(&1_u8).and(&Frame::new(&2_u8));
    server.outbox.send(pair.urgent_if(true));
    assert_eq!(dialler.reader.next().await.unwrap(), [1]);
    assert_eq!(dialler.reader.next().await.unwrap(), [2]);

    (dialler.outbox).send(Frame::packed(&packable).urgent_if(true));
    assert_eq!(server.reader.next().await.unwrap()[4..], packable);
    assert!(dialler.share.counts().datagram_bytes > 30_000);

    let messages = [&noise, &too_long, &noise[..5].to_vec()];
    (messages.iter()).for_each(|message| dialler.outbox.send(urgent(message)));
    for message in messages {
        assert_eq!(server.reader.next().await.unwrap()[4..], *message);
    }
    assert_eq!(dialler.share.counts().fallbacks, 1);
}

#[tokio::test]
async fn an_urgent_frame_passes_one_that_is_half_sent() {
    let (dialler, mut server, _) = coding_pair().await;
    dialler.outbox.send(Frame::new(&0_u8));
    dialler.outbox.send(Frame::raw(vec![2, 0, 0, 0, 8]));
    assert_eq!(server.reader.next().await.unwrap(), [0]);

    let send_later = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        dialler.outbox.send(urgent(&1_u8));
        // No heartbeat may finish the other frame.
        until(|| dialler.outbox.queued() == 0).await;
        dialler.writing.abort();
    };
    assert_eq!(
        tokio::join!(server.reader.next(), send_later).0.unwrap(),
        [1]
    );
}

#[tokio::test]
async fn an_urgent_frame_leaves_while_the_stream_is_full() {
    let (dialler, server, _) = coding_pair().await;
    let (bulk, empty) = (Frame::new(&vec![0_u8; 1 << 20]), server.share.held());
    (0..200).for_each(|_| dialler.outbox.send(bulk.clone()));
    dialler.outbox.send(urgent(&1_u8));
    until(|| server.share.held() > empty).await;
}

#[tokio::test]
async fn a_numbered_frame_that_is_early_too_long_or_cut_short_ends_the_connection() {
    let numbered =
        |number, inner: &[u8]| Frame::number(number, inner.len()).and(&Frame::raw(inner.into()));
    for frame in [
        numbered(2, &[1, 0, 0, 0, 7]),
        numbered(1, &[2, 0, 0, 0, 7]),
        Frame::number(1, Frame::LONGEST_NUMBERED + 1),
    ] {
        let (dialler, mut server, _) = coding_pair().await;
        dialler.outbox.send(frame);
        assert!(matches!(server.reader.next().await, Err(Error::Packing)));
    }
}

#[tokio::test]
async fn a_stranger_gets_no_answer_at_the_door_and_disturbs_no_link() {
    let (dialler, mut server, door) = coding_pair().await;
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for length in 0..2_000 {
        stranger.send_to(&vec![1; length], door).await.unwrap();
    }
    dialler.outbox.send(urgent(&[1_u8; 20_000]));
    assert_eq!(server.reader.next().await.unwrap(), [1; 20_000]);
    assert_eq!(dialler.share.counts().repaired, 0);
    assert!(stranger.try_recv(&mut [0]).is_err());
}
