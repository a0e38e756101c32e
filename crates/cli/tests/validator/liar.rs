//! A Byzantine validator, which a test plays with that validator's own key.

use crate::cluster::{Cluster, key_file};
use lantern_net::{Acceptor, Frame};
use lantern_protocol::{
    Checkpoint, Digest, Signed, StateClaim, ValidatorId, decode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::sync::{Arc, Mutex};

pub const LIAR: ValidatorId = 3;

#[derive(Default)]
pub struct Liar {
    pub endorsements: Vec<Signed<StateClaim>>,
    pub shown: Option<Checkpoint>,
    /// Each of these is shown once, before that.
    pub kept: Vec<Checkpoint>,
    /// The blobs that it has been asked for.
    pub asked: Vec<Digest>,
    pub blobs: Blobs,
    pub answers_polls: bool,
}

/// How it answers when it is asked for a blob.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Blobs {
    #[default]
    NotKept,
    False,
    Busy,
    Never,
}

/// Takes the liar's port. It keeps every signature on a state, shows its checkpoint, and sends no true blob.
pub fn play(cluster: &Cluster) -> Arc<Mutex<Liar>> {
    let liar = Arc::new(Mutex::new(Liar::default()));
    let socket = lantern_net::bind(cluster.config(LIAR).listen).unwrap();
    let listener = socket.listen(64).unwrap();
    let converse = async |socket, liar: Arc<Mutex<Liar>>| {
        let mut link = Acceptor::new(&key_file(LIAR).key())
            .accept(socket)
            .await
            .ok()?;
        loop {
            let RequestFrame { id, request } = decode(&link.reader.next().await.ok()?).ok()?;
            let reply = match request {
                Request::Endorse(signed) => {
                    liar.lock().unwrap().endorsements.push(signed);
                    continue;
                }
                Request::Checkpoint => {
                    let mut liar = liar.lock().unwrap();
                    Reply::Checkpoint(liar.kept.pop().or(liar.shown.clone()))
                }
                Request::Blob(name) => {
                    let mut liar = liar.lock().unwrap();
                    liar.asked.push(name);
                    match liar.blobs {
                        Blobs::NotKept => Reply::Rejected(RequestError::NotKept),
                        Blobs::False => Reply::Blob(b"false".to_vec()),
                        Blobs::Busy => Reply::Rejected(RequestError::Busy),
                        Blobs::Never => continue,
                    }
                }
                Request::Follow { .. } if liar.lock().unwrap().answers_polls => {
                    Reply::Rejected(RequestError::Busy)
                }
                _ => continue,
            };
            let frame = Frame::new(&ReplyFrame { id, reply });
            link.writer.write(&[frame]).await.ok()?;
        }
        #[expect(unreachable_code)]
        Some(())
    };
    let state = liar.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(converse(socket, state.clone()));
        }
    });
    liar
}
