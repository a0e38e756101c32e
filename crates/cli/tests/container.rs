//! What can be shown of the container image with no Docker engine (J20): that the commands, paths and ports in its files
//! are ones that work. No test here builds or runs the image.

mod harness;

use harness::{Outcome, PATIENCE, Process, eventually, lantern, reserve_address};
use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

const DOCKERFILE: &str = include_str!("../../../deploy/container/Dockerfile");
const COMPOSE: &str = include_str!("../../../deploy/container/compose.yaml");
const FOUND: &str = include_str!("../../../deploy/container/found-test-network");
const PACKAGE: &str = include_str!("../../../scripts/package");
const POSTINST: &str = include_str!("../../../deploy/debian/postinst");
const RELEASES: &str = include_str!("../../../docs/releases.md");

/// The rest of each line of `text` that begins with `key`.
fn all<'a>(text: &'a str, key: &str) -> Vec<&'a str> {
    let lines = text.lines().map(str::trim);
    lines.filter_map(|line| line.strip_prefix(key)).collect()
}

#[track_caller]
fn only<'a>(text: &'a str, key: &str) -> &'a str {
    let [value] = all(text, key)[..] else {
        panic!("{key:?} is not there just once")
    };
    value
}

#[test]
fn the_files_name_only_what_the_package_provides() {
    let package = only(DOCKERFILE, "COPY ").split(' ').next().unwrap();
    assert!(PACKAGE.contains(&format!("\"$dist\"/{package}")));
    assert!(PACKAGE.contains(&format!("--tag {} ", only(COMPOSE, "image: "))));

    let [program]: [&str; 1] = serde_json::from_str(only(DOCKERFILE, "ENTRYPOINT ")).unwrap();
    assert!(PACKAGE.contains(&format!("\"$root/usr/bin/{program}\"")));
    let args: Vec<&str> = serde_json::from_str(only(DOCKERFILE, "CMD ")).unwrap();
    let output = lantern(Path::new("."), &args.join(" ")).output().unwrap();
    assert!(output.status.success());

    // The package makes the user and its home, which is the working folder and the volume.
    let (user, home) = (only(DOCKERFILE, "USER "), only(DOCKERFILE, "WORKDIR "));
    let users = only(POSTINST, "for user in ");
    assert!(users.split([' ', ';']).any(|made| made == user));
    assert!(POSTINST.contains(&format!("-m 700 \"{}\"", home.replace(user, "$user"))));
    let witnesses = only(DOCKERFILE, "VOLUME ");
    let volumes = format!("[data:{home}, witnesses:{witnesses}]");
    assert_eq!(only(COMPOSE, "volumes: "), volumes);

    let (script, _) = only(COMPOSE, "entrypoint: ").split_once(' ').unwrap();
    let (folder, name) = script.rsplit_once('/').unwrap();
    let folder = folder.replace("/usr/share", "$share");
    assert!(PACKAGE.contains(&format!("install -t \"{folder}\" deploy/container/{name}")));
}

/// J20. It shows only that no suite asks for the image. It says nothing of the image itself.
#[test]
#[should_panic(expected = "no suite builds the image")]
fn some_suite_builds_the_image() {
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts");
    let mut calls = Vec::new();
    for script in fs::read_dir(scripts).unwrap().map(Result::unwrap) {
        if script.file_name().to_string_lossy().starts_with("test") {
            let text = fs::read_to_string(script.path()).unwrap();
            calls.extend(all(&text, "scripts/package").into_iter().map(String::from));
        }
    }
    assert!(!calls.is_empty(), "no suite even builds the package");
    assert!(
        calls.iter().any(|options| !options.contains("--no-image")),
        "no suite builds the image"
    );
}

