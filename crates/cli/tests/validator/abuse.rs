//! Hostile callers change nothing, and keep nobody else from paying.

use crate::{
    cluster::{ALL, Cluster, eventually},
    wire::batch,
};
use lantern_net::{Frame, SendQueue};
use lantern_protocol::{
    Invalid, Position, decode,
    wire::{MAX_FRAME, MAX_PAGE, Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::num::NonZeroU16;

#[tokio::test]
async fn bad_input_is_refused_and_changes_nothing() {
    let cluster = Cluster::new().await;
    let invalid = |why| Some(Reply::Rejected(RequestError::Invalid(why)));
    assert_eq!(
        cluster.send(0, Frame::new(&[0xff_u8; 40])).await,
        invalid(Invalid::Encoding)
    );
    let mut forged = cluster.run(1, 0..10, 5);
    forged[7].transfer.amount = 6;
    assert_eq!(
        cluster.ask(0, Request::Vote(batch(&forged))).await,
        invalid(Invalid::Signature)
    );

    let report = Request::LifeReport(Default::default(), None);
    for for_validators in [report, Request::Proofs(vec![])] {
        assert_eq!(
            cluster.ask(0, for_validators).await,
            Some(Reply::Rejected(RequestError::Forbidden))
        );
    }

    assert_eq!(
        cluster.send(0, Frame::new(&vec![0_u8; MAX_FRAME])).await,
        None
    );
    assert_eq!(
        cluster
            .send(0, Frame::raw(u32::MAX.to_le_bytes().into()))
            .await,
        None
    );

    cluster.pay(&ALL, &cluster.run(1, 0..10, 1)).await;
    cluster.assert_settled(&ALL, 10).await;
}

#[tokio::test]
async fn one_connections_asks_reach_the_rules_in_order() {
    let cluster = Cluster::new().await;
    // The costly asks are verified beside the cheap ones that follow them.
    let ask = |id: u64| {
        let run = cluster.run(
            id as u8 + 1,
            0..if id.is_multiple_of(4) { 2_000 } else { 1 },
            1,
        );
        Frame::new(&RequestFrame {
            id,
            request: Request::Vote(batch(&run)),
        })
    };
    // A validator hangs up after 4 s of silence. So all are signed first, and heartbeats follow them.
    let asks: Vec<_> = (0..12).map(ask).collect();

    // On a loaded machine it may shed them all, since they are a stranger's. No order of votes is tried twice.
    let voted = eventually("a vote", async || {
        let mut connection = cluster.connect(0).await?;
        connection.writer.write(&asks).await.unwrap();
        let mut heartbeats = tokio::task::JoinSet::new();
        heartbeats.spawn(async move { connection.writer.drain(&SendQueue::new(1)).await });

        let mut voted = Vec::new();
        for _ in 0..12 {
            let answer: ReplyFrame = decode(&connection.reader.next().await.unwrap()).unwrap();
            match answer.reply {
                Reply::Vote { .. } => voted.push(answer.id),
                other => assert_eq!(other, Reply::Rejected(RequestError::Busy)),
            }
        }
        (!voted.is_empty()).then_some(voted)
    })
    .await;
    assert!(voted.is_sorted(), "{voted:?}");
}

#[tokio::test]
async fn idle_connections_push_out_only_each_other() {
    let cluster = Cluster::with(u64::MAX, |config| {
        config.max_strangers = NonZeroU16::new(8).unwrap()
    })
    .await;
    let mut useful = cluster.connect(0).await.unwrap();
    let outbox = SendQueue::new(1 << 20);
    let heartbeats = outbox.clone();
    tokio::spawn(async move { useful.writer.drain(&heartbeats).await });

    let mut idle = Vec::new();
    for id in 0..50 {
        outbox.send(Frame::new(&RequestFrame {
            id,
            request: Request::Status,
        }));
        useful.reader.next().await.unwrap();
        idle.push(cluster.connect(0).await);
    }

    assert!(cluster.metric(0, "connections{class=\"stranger\"}").await <= 8.0);
    assert!(cluster.metric(0, "evicted_connections_total").await > 0.0);
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

#[tokio::test]
async fn a_caller_that_asks_for_much_and_reads_nothing_blocks_nobody() {
    let cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..4_000, 1)).await;
    let mut deaf = cluster.connect(0).await.unwrap();
    let export = Frame::new(&RequestFrame {
        id: 0,
        request: Request::Export(Position::default()),
    });
    deaf.writer.write(&vec![export; 200]).await.unwrap();
    for sequence in 0..20 {
        cluster
            .pay(&ALL, &cluster.run(2, sequence..sequence + 1, 1))
            .await;
    }

    let is_gone =
        async || (cluster.metric(0, "connections{class=\"stranger\"}").await == 0.0).then_some(());
    eventually("hanging up", is_gone).await;
}

/// These two were for validators alone, until indexers needed them.
#[tokio::test]
async fn a_stranger_that_follows_and_fetches_without_end_blocks_nobody() {
    let cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..4_000, 1)).await;
    let follow = || Request::Follow {
        from: Position::default(),
        checkpoint: u64::MAX,
    };
    let entry = eventually("the entry being listed", async || {
        let Some(Reply::Page(page)) = cluster.ask(0, follow()).await else {
            panic!("a stranger may follow");
        };
        page.entries.first().map(|(_, listing)| listing.id())
    })
    .await;
    let calm = cluster.peak_memory_mib(0);

    // Each fetch names the same large entry as often as it may, and no answer is read.
    let requests = [follow(), Request::Fetch(vec![entry; MAX_PAGE])];
    let frames = requests.map(|request| Frame::new(&RequestFrame { id: 0, request }));
    let mut deaf = Vec::new();
    for _ in 0..20 {
        let mut connection = cluster.connect(0).await.unwrap();
        connection
            .writer
            .write(&[&frames[..]; 10].concat())
            .await
            .ok();
        deaf.push(connection);
    }

    for sequence in 0..20 {
        cluster
            .pay(&ALL, &cluster.run(2, sequence..sequence + 1, 1))
            .await;
    }
    let grown = cluster.peak_memory_mib(0) - calm;
    assert!(grown < 256, "it grew by {grown} MiB");
}
