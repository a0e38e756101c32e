//! The frames of a connection's stream. A reader takes only TLS, so each input gets a connection on loopback.

use crate::samples;
use lantern_net::{Acceptor, Connection, Dialer, Frame};
use tokio::net::TcpListener;

/// The two ends. Only the first, which dialled, takes pieces.
async fn connect() -> [Connection; 2] {
    let key = samples::key(0);
    // A machine that stalls can make a handshake time out.
    for _ in 0..10 {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
        let address = listener.local_addr().expect("it is bound");
        let dialer = Dialer::new(address.to_string(), key.address(), None);
        let accept = async { Acceptor::new(key).accept(listener.accept().await?.0).await };
        if let Ok(ends) = tokio::try_join!(dialer.connect(), accept) {
            return ends.into();
        }
    }
    panic!("no connection on loopback");
}

/// The messages that are read from all but the first of `bytes`. That one says which end reads.
fn messages(bytes: &[u8]) -> Vec<Vec<u8>> {
    let Some((end, stream)) = bytes.split_first() else {
        return Vec::new();
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build().expect("a runtime");
    runtime.block_on(async {
        let mut ends = connect().await;
        ends.rotate_left(usize::from(end % 2));
        let [mut receiver, mut sender] = ends;
        let frame = Frame::raw(stream.to_vec());
        tokio::spawn(async move {
            _ = sender.writer.write(&[frame]).await;
            drop(sender);
        });

        let mut messages = Vec::new();
        while let Ok(length) = receiver.reader.length().await
            && let Ok(message) = receiver.reader.body(length).await
        {
            assert_eq!(message.len(), length, "it fits the room that was made");
            messages.push(message);
        }
        messages
    })
}

/// What a peer sends. It must give no empty message, and grow to at most three times its size.
pub fn frames(bytes: &[u8]) {
    let messages = messages(bytes);
    assert!(!messages.iter().any(Vec::is_empty));
    assert!(messages.concat().len() <= 3 * bytes.len());
}

pub fn seeds() -> Vec<Vec<u8>> {
    let plain = Frame::new(b"a message");
    let packed = Frame::packed(&[b"0123456789abcdefghijklmnopqrstuvwxyz"; 3]);
    let whole = plain.and(&Frame::HEARTBEAT).and(&packed);
    let long = Frame::new(&[7u8; Frame::PIECE + 9]);
    let cut = long.piece(0).0.and(&whole).and(&long.piece(1).0);
    let one_piece = plain.piece(0).0.and(&packed);
    // A good block of 200 bytes, which is packed too tightly.
    let bomb = Frame::raw(b"\xc8\0\0\x80\x0c\0\0\0\x1fa\x01\0\xae\x60aaaaaa".into());
    [
        (0, &cut),
        (0, &one_piece),
        (1, &whole),
        (1, &one_piece),
        (1, &bomb),
    ]
    .map(|(end, frame)| [&[end], frame.bytes()].concat())
    .into()
}

#[test]
fn the_seeds_reach_the_reader() {
    let counts = Vec::from_iter(seeds().iter().map(|seed| messages(seed).len()));
    assert_eq!(counts, [3, 2, 2, 0, 0]);
}
