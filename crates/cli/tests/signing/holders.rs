//! `docs/holders.md`: an account for which two of three must sign.

use crate::{
    AS_LOCALNET, blocks,
    harness::{
        Net, Outcome,
        Server::*,
        votes::{votes_for, votes_on},
    },
    run,
};
use lantern_protocol::{Address, Certificate, InclusionBuilder, Receipt, SignedTransfer, Vote};
use serde_json::{Value, json};
use std::fs;

fn examples() -> Vec<&'static str> {
    blocks(include_str!("../../../../docs/holders.md"), "sh\n")
}

fn holder(net: &Net, name: &str, args: &str) -> Outcome {
    net.run(&format!(
        "holder {args} --wallet {name} --passphrase-file passphrase"
    ))
}

fn sign(net: &Net, name: &str, file: &str) -> Outcome {
    holder(net, name, &format!("sign {file} --yes"))
}

fn sign_by(net: &Net, [first, second]: [&str; 2], draft: &str) -> SignedTransfer {
    sign(net, first, draft).ok();
    sign(net, second, "request.json").ok();
    serde_json::from_value(sign(net, first, "request.json").ok()).unwrap()
}

fn read(net: &Net, file: &str) -> Value {
    serde_json::from_slice(&fs::read(net.path(file)).unwrap()).unwrap()
}

/// Saves a changed copy of `file` as `altered`.
fn alter(net: &Net, file: &str, change: impl FnOnce(&mut Value)) {
    let mut value = read(net, file);
    change(&mut value);
    fs::write(net.path("altered"), value.to_string()).unwrap();
}

fn cold(net: &Net) -> Address {
    lantern_client::KeyFile::load(&net.path("finance"))
        .unwrap()
        .address()
}

#[test]
fn two_of_three_pay_and_a_replaced_holder_signs_only_with_old_shares() {
    let net = Net::start(AS_LOCALNET);
    let mut script = examples();
    script.insert(script.len() - 1, "cp -a security old-security\n");
    run(&net, &script.concat());
    let (cold, shop) = (cold(&net), net.address("shop"));

    net.run(&format!("draft {shop} 7 --from {cold}")).ok();
    sign(&net, "legal", "draft.json").ok();
    sign(&net, "finance", "request.json").fails("for other holders");
    sign_by(&net, ["audit", "security"], "draft.json");
    net.run("finish signed.json").ok();

    // As the guide warns.
    net.run(&format!("draft {shop} 1 --from {cold}")).ok();
    sign_by(&net, ["legal", "old-security"], "draft.json");
    net.run("finish signed.json").ok();
    assert_eq!(net.balance(shop), 100_000 + 10_800);
}

/// Bug U26.
#[test]
#[should_panic(expected = "the leaver took money")]
fn a_replaced_holder_takes_nothing_even_with_anothers_old_backup() {
    let net = Net::start(AS_LOCALNET);
    let script = examples();
    let replace = script.last().unwrap();
    run(
        &net,
        &(script[..3].concat() + "cp -a security backup\n" + replace),
    );
    let (cold, leaver) = (cold(&net), net.address("bob"));
    net.run(&format!("draft {leaver} 400 --from {cold}")).ok();
    sign_by(&net, ["legal", "backup"], "draft.json");
    net.run("finish signed.json");
    assert_eq!(net.balance(cold), 50_000, "the leaver took money");
}

#[test]
fn no_repeat_or_copy_gets_a_holder_to_use_a_nonce_or_a_slot_twice() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    let (cold, shop) = (cold(&net), net.address("shop"));
    for amount in [5, 6] {
        net.run(&format!(
            "draft {shop} {amount} --from {cold} --out {amount}"
        ))
        .ok();
    }
    for file in ["5", "request.json"] {
        assert_eq!(sign(&net, "finance", file).ok()["approvals_needed"], 1);
    }
    alter(&net, "request.json", |it| {
        it["draft"]["transfer"]["amount"] = json!("600")
    });
    sign(&net, "legal", "altered").fails("finance did not sign");
    holder(&net, "legal", "sign request.json").fails("--yes");

    // Two requests now name one nonce of the first holder's.
    run(&net, "cp request.json fork; cp -a finance backup");
    sign(&net, "legal", "request.json").ok();
    sign(&net, "security", "fork").ok();
    sign(&net, "backup", "fork").fails("nonce");
    let signed = sign(&net, "finance", "request.json").ok();
    assert_eq!(sign(&net, "finance", "request.json").ok(), signed);
    sign(&net, "finance", "fork").fails("nonce");
    // As after a crash between using the nonce and storing that.
    run(&net, "cp backup/holder.json finance/");
    sign(&net, "finance", "fork").fails("nonce");

    sign(&net, "legal", "6").fails("has signed another transfer");
    sign_by(&net, ["finance", "legal"], "5");
    assert_ne!(read(&net, "signed.json")["signature"], signed["signature"]);
    fs::write(net.path("first.json"), signed.to_string()).unwrap();
    for file in ["signed.json", "first.json"] {
        net.run(&format!("finish {file}")).ok();
    }
    assert_eq!(net.balance(shop), 100_000 + 5_00);
}

