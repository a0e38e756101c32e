//! Holders move their money while a validator's key changes.

use super::*;
use std::os::unix::fs::PermissionsExt as _;

/// Bug Z7823.
#[test]
fn a_move_counts_though_a_key_changed_between_its_draft_and_its_receipt() {
    let mut net = Net::start("--reserve 0.01");
    fs::write(net.path("secret"), "each holder has their own").unwrap();
    fs::set_permissions(net.path("secret"), fs::Permissions::from_mode(0o600)).unwrap();
    let holder = |net: &Net, name: &str, args: &str| {
        net.run(&format!(
            "holder {args} --wallet {name} --passphrase-file secret"
        ))
    };
    for name in ["a", "b", "c", "d"] {
        holder(
            &net,
            name,
            &format!("create --name {name} --out {name}.card"),
        )
        .ok();
    }
    net.run("holder plan --threshold 2 a.card b.card c.card")
        .ok();
    for name in ["a", "b", "c"].repeat(3) {
        holder(&net, name, "join ceremony.json --yes").ok();
    }
    let cold = lantern_client::KeyFile::load(&net.path("a"))
        .unwrap()
        .address();
    net.run(&format!("pay {cold} 5")).ok();
    net.run(&format!("draft {} 4.99 --from {cold}", net.address("bob")))
        .ok();
    for (name, file) in [("a", "draft"), ("b", "request"), ("a", "request")] {
        holder(&net, name, &format!("sign {file}.json --yes")).ok();
    }

    change_key(&net, 1, 3, "", [0, 1, 2]);
    net.kill(Validator(3));
    reconfigure(&net, 3, |_| {});
    net.launch(Validator(3));
    all_vote(&net);
    net.kill(Validator(0));
    let receipt = net.run("finish signed.json").ok();
    fs::write(net.path("moved"), receipt.to_string()).unwrap();

    let replace = "replace --leaving c --joining d.card --moved draft.json moved --out plan";
    let unaware = format!("{replace} {}", stale(&net, "unaware"));
    holder(&net, "a", &unaware).fails("rosters.json");
    holder(&net, "a", replace).ok();
}
