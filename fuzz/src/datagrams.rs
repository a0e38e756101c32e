//! One end of a link, whose other end holds the keys and says what it likes in its datagrams.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_net::{
    Frame, Shares,
    coding::{Coder, StreamSample},
};
use lantern_protocol::encode;
use std::time::{Duration, Instant};

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    /// Its body is the `head`, and then so many bytes more.
    Datagram {
        serial: u64,
        head: Vec<u8>,
        filler: u16,
    },
    Numbered(u64),
    Send(u16),
    Wait {
        ms: u8,
    },
}

/// It never holds more than its share, delivers nothing overlong, and never has work that is due for ever.
pub fn datagrams(bytes: &[u8]) {
    let (mut now, share) = (Instant::now(), Shares::default().for_peer());
    let mut coder = Coder::new(now, &share, true);
    let sample = StreamSample {
        after_gaps: 1,
        segment: 1_448,
        ..StreamSample::default()
    };
    coder.on_sample(now, sample);

    for step in crate::script(bytes) {
        match step {
            Step::Datagram {
                serial,
                mut head,
                filler,
            } => {
                head.resize(head.len() + usize::from(filler), 7);
                coder.on_datagram(now, serial, &head);
            }
            Step::Numbered(number) => _ = coder.on_numbered(number),
            Step::Send(size) => {
                let frame = Frame::new(&vec![7_u8; size.into()]);
                coder.send(now, frame.urgent_if(true));
            }
            Step::Wait { ms } => now += Duration::from_millis(ms.into()),
        }
        assert!(share.held() <= share.bytes());
        while let Some(assembly) = coder.pop() {
            assert!(assembly.into_bytes().len() <= Frame::LONGEST_NUMBERED);
        }
        assert!((0..10_000).any(|_| {
            coder.poll_datagram(now, &mut Vec::new());
            coder.deadline().is_none_or(|due| due > now)
        }));
        coder.take_stream();
    }
    drop(coder);
    assert_eq!(share.held(), 0);
}

/// Coding begins, a short frame and a mended one arrive, and one of ours is repaired. The heads follow `crates/net/README.md`.
pub fn seeds() -> Vec<Vec<u8>> {
    let report = |serial, newest: u64, short: u64| {
        let (echo, flags, held) = (
            Some([0_u64; 2]),
            [true, true, false],
            vec![[0_u64, 1], [2, 3]],
        );
        let head = encode(&(1_u8, 9_u64, echo, newest, flags, held, short, 5_u16));
        Step::Datagram {
            serial,
            head,
            filler: 5,
        }
    };
    let shard = |index: u16| Step::Datagram {
        serial: 2 + u64::from(index),
        head: encode(&(0_u8, 2_u64, 3_000_u32, index)),
        filler: 1_000,
    };
    let steps = [
        report(1, 1, 1),
        Step::Numbered(0),
        Step::Send(9_000),
        Step::Send(90),
        shard(0),
        shard(2),
        shard(4),
        Step::Wait { ms: 40 },
        report(9, 20, 4),
        Step::Send(90),
        Step::Wait { ms: 250 },
        Step::Numbered(3),
    ];
    vec![steps.iter().flat_map(encode).collect()]
}
