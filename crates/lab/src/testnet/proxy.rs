//! Cuts links without root. Only the links of a node that will be cut off pass through here.
//!
//! A cut is silent, as a real one is: nothing is refused, and nothing arrives. Connections that it
//! interrupted are closed when it heals.

use super::Node;
use lantern_net::NetworkFolder;
use std::{collections::BTreeMap, io, time::Duration};
use tokio::{
    io::copy_bidirectional_with_sizes,
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

const BUFFER: usize = 64 << 10;

/// A switch for each node that can be cut off.
#[derive(Debug, Default)]
pub struct Cuts(BTreeMap<Node, Switch>);

#[derive(Clone, Debug, Default)]
struct Switch(watch::Sender<bool>);

impl Cuts {
    /// Makes it possible to cut off `nodes`.
    pub fn new(nodes: impl IntoIterator<Item = Node>) -> Self {
        Self(nodes.into_iter().map(|node| (node, Switch::default())).collect())
    }

    /// Cuts `node` off from the validators and, if it is one, from everyone. Or heals it.
    pub fn set(&self, node: Node, cut: bool) {
        self.0[&node].0.send_replace(cut);
    }

    /// The network as `dialer` must see it, which is the load if it is no node.
    pub fn route(&self, folder: &NetworkFolder, dialer: Option<Node>) -> io::Result<NetworkFolder> {
        let mut folder = folder.clone();
        for (endpoint, id) in folder.peers.validators.iter_mut().zip(0..) {
            let ends = [dialer, Some(Node::Validator(id))].map(|end| self.0.get(&end?).cloned());
            if ends.iter().any(Option::is_some) {
                *endpoint = listen(endpoint.clone(), ends.map(Option::unwrap_or_default))?;
            }
        }
        Ok(folder)
    }
}

impl Switch {
    async fn is(&self, cut: bool) {
        // The sender is `self`, so the channel cannot close.
        _ = self.0.subscribe().wait_for(|now| *now == cut).await;
    }
}

/// Forwards to `target` while neither of the link's `ends` is cut off. Returns where it listens.
fn listen(target: String, ends: [Switch; 2]) -> io::Result<String> {
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((near, _)) => drop(tokio::spawn(carry(near, target.clone(), ends.clone()))),
                // The lab may be short of files for a moment. To give up would make a cut last for ever.
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    });
    Ok(address.to_string())
}

async fn carry(mut near: TcpStream, target: String, [first, second]: [Switch; 2]) {
    let mut far = None;
    let forward = async {
        let far = far.insert(TcpStream::connect(target).await?);
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        copy_bidirectional_with_sizes(&mut near, far, BUFFER, BUFFER).await
    };
    tokio::select! {
        biased;
        () = first.is(true) => first.is(false).await,
        () = second.is(true) => second.is(false).await,
        _ = forward => {}
    }
}
