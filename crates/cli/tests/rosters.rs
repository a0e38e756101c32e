//! The roster commands, when validators are away or have moved.

mod harness;

use harness::{
    Net,
    Server::{Gateway, Validator},
    eventually,
    links::Links,
    reserve_address,
};

/// Bug Z1975. A stall of a few seconds, at either end, also ends a connection.
#[test]
fn a_survey_calls_again_if_its_connections_break() {
    let net = Net::start("--reserve 0.01");
    Links::lay_for_one_in(&net, 2);
    assert_eq!(net.run("roster status").ok()["newest"], true);
}

/// Bug Z1047.
#[test]
fn no_roster_is_called_the_open_one_on_the_word_of_too_few() {
    let mut net = Net::start("--reserve 0.01");
    net.kill(Validator(0));
    assert_eq!(net.run("roster status").ok()["newest"], true);
    net.run("roster fetch").ok();

    net.kill(Validator(1));
    net.run("roster fetch")
        .fails("a later roster than 0 may be open");
    let status = net.command("roster status").output().unwrap();
    let said = String::from_utf8(status.stdout).unwrap();
    assert!(
        !status.status.success() && !said.contains("is open"),
        "{said}"
    );
    assert!(said.contains("Awaited to answer"), "{said}");
}

/// Opens roster `number`, which gives every validator another address.
fn move_all(net: &Net, number: u16) -> [std::net::SocketAddr; 4] {
    let config = |id| format!("--config localnet/validators/{id}/validator.toml");
    let places = [(); 4].map(|()| reserve_address());
    for (id, place) in places.iter().enumerate() {
        let options = format!("{} --endpoint {place} --out {id}.json", config(id));
        net.run(&format!("roster describe {options}")).ok();
    }
    net.run("roster draft 0.json 1.json 2.json 3.json").ok();
    for id in 0..4 {
        net.run(&format!("roster approve roster.json {}", config(id)))
            .ok();
    }
    net.run(&format!("roster status --until {number}")).ok();
    places
}

/// Bugs Z1441 and Z1442.
#[test]
fn validators_are_found_at_any_address_that_the_saved_rosters_give() {
    let mut net = Net::start("");
    let places = move_all(&net, 1);
    move_all(&net, 2);
    move_all(&net, 3);
    net.run("roster fetch").ok();

    net.kill(Gateway(0));
    for (id, place) in (0..).zip(places) {
        net.kill(Validator(id));
        let path = net.path(&format!("localnet/validators/{id}/validator.toml"));
        let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
        config.listen = place;
        config.save(&path).unwrap();
        net.launch(Validator(id));
    }
    net.launch(Gateway(0));
    net.run(&format!("pay {} 5", net.address("bob"))).ok();

    eventually("a quorum answers", || {
        net.command("roster fetch")
            .output()
            .unwrap()
            .status
            .success()
    });
    let peers = lantern_net::NetworkFolder::load_peers(&net.path("localnet/network")).unwrap();
    assert_eq!(peers.validators, places.map(|place| place.to_string()));
}
