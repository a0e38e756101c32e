//! `lantern merchant init`, on a real network.

mod harness;

use harness::Net;
use lantern_merchant::Config;

#[test]
fn init_opens_the_books_with_what_the_account_was_already_credited() {
    let mut net = Net::start("");
    let opening_balance = |net: &Net, file| Config::load(&net.path(file)).unwrap().opening_balance;
    let init = "merchant init --name Shop --wallet localnet/wallets/bob";

    // Bob opened with 1000.00. What he has spent since was credited all the same.
    net.run(&format!("pay {} 1.00", net.address("bob"))).ok();
    net.run(&format!("pay {} 5.00 --wallet localnet/wallets/bob", net.address("alice"))).ok();
    net.run(init).ok();
    assert_eq!(opening_balance(&net, "merchant.toml"), 100_100);

    net.kill_all();
    net.run(&format!("{init} --config guess.toml --timeout 1")).fails("--opening-balance");
    assert!(!net.path("guess.toml").exists());
    net.run(&format!("{init} --config offline.toml --opening-balance 7")).ok();
    assert_eq!(opening_balance(&net, "offline.toml"), 7);
}
