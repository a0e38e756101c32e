//! Links and acceptors, over real sockets.

use lantern_net::{
    Acceptor, Connection, Dialer, Error, Frame, Link, LinkEvent, LinkLimits, SendQueue,
};
use lantern_protocol::{SecretKey, decode, wire::MAX_FRAME};
use tokio::{net::TcpListener, sync::mpsc};

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

/// A listener for key 1, and a dialer that holds key 2 and expects key `expected`.
async fn pair(expected: u8) -> (TcpListener, Dialer) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    (
        listener,
        Dialer::new(endpoint, key(expected).address(), Some(&key(2))),
    )
}

async fn accept(listener: &TcpListener) -> Result<Connection, Error> {
    Acceptor::new(&key(1))
        .accept(listener.accept().await.unwrap().0)
        .await
}

#[tokio::test]
async fn both_sides_learn_the_others_key_and_frames_of_any_size_arrive_whole() {
    let (listener, dialer) = pair(1).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    let mut server = server.unwrap();
    let mut client = client.unwrap();
    assert_eq!(
        (client.key, server.key),
        (key(1).address(), key(2).address())
    );

    let messages = [0, 1, 16_380, 200_000, MAX_FRAME - 4].map(|size| vec![size as u8; size]);
    let frames = messages.each_ref().map(Frame::new);
    let receive = async {
        for message in &messages {
            assert!(&decode::<Vec<u8>>(&server.reader.next().await.unwrap()).unwrap() == message);
        }
    };
    tokio::join!(client.writer.write(&frames), receive)
        .0
        .unwrap();
}

#[tokio::test]
async fn an_impostor_is_refused() {
    let (listener, dialer) = pair(3).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    assert!(server.is_err());
    assert!(matches!(client, Err(Error::WrongKey)));
}

#[tokio::test]
async fn an_oversized_frame_is_refused_by_its_length_alone() {
    let length = (MAX_FRAME as u32 + 1).to_le_bytes();
    assert!(matches!(
        received(Frame::raw(length.to_vec())).await,
        Err(Error::Oversized(_))
    ));
}

/// What a server makes of `frame`.
async fn received(frame: Frame) -> Result<Vec<u8>, Error> {
    let (listener, dialer) = pair(1).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    let mut server = server.unwrap();
    let mut client = client.unwrap();
    let frames = [frame];
    tokio::join!(client.writer.write(&frames), server.reader.next()).1
}

#[tokio::test]
async fn a_message_is_packed_only_within_the_ratio_and_arrives_whole() {
    for (zeros, is_packed) in [(0, false), (32, true), (1_000, false)] {
        let piece = |_| [&rand::random::<[u8; 32]>()[..], &vec![0; zeros]].concat();
        let message: Vec<u8> = (0..100).flat_map(piece).collect();
        let frame = Frame::packed(&message);
        assert_eq!(frame.size() < Frame::new(&message).size(), is_packed);
        assert_eq!(decode(&received(frame).await.unwrap()), Ok(message));
    }
}

#[tokio::test]
async fn a_packed_frame_must_unpack_to_its_length_and_be_worth_its_memory() {
    let block = lz4_flex::block::compress(&[7; 30]);
    let frame = |length: u32, block: &[u8]| {
        let lengths = [length | 1 << 31, block.len() as u32].map(u32::to_le_bytes);
        Frame::raw([lengths.as_flattened(), block].concat())
    };
    assert_eq!(received(frame(30, &block)).await.unwrap(), [7; 30]);

    let bomb = lz4_flex::block::compress(&[7; 3_000]);
    for frame in [
        frame(29, &block),
        frame(31, &block),
        frame(30, &[0xff; 20]),
        frame(3_000, &bomb),
    ] {
        assert!(matches!(received(frame).await, Err(Error::Packing)));
    }
}

#[tokio::test]
async fn a_link_gives_up_on_a_silent_connection_and_dials_again() {
    let (listener, dialer) = pair(1).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
        drop(sender.send(event))
    });
    let _silent = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    assert!(matches!(
        events.recv().await,
        Some(LinkEvent::Down(Error::Silent))
    ));

    let mut second = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    link.send(Frame::new(&7u8));
    assert_eq!(second.reader.next().await.unwrap(), [7]);
}