#[test]
fn a_ceremony_refuses_bad_plans_and_altered_files_and_a_repeat_says_the_same() {
    let net = Net::prepare(AS_LOCALNET);
    run(&net, &examples()[..2].concat());
    net.run("holder plan --threshold 1 finance.card legal.card --out x")
        .fails("over half");
    net.run("holder plan --threshold 2 finance.card finance.card --out x")
        .fails("same name");
    let join = |name, file| holder(&net, name, &format!("join {file} --yes"));

    holder(&net, "finance", "join ceremony.json").fails("--yes");
    run(&net, "cp ceremony.json blank");
    for file in ["ceremony.json", "blank"] {
        assert_eq!(
            join("finance", file).ok()["awaits"],
            json!(["legal", "security"])
        );
    }
    assert_eq!(read(&net, "blank"), read(&net, "ceremony.json"));
    alter(&net, "blank", |it| it["plan"]["threshold"] = json!(3));
    join("legal", "altered").fails("finance did not sign");
    alter(&net, "blank", |it| {
        it["commitments"]["2"] = it["commitments"]["0"].clone()
    });
    join("legal", "altered").fails("security did not sign");

    for name in ["legal", "security", "finance", "legal"] {
        assert!(join(name, "ceremony.json").ok()["address"].is_null());
    }
    net.run("holder plan --threshold 2 finance.card legal.card --out other")
        .ok();
    join("legal", "other").fails("has confirmed another");

    // The file is lost when only one holder has seen its end.
    join("security", "ceremony.json").ok();
    let done = join("finance", "ceremony.json").ok();
    assert!(done["address"].is_string());
    for name in ["finance", "legal"] {
        assert_eq!(join(name, "again").ok(), done);
    }
}

#[tokio::test]
async fn holders_thaw_a_contest_and_take_back_what_is_no_longer_held() {
    let mut net = Net::start(AS_LOCALNET);
    run(
        &net,
        &(examples()[..3].concat() + "cp -a finance forgetful; rm forgetful/signer-id"),
    );
    let (cold, shop) = (cold(&net), net.address("shop"));
    let [small, large] =
        [(10, ["finance", "legal"]), (30, ["forgetful", "security"])].map(|(amount, names)| {
            net.run(&format!("draft {shop} {amount} --from {cold}"))
                .ok();
            sign_by(&net, names, "draft.json")
        });

    // The votes are split, and validator 3 stays dark.
    [0, 2, 3].into_iter().for_each(|id| net.kill(Validator(id)));
    assert!(votes_for(&net, 1, large).await);
    net.kill(Validator(1));
    [0, 2, 3]
        .into_iter()
        .for_each(|id| net.launch(Validator(id)));
    votes_on(&net, [0, 2], net.sign("bob", 0, shop, 200_000)).await;
    net.kill(Validator(3));
    let (batch, votes) = votes_on(&net, [0, 2], small).await;
    net.launch(Validator(1));

    let thaw = format!("draft --thaw --from {cold}");
    let mut opening = Value::Null;
    crate::eventually("the contest is seen", || {
        opening = net.run(&thaw).lines.pop().unwrap_or_default()["transfer"].clone();
        !opening.is_null()
    });
    assert_eq!(opening["sequence"], 1_u64 << 40);
    let higher = lantern_protocol::Transfer::opening(cold.lane(1), 40_000);
    alter(&net, "draft.json", |it| it["transfer"] = json!(higher));
    sign(&net, "legal", "altered").fails("not the thaw");
    let finish = || {
        sign_by(&net, ["legal", "security"], "draft.json");
        net.run("finish signed.json").ok();
    };
    finish();
    net.run(&format!("draft {shop} 1 --from {cold}")).ok();
    finish();
    assert_eq!(net.run(&format!("balance {cold}")).ok()["held"], "3000");

    let header = batch.batch.header();
    let key = lantern_net::KeyFile::load(&net.path("localnet/validators/3/validator.key"));
    let last = Vote::new(net.network(), 3, &key.unwrap().key(), &header, Vec::new());
    let votes = votes.into_iter().chain([last]).collect();
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&batch.batch).inclusion(0),
        certificate: Certificate { header, votes },
    };
    fs::write(net.path("late.json"), json!(receipt).to_string()).unwrap();
    net.run("deliver late.json").ok();
    crate::eventually("the rest can be taken back", || {
        net.run(&thaw).lines[0]["transfer"]["amount"] == "2000"
    });
    finish();
    assert_eq!(net.balance(cold), 50_000 - 1_000 - 100 - 1);
    assert!(net.run(&thaw).ok()["transfer"].is_null());
}

