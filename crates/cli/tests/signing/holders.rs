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
    pay_late(&net);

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

fn pay_late(net: &Net) {
    let pay = format!("pay {} 500 --wallet localnet/wallets/bob", cold(net));
    net.run(&pay).ok();
}

/// Funds the account, and moves all its money to a new one.
fn until_the_move() -> String {
    let script = examples();
    script[..3].concat() + &script[5].replace("399.98", "499.99")
}

/// Replaces the holder `legal`, and leaves a backup of another from before.
fn with_a_leaver_and_a_backup() -> Net {
    let net = Net::start(AS_LOCALNET);
    let script = until_the_move() + "cp -a security backup\n" + examples()[6];
    run(&net, &script);
    net
}

/// Bug U26.
#[test]
fn a_replaced_holder_takes_nothing_even_with_anothers_old_backup() {
    let net = with_a_leaver_and_a_backup();
    let new = lantern_client::KeyFile::load(&net.path("new-audit"));
    let (new, leaver) = (new.unwrap().address(), net.address("bob"));
    assert_eq!([cold(&net), new].map(|it| net.balance(it)), [1, 49_999]);
    net.run(&format!("draft {leaver} 400 --from {new}")).ok();
    for name in ["legal", "backup"] {
        sign(&net, name, "draft.json").fails("another account");
    }
    sign_by(&net, ["new-audit", "new-security"], "draft.json");
}

/// Bug U26.
#[test]
fn nobody_is_replaced_until_all_the_money_has_moved() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    holder(&net, "audit", "create --name audit --out audit.card").ok();
    let replace = |moved: &str| {
        let args = format!("replace --leaving legal --joining audit.card {moved}");
        holder(&net, "finance", args.trim())
    };
    replace("").fails("only moving the money");

    let (cold, shop) = (cold(&net), net.address("shop"));
    net.run(&format!("draft {shop} 100 --from {cold}")).ok();
    sign_by(&net, ["finance", "legal"], "draft.json");
    run(&net, "lantern finish signed.json --json >part");
    replace("--moved draft.json part").fails("leaves money");

    net.run(&format!("draft {shop} 399.99 --from {cold}")).ok();
    sign_by(&net, ["finance", "legal"], "draft.json");
    replace("--moved draft.json part").fails("no valid receipt");
    run(&net, "lantern finish signed.json --json >all");
    alter(&net, "all", |it| {
        it["certificate"] = read(&net, "part")["certificate"].clone()
    });
    replace("--moved draft.json altered").fails("no valid receipt");
    replace("--moved draft.json all").ok();
}

/// What is left of bug U26.
#[test]
#[should_panic(expected = "the leaver took money")]
fn a_replaced_holder_takes_nothing_that_comes_later_to_the_old_address() {
    let net = with_a_leaver_and_a_backup();
    pay_late(&net);
    let (cold, leaver) = (cold(&net), net.address("bob"));
    net.run(&format!("draft {leaver} 400 --from {cold}")).ok();
    sign_by(&net, ["legal", "backup"], "draft.json");
    net.run("finish signed.json");
    assert_eq!(net.balance(cold), 50_001, "the leaver took money");
}

/// Bug Z7742.
#[test]
fn no_order_is_paid_again_after_a_new_founding_without_a_holders_word() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    let (cold, bob) = (cold(&net), net.address("bob"));
    let order = |name: &str| {
        format!(
            "draft {bob} 5 --from {cold} --reference {}",
            name.repeat(16)
        )
    };
    net.run(&order("ab")).ok();
    sign_by(&net, ["finance", "legal"], "draft.json");
    net.run("finish signed.json").ok();

    let net = net.founded_again_as_it_is(&[cold]);
    net.run(&format!("draft {bob} 5 --from {cold}")).ok();
    sign_by(&net, ["security", "legal"], "draft.json");
    net.run("finish signed.json").ok();
    net.run(&order("cd")).ok();
    for name in ["security", "legal"] {
        let refusal = sign(&net, name, "draft.json").fails("founded again");
        let (_, word) = refusal["error"].as_str().unwrap().rsplit_once(' ').unwrap();
        fs::write(net.path(word), "").unwrap();
        sign(&net, name, "draft.json").ok();
    }

    // Bug Z7821: that word is for new orders. One who never signed the old one cannot know, but needs one who did.
    net.run(&order("ab")).ok();
    sign(&net, "security", "draft.json").ok();
    sign(&net, "legal", "request.json").fails("signed 1 of these");
    sign(&net, "legal", "request.json --not-paid-before").ok();
    assert!(sign(&net, "security", "request.json").ok()["signature"].is_string());
}

/// Bug Z7822.
#[test]
#[should_panic(expected = "honest holders signed twice")]
fn the_two_groups_of_a_half_done_hand_over_sign_once_for_a_slot() {
    let net = Net::start(AS_LOCALNET);
    let (begin, _) = examples()[6].split_once("for lap").unwrap();
    run(&net, &(until_the_move() + begin));
    for name in ["finance", "audit", "security"].repeat(2) {
        holder(&net, name, "join ceremony.json --yes").ok();
    }
    pay_late(&net);
    let (cold, shop) = (cold(&net), net.address("shop"));
    net.run(&format!("draft {shop} 5 --from {cold}")).ok();
    sign_by(&net, ["finance", "legal"], "draft.json");
    net.run(&format!("draft {shop} 6 --from {cold}")).ok();
    sign(&net, "audit", "draft.json");
    sign(&net, "security", "request.json");
    let said = sign(&net, "audit", "request.json").lines.pop().unwrap();
    assert!(said["signature"].is_null(), "honest holders signed twice");
}