#[tokio::test]
async fn a_full_outbox_keeps_the_newest_frames() {
    let outbox = SendQueue::new(10_000);
    (0..100u8).for_each(|number| outbox.send(Frame::new(&[number; 3_000])));
    assert_eq!(outbox.dropped(), 97);
    let (listener, dialer) = pair(1).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    tokio::spawn(async move { client.unwrap().writer.drain(&outbox).await });
    assert_eq!(server.unwrap().reader.next().await.unwrap()[0], 97);
}

#[tokio::test]
async fn a_frame_between_the_pieces_of_a_long_answer_arrives_first() {
    let (listener, dialer) = pair(1).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    let mut server = server.unwrap();
    let mut client = client.unwrap();

    for size in [2 * Frame::PIECE - 4, Frame::PIECE + 7] {
        let message: Vec<u8> = (0..size).map(|_| rand::random()).collect();
        let long = Frame::new(&message);
        let (last, is_last) = long.piece(1);
        assert!(is_last);

        let frames = [long.piece(0).0, Frame::new(&7_u8), last];
        let receive = async {
            [
                client.reader.next().await.unwrap(),
                client.reader.next().await.unwrap(),
            ]
        };
        let (sent, [first, second]) = tokio::join!(server.writer.write(&frames), receive);
        sent.unwrap();
        assert_eq!(first, [7]);
        assert!(decode(&second) == Ok(message));
    }
}

#[tokio::test]
async fn a_server_takes_no_pieces() {
    let (piece, _) = Frame::new(&7_u8).piece(0);
    assert!(matches!(received(piece).await, Err(Error::Oversized(_))));
}

#[tokio::test]
async fn frames_that_go_last_neither_displace_nor_delay_the_others() {
    let outbox = SendQueue::new(10_000);
    outbox.send(Frame::new(&1_u8));
    (0..100).for_each(|_| outbox.send_last(Frame::new(&[9_u8; 3_000])));
    outbox.send(Frame::new(&2_u8));

    let (listener, dialer) = pair(1).await;
    let (server, client) = tokio::join!(accept(&listener), dialer.connect());
    tokio::spawn(async move { client.unwrap().writer.drain(&outbox).await });
    let mut server = server.unwrap();
    for first_byte in [1, 2, 9] {
        assert_eq!(server.reader.next().await.unwrap()[0], first_byte);
    }
}

/// A handler that drops what it gets gives no back-pressure. A busy machine only makes this slower, so it cannot fail for that.
#[tokio::test]
async fn a_server_cannot_keep_a_link_spinning_with_tiny_frames() {
    const FRAMES: usize = 64_000;
    let (listener, dialer) = pair(1).await;
    let (sink, mut events) = mpsc::unbounded_channel();
    let _link = Link::spawn(dialer, LinkLimits::default(), move |event| {
        sink.send(matches!(event, LinkEvent::Received(_))).ok();
    });
    let mut server = accept(&listener).await.unwrap();

    let flood = [Frame::raw([1, 0, 0, 0, 7].repeat(FRAMES))];
    let began = std::time::Instant::now();
    let receive = async {
        for _ in 0..FRAMES {
            while !events.recv().await.unwrap() {}
        }
    };
    tokio::join!(server.writer.write(&flood), receive)
        .0
        .unwrap();
    assert!(
        began.elapsed().as_millis() > 500,
        "they were read in {:?}",
        began.elapsed()
    );
}

#[tokio::test]
async fn a_link_knows_whether_it_is_up() {
    let (listener, dialer) = pair(1).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
        drop(sender.send(event))
    });
    assert!(!link.is_up());

    let connection = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    assert!(link.is_up());

    drop(connection);
    assert!(matches!(events.recv().await, Some(LinkEvent::Down(_))));
    assert!(!link.is_up());
}