/// Plain processes play the services. Each service's name and port becomes a free port of this machine.
#[test]
fn the_services_found_a_network_on_which_the_guides_payment_is_made() {
    let mut addresses = Vec::new();
    let mut script = FOUND
        .replace("validator-$id:74${id}0", "$(cat ../address-$id)")
        .replace("0.0.0.0:74${id}0", "$(cat ../address-$id)")
        .replace("127.0.0.1:74${id}1", "$(cat ../admin-$id)");
    let mut compose = COMPOSE.to_owned();
    for (service, published) in ["gateway", "indexer"].iter().zip(all(COMPOSE, "ports: ")) {
        let [published]: [&str; 1] = serde_json::from_str(published).unwrap();
        let (outside, port) = published.rsplit_once(':').unwrap();
        assert!(RELEASES.contains(&format!("`http://{outside}`")));
        assert!(COMPOSE.contains(&format!("\n  {service}:\n")));

        let address = reserve_address().to_string();
        for name in [format!("{service}:{port}"), format!("0.0.0.0:{port}")] {
            script = script.replace(&name, &address);
            compose = compose.replace(&name, &address);
        }
        addresses.push(address);
    }

    let home = tempfile::tempdir().unwrap();
    let home = home.path();
    for id in 1..=4 {
        assert!(COMPOSE.contains(&format!("\n  validator-{id}:\n")));
        for name in ["address", "admin"] {
            let address = reserve_address().to_string();
            fs::write(home.join(format!("{name}-{id}")), address).unwrap();
        }
    }

    let binaries = Path::new(env!("CARGO_BIN_EXE_lantern")).with_file_name("");
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let network = only(COMPOSE, "LANTERN_NETWORK: ");
    let shell = |script: &str, args: &[&str]| {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script, "sh"]).args(args);
        shell.current_dir(home).env("PATH", &path);
        shell.env("LANTERN_NETWORK", network);
        shell.env("LANTERN_TIMEOUT", PATIENCE.as_secs().to_string());
        assert!(shell.status().unwrap().success(), "{script}");
    };
    let in_home = |args: &str| {
        let mut command = lantern(home, args);
        command.env("LANTERN_NETWORK", network);
        command
    };

    // Each `docker compose up` runs the founding again, which must then change nothing.
    let (_, folder) = only(COMPOSE, "entrypoint: ").split_once(' ').unwrap();
    let alice = format!("address --wallet {folder}/alice");
    let [first, second] = [(); 2].map(|()| {
        shell(&script, &[folder]);
        Outcome::of(&mut in_home(&alice)).ok()
    });
    assert_eq!(first, second);

    let start = |args: &&str| {
        let mut command = in_home(args);
        Process::spawn(command.env("LANTERN_TETHERED", "1").stdin(Stdio::piped()))
    };
    let mut services = Vec::from_iter(all(&compose, "command: ").iter().map(start));
    assert_eq!(services.len(), 6);
    for address in &addresses {
        eventually("it listens", || {
            std::net::TcpStream::connect(address).is_ok()
        });
    }

    let (_, guide) = RELEASES.split_once("docker compose up -d\n").unwrap();
    let (guide, _) = guide.split_once("```").unwrap();
    let guide = guide
        .replace("docker compose run --rm -T ", "")
        .replace("docker compose run --rm ", "");
    shell(&guide, &[]);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let status = format!("http://{}/v1/status", addresses[1]);
    eventually("the indexer has the payment", || {
        let ask = async {
            reqwest::get(&status)
                .await?
                .json::<serde_json::Value>()
                .await
        };
        runtime
            .block_on(ask)
            .is_ok_and(|status| status["transfers"] == 1)
    });

    // A validator that had not found the word of its `init` would have doubted its disk, and joined as a new incarnation.
    let admin = fs::read_to_string(home.join("admin-1")).unwrap();
    eventually("it votes in its first incarnation", || {
        let ask = async {
            let answer = reqwest::get(format!("http://{admin}/status")).await?;
            answer.json::<lantern_protocol::wire::Status>().await
        };
        runtime.block_on(ask).is_ok_and(|status| {
            status.phase == lantern_protocol::wire::Phase::Voting
                && status.position.incarnation == 0
        })
    });
    for service in &mut services {
        assert_eq!(service.try_wait().unwrap(), None);
    }
}