/// Bug Z7824.
#[test]
#[should_panic(expected = "an old move served again")]
fn a_second_replacement_needs_a_move_of_its_own() {
    let net = with_a_leaver_and_a_backup();
    pay_late(&net);
    holder(&net, "board", "create --name board --out board.card").ok();
    let args = "replace --leaving security --joining board.card --moved move.json moved.json";
    let said = holder(&net, "finance", args).lines.pop().unwrap();
    assert!(said["fingerprint"].is_null(), "an old move served again");
}

/// Bug Z7027.
#[test]
fn neither_a_missing_file_nor_an_old_one_passes_for_a_new_ceremony() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    for name in ["finance", "security"] {
        holder(&net, name, "join ceremony.json --yes").fails("is missing");
    }
    run(
        &net,
        "lantern holder join ended-ceremony.json --wallet finance --passphrase-file passphrase >said
         grep -q 'finance, legal, security. This ceremony had ended before' said",
    );
}

/// Takes the ceremony round `names` until one is shown the address. That one is then lost, with the file.
fn lose_the_first_to_end(net: &Net, names: [&'static str; 3]) -> (String, Vec<&'static str>) {
    for first in names.repeat(3) {
        let said = holder(net, first, "join ceremony.json --yes").ok();
        if let Some(address) = said["address"].as_str() {
            run(net, &format!("rm -r {first} ceremony.json"));
            let rest = names.into_iter().filter(|it| *it != first);
            return (address.into(), rest.collect());
        }
    }
    panic!("the ceremony did not end");
}

/// Bug Z7028.
#[test]
fn two_sign_though_only_a_lost_third_saw_the_ceremony_end() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..2].concat());
    let (cold, rest) = lose_the_first_to_end(&net, ["finance", "legal", "security"]);
    let (alice, shop) = (net.address("alice"), net.address("shop"));
    net.run(&format!("draft {shop} 4 --from {alice}")).ok();
    sign(&net, rest[0], "draft.json").fails("no share yet");
    assert!(lantern_client::KeyFile::load(&net.path(rest[0])).is_err());

    net.run(&format!("pay {cold} 5 --wallet localnet/wallets/alice"))
        .ok();
    net.run(&format!("draft {shop} 4 --from {cold}")).ok();
    sign_by(&net, [rest[0], rest[1]], "draft.json");
    net.run("finish signed.json").ok();
}

/// Bug Z7028, in a replacement. The one that stays has both an old share and a new one.
#[test]
fn a_newcomer_and_a_stayer_sign_though_only_a_lost_third_saw_the_replacement_end() {
    let net = Net::start(AS_LOCALNET);
    let (begin, _) = examples()[6].split_once("for lap").unwrap();
    run(&net, &(until_the_move() + begin));
    pay_late(&net);
    let (cold, rest) = lose_the_first_to_end(&net, ["finance", "security", "audit"]);
    assert_eq!(rest, ["security", "audit"]);
    let shop = net.address("shop");
    for signers in [["audit", "security"], ["security", "legal"]] {
        net.run(&format!("draft {shop} 4 --from {cold}")).ok();
        sign_by(&net, signers, "draft.json");
        net.run("finish signed.json").ok();
    }
}

/// Bug Z7740. A kernel that gives the same bytes to each run stands for a snapshot from before the request.
#[test]
fn a_machine_whose_randomness_goes_back_draws_no_nonce_for_two_challenges() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..3].concat());
    let (cold, shop) = (cold(&net), net.address("shop"));
    for amount in [5, 6] {
        net.run(&format!(
            "draft {shop} {amount} --from {cold} --out {amount}"
        ))
        .ok();
    }
    run(
        &net,
        r#"cc -shared -fPIC -o snapshot.so -x c - <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/syscall.h>
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  static int draws;
  if (number == SYS_getrandom) return memset((void *)a, ++draws, b), b;
  return ((long (*)(long, ...))dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
}
END
cp -a finance image"#,
    );
    let nonce_for = |file: &str| {
        let script = format!(
            "rm -r finance; cp -a image finance
             LD_PRELOAD=$PWD/snapshot.so lantern holder sign {file} --yes --wallet finance --passphrase-file passphrase"
        );
        run(&net, &script);
        read(&net, "request.json")["approvals"]["0"]["body"].to_string()
    };
    let first = nonce_for("5");
    assert_eq!(nonce_for("5"), first, "the randomness did not go back");
    let mut nonces = std::collections::BTreeSet::from([first, nonce_for("6")]);
    for other in ["legal", "security"] {
        sign(&net, other, "5").ok();
        nonces.insert(nonce_for("request.json"));
    }
    assert_eq!(nonces.len(), 4, "it used a nonce twice");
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
    join("finance", "again").fails("has ended");
    for name in ["finance", "legal"] {
        assert_eq!(join(name, "ended-ceremony.json").ok(), done);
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
    run(&net, &until_the_move());
    let join = |name, file| holder(&net, name, &format!("join {file} --yes"));
    let replace = |args: &str| {
        let args = format!("replace {args} --moved move.json moved.json");
        holder(&net, "finance", &args)
    };
    holder(&net, "audit", "create --name audit --out audit.card").ok();
    for leaver in ["legal", "security"] {
        replace(&format!(
            "--leaving {leaver} --joining audit.card --out {leaver}.plan"
        ))
        .ok();
    }

    // The newcomer can now work out the first leaver's share, and says that the plan was a mistake.
    for name in ["audit", "finance", "security", "finance"] {
        join(name, "legal.plan").ok();
    }
    join("finance", "security.plan").fails("two seats");

    replace("--leaving legal --joining audit.card --out again").ok();
    join("finance", "again").ok();
    join("finance", "security.plan").fails("two seats");

    replace("--leaving legal --joining security.card --leaving security --joining audit.card")
        .fails("two seats");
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