/// Bug Z179. Its answers never come in time, so the rules must be free to ask through a gateway.
#[tokio::test]
async fn a_link_is_not_up_while_a_frame_only_drips_in() {
    let (listener, dialer) = pair(1).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
        drop(sender.send(event))
    });
    let mut connection = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    let mut write = async |bytes: &[u8]| {
        let frames = [Frame::raw(bytes.to_vec())];
        connection.writer.write(&frames).await.unwrap();
    };

    let mut left = 100;
    write(&(left as u32).to_le_bytes()).await;
    while link.is_up() {
        assert!(left > 1, "it still counts as up");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        write(&[7]).await;
        left -= 1;
    }

    write(&vec![7; left]).await;
    assert!(matches!(events.recv().await, Some(LinkEvent::Received(_))));
    assert!(link.is_up());
}

/// It then reads nothing, and that is no fault of the path's.
#[tokio::test]
async fn a_link_is_up_while_its_own_messages_are_held() {
    let (listener, dialer) = pair(1).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let limits = LinkLimits {
        receive_bytes: 100_000,
        ..LinkLimits::default()
    };
    let link = Link::spawn(dialer, limits, move |event| drop(sender.send(event)));
    let mut connection = accept(&listener).await.unwrap();
    let frame = Frame::new(&vec![7u8; 60_000]);
    let frames = [frame.clone(), frame];
    connection.writer.write(&frames).await.unwrap();

    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    let _held = events.recv().await;
    tokio::time::sleep(std::time::Duration::from_millis(2_500)).await;
    assert!(events.is_empty() && link.is_up());
}

/// Bug Z182. The server hangs up when it hears nothing, and has sent heartbeats all the while.
#[tokio::test]
async fn a_link_is_not_up_at_once_after_its_server_has_given_up_on_it() {
    let (listener, dialer) = pair(1).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
        drop(sender.send(event))
    });
    let connection = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    let (nothing, silence) = (SendQueue::new(100), std::time::Duration::from_secs(4));
    let heartbeats = tokio::time::timeout(silence, connection.writer.drain(&nothing));
    assert!(heartbeats.await.is_err());
    drop(connection.reader);
    assert!(matches!(events.recv().await, Some(LinkEvent::Down(_))));

    let mut connection = accept(&listener).await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    assert!(!link.is_up(), "it still counts as up");

    // It is used all the same.
    link.send(Frame::new(&7_u8));
    assert_eq!(connection.reader.next().await.unwrap(), [7]);
}

/// Bug U34.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_keeps_little_for_a_stranger_that_does_not_read() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stranger = tokio::net::TcpSocket::new_v4().unwrap();
    stranger.set_recv_buffer_size(64 << 10).unwrap();
    let _stranger = stranger
        .connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let socket = listener.accept().await.unwrap().0;
    lantern_net::limit_strangers_window(&socket).unwrap();

    socket.writable().await.unwrap();
    let taken: usize = std::iter::from_fn(|| socket.try_write(&[0; 1 << 14]).ok()).sum();
    assert!((1..512 << 10).contains(&taken), "it took {taken} bytes");
}

/// Bug U34. The send queue is not kept short here, so what the stranger leaves unread stands for what it has not acknowledged.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_keeps_little_for_a_stranger_that_stops_acknowledging() {
    let (listener, dialer) = pair(1).await;
    let (server, stranger) = tokio::join!(accept(&listener), dialer.connect());
    let (mut writer, mut stranger) = (server.unwrap().writer, stranger.unwrap());
    writer.await_acknowledgement();
    let answer = [Frame::new(&vec![0_u8; 16 << 10])];

    let (mut ended, patience) = (0, std::time::Duration::from_millis(300));
    while let Ok(written) = tokio::time::timeout(patience, writer.write(&answer)).await {
        written.unwrap();
        ended += answer[0].size();
    }
    assert!(ended < 512 << 10, "the kernel may keep {ended} bytes");

    // It goes on once the stranger does.
    let read = async { while stranger.reader.next().await.unwrap().len() < 1 << 20 {} };
    let long = [Frame::new(&vec![0_u8; 4 << 20])];
    tokio::join!(writer.write(&long), read).0.unwrap();
}
