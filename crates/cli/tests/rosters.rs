//! What the roster commands say when they cannot know.

mod harness;

use harness::{Net, Server::Validator};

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