/// Leaves `request.json` and `fork` waiting for one nonce of the holder `finance`, whose files are copied to `image`.
fn with_a_forked_request() -> Net {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    let (cold, shop) = (cold(&net), net.address("shop"));
    net.run(&format!("draft {shop} 5 --from {cold}")).ok();
    run(&net, "ln -s ../inode finance/ticket");
    sign(&net, "finance", "draft.json").ok();
    run(&net, "cp request.json fork; cp -a finance image");
    sign(&net, "legal", "request.json").ok();
    sign(&net, "security", "fork").ok();
    net
}

/// What is left of bug Z660. A snapshot of memory also undoes the removal of the nonce's ticket, so here that is put off.
#[test]
#[should_panic(expected = "it used a nonce twice")]
fn a_machine_that_goes_back_with_its_memory_brings_back_no_nonce() {
    let net = with_a_forked_request();
    run(
        &net,
        r#"printf '%s\n' '#include <fcntl.h>' '#include <string.h>' '#include <unistd.h>' \
               'int unlink(const char *path) { return strstr(path, "/lantern-nonce-") ? 0 : unlinkat(AT_FDCWD, path, 0); }' |
               cc -shared -fPIC -o snapshot.so -x c -
           LD_PRELOAD=$PWD/snapshot.so lantern holder sign request.json --yes --wallet finance --passphrase-file passphrase
           rm finance/*; cp -a image/* finance"#,
    );
    let again = sign(&net, "finance", "fork").lines.pop().unwrap();
    assert!(again["signature"].is_null(), "it used a nonce twice");
}

/// Bug Z660. An image brings back the very files, inodes and all. A link that is made again stands for that.
#[test]
fn a_disk_that_goes_back_brings_back_no_nonce() {
    let net = with_a_forked_request();
    sign(&net, "finance", "request.json").ok();

    run(&net, "rm finance/*; cp -a image/* finance");
    sign(&net, "finance", "fork").fails("nonce");

    alter(&net, "request.json", |it| {
        it["parts"]["65535"] = it["parts"]["1"].clone()
    });
    sign(&net, "legal", "altered").fails("has not approved");
}

/// Bug Z661. Each plan would give one person the old shares of two seats.
#[test]
fn nobody_is_given_the_shares_of_two_seats() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    let join = |name, file| holder(&net, name, &format!("join {file} --yes"));
    holder(&net, "audit", "create --name audit --out audit.card").ok();
    for leaver in ["legal", "security"] {
        let args = format!("replace --leaving {leaver} --joining audit.card --out {leaver}.plan");
        holder(&net, "finance", &args).ok();
    }

    // The newcomer can now work out the first leaver's share, and says that the plan was a mistake.
    for name in ["audit", "finance", "security", "finance"] {
        join(name, "legal.plan").ok();
    }
    join("finance", "security.plan").fails("two seats");

    let again = "replace --leaving legal --joining audit.card --out again";
    holder(&net, "finance", again).ok();
    join("finance", "again").ok();
    join("finance", "security.plan").fails("two seats");

    let moves =
        "replace --leaving legal --joining security.card --leaving security --joining audit.card";
    holder(&net, "finance", moves).fails("two seats");
}

/// Bug Z1030. Each copy stands for what a kill leaves, in this release or an earlier one.
#[test]
fn a_holder_keeps_no_draft_of_its_secrets() {
    let net = Net::prepare(AS_LOCALNET);
    run(
        &net,
        &format!("{}mkdir legal; touch legal/holder.draft", examples()[0]),
    );
    let create = || holder(&net, "legal", "create --name legal --out legal.card").ok();
    create();
    run(
        &net,
        "cd legal; cp holder.json holder.draft; cp holder.json .tmpAb12Cd",
    );
    create();
    assert_eq!(fs::read_dir(net.path("legal")).unwrap().count(), 1);
}
