//! The driver tells the rules which of its links are open (Z14).

use crate::cluster::{Cluster, eventually, key_file};
use lantern_net::{Acceptor, Frame, SendQueue};
use lantern_protocol::wire::{Reply, ReplyFrame, RequestError};
use std::time::{Duration, Instant};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

/// Longer than the silence that puts a peer with no link out of reach, and far shorter than that for an open one.
const BETWEEN_ANSWERS: Duration = Duration::from_millis(2_500);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_peer_stays_within_reach_while_its_link_is_open() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[3]);
    let listener = TcpListener::bind(&cluster.folder.peers.validators[3]);
    let listener = listener.await.unwrap();
    let peer = tokio::spawn(async move {
        let mut callers = JoinSet::new();
        while let Ok((socket, _)) = listener.accept().await {
            callers.spawn(answer_seldom(socket));
        }
    });

    let mut missed_at = Instant::now();
    eventually("it stays within reach between two answers", async || {
        if cluster.status(0).await.peers < 3 {
            missed_at = Instant::now();
        }
        (missed_at.elapsed() > BETWEEN_ANSWERS).then_some(())
    })
    .await;

    peer.abort();
    let is_gone = async || (cluster.status(0).await.peers == 2).then_some(());
    eventually("it is out of reach", is_gone).await;
}

async fn answer_seldom(socket: TcpStream) {
    let Ok(mut connection) = Acceptor::new(&key_file(3).key()).accept(socket).await else {
        return;
    };
    let outbox = SendQueue::new(1 << 20);
    let answer = async {
        loop {
            let reply = Reply::Rejected(RequestError::Busy);
            outbox.send(Frame::new(&ReplyFrame { id: 0, reply }));
            sleep(BETWEEN_ANSWERS).await;
        }
    };
    let read = async { while connection.reader.next().await.is_ok() {} };
    tokio::select! {
        () = answer => {}
        () = read => {}
        _ = connection.writer.drain(&outbox) => {}
    }
}
