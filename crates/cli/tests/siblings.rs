//! Two real gateways of one operator, and the link between them.

mod harness;

use harness::{Net, PATIENCE, Server, eventually, reserve_address};
use lantern_client::Client;
use lantern_gateway::{Config, Sibling};
use lantern_net::{Connection, Dialer, Frame, KeyFile};
use lantern_protocol::{SecretKey, SignedTransfer};
use std::{
    fs,
    net::{SocketAddr, TcpStream},
};
use tokio::time::timeout;

/// Makes the two gateways siblings, and gives the first wrong addresses for every validator. Returns their
/// keys, and where the second listens for siblings.
fn start_siblings(net: &mut Net) -> ([SecretKey; 2], SocketAddr) {
    let keys = [(); 2].map(|()| KeyFile::generate(true));
    let addresses = [reserve_address(), reserve_address()];

    let mut nowhere = net.folder.clone();
    nowhere.peers.validators.fill("127.0.0.1:1".into());
    fs::create_dir(net.path("nowhere")).unwrap();
    nowhere.save(&net.path("nowhere")).unwrap();

    for (index, other) in [(0, 1), (1, 0)] {
        let path = net.path(&format!("localnet/gateways/{index}/gateway.toml"));
        keys[index].create(&path.with_file_name("key")).unwrap();
        let mut config = Config::load(&path).unwrap();
        config.key = Some("key".into());
        config.sibling_listen = Some(addresses[index]);
        config.siblings = vec![Sibling {
            address: addresses[other].to_string(),
            key: keys[other].key().address(),
        }];
        if index == 0 {
            config.network = net.path("nowhere");
        }
        config.save(&path).unwrap();

        net.kill(Server::Gateway(index));
        net.launch(Server::Gateway(index));
        eventually("the gateway listens", || {
            TcpStream::connect(addresses[index]).is_ok()
        });
    }
    (keys.map(|file| file.key()), addresses[1])
}

/// Passes `signed` as a sibling would. The encoding is that of `SiblingMessage::Pass`.
async fn pass(dialer: Dialer, signed: SignedTransfer) -> Connection {
    let pass = 2u8;
    let client = 0u64;
    let weight = 1u32;
    let age = 0u64;
    let waited = 0u64;
    let mut connection = dialer.connect().await.unwrap();

    // A stranger may have been hung up on already.
    let _ = connection
        .writer
        .write(&[Frame::new(&(
            pass,
            vec![(signed, client, weight, age, waited)],
        ))])
        .await;
    connection
}

#[tokio::test]
async fn a_gateway_that_reaches_no_validator_pays_through_its_sibling_and_a_stranger_cannot() {
    let mut net = Net::start("--gateways 2");
    let ([first, second], address) = start_siblings(&mut net);
    let dial_as = |key: &SecretKey| Dialer::new(address.to_string(), second.address(), Some(key));
    let bob = net.address("bob");

    let stranger = KeyFile::generate(true).key();
    let mut refused = pass(dial_as(&stranger), net.sign("alice", 0, bob, 1)).await;
    assert!(
        timeout(PATIENCE, refused.reader.next())
            .await
            .unwrap()
            .is_err(),
        "it is hung up on"
    );

    // Had the stranger been heard, this would conflict with what it passed.
    let cut_off = Client::new(net.network().clone(), &net.folder.peers.gateways[..1]).unwrap();
    let signed = net.sign("alice", 0, bob, 2);
    assert_eq!(
        *cut_off
            .with_timeout(PATIENCE)
            .pay(&signed)
            .await
            .unwrap()
            .transfer(),
        signed.transfer
    );

    // The same bytes are heard from the sibling's key, so it was the key that kept the stranger out.
    let before = net.balance(bob);
    let _heard = pass(dial_as(&first), net.sign("alice", 1, bob, 4)).await;
    eventually("the passed transfer settles", || {
        net.balance(bob) == before + 4
    });
}
