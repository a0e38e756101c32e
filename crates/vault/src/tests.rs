//! A vault in a bucket, which is played by a server on loopback.

use super::*;
use axum::{
    Router,
    http::{HeaderMap, StatusCode},
};
use lantern_protocol::{
    Address, Batch, Certificate, Entry, InclusionBuilder, Receipt, Transfer, encode,
};

async fn vault_at(bucket: Router) -> Vault {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/receipts", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, bucket).into_future());
    Vault::open(&url.parse().unwrap(), Digest::default(), Access::Read).unwrap()
}

/// Q5.
#[tokio::test]
async fn odd_names_in_a_bucket_hide_nothing() {
    let list = async || {
        let mut xml = String::from("<ListBucketResult>");
        for name in ["Icon&#13;", "a\u{1}b", "plain", "/", ".."] {
            xml += &format!(
                "<Contents><Key>net/{name}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
                 <CommonPrefixes><Prefix>net/{name}/</Prefix></CommonPrefixes>"
            );
        }
        xml + "</ListBucketResult>"
    };
    let vault = vault_at(Router::new().fallback(list)).await;
    let hours = vault.hours().await.unwrap();
    assert_eq!(hours, [Hour("plain".into())]);
    assert_eq!(
        vault.parcels(&hours[0]).await.unwrap(),
        [ParcelName("net/plain".into())]
    );
}

/// Q7.
#[tokio::test]
async fn a_bucket_that_demands_a_checksum_takes_a_parcel() {
    let put = async |headers: HeaderMap| match headers.contains_key("x-amz-checksum-sha256") {
        true => Ok([("etag", "\"1\"")]),
        false => Err(StatusCode::BAD_REQUEST),
    };
    let vault = vault_at(Router::new().fallback(put)).await;
    vault.put(Parcel::default(), 0, 0, 0).await.unwrap();
}

/// Z7048. No umask gives a folder this mode.
#[tokio::test]
async fn whoever_may_write_to_a_vault_may_write_to_the_folders_in_it() {
    use std::{fs, os::unix::fs::PermissionsExt as _};

    let folder = tempfile::tempdir().unwrap();
    let network = folder.path().join(Digest::default().to_string());
    fs::create_dir(&network).unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o3777)).unwrap();
    let address = VaultAddress::folder(folder.path());
    let vault = Vault::open(&address, Digest::default(), Access::Write).unwrap();
    vault.put(Parcel::default(), 0, 0, 0).await.unwrap();
    for made in [network.join(Hour::of(0).0), network] {
        assert_eq!(
            made.metadata().unwrap().permissions().mode() & 0o7777,
            0o3777
        );
    }
}

/// Bug Z7820. The test above, where `chmod` refuses the setgid bit, as under the unit's `RestrictSUIDSGID`.
#[test]
#[should_panic(expected = "the folders stayed shut")]
fn a_vault_is_shared_though_chmod_refuses_the_setgid_bit() {
    let script = r#"set -e; cc -shared -fPIC -o unit.so -x c - <<'END'
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
int chmod(const char *path, mode_t mode) {
  static int calls; // The first is the test's own, as the operator.
  return calls++ && mode & S_ISGID ? errno = EPERM, -1 : fchmodat(AT_FDCWD, path, mode, 0);
}
END
LD_PRELOAD=$PWD/unit.so "$0" whoever_may_write_to_a_vault"#;
    let folder = tempfile::tempdir().unwrap();
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", script]).current_dir(&folder);
    let ran = shell
        .arg(std::env::current_exe().unwrap())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).into_owned();
    assert!(!said.contains("left == right"), "the folders stayed shut");
    assert!(said.contains("1 passed"), "{said}");
}

/// A vault whose listing has this many pages, each with one long name.
async fn vault_of_pages(pages: usize) -> Vault {
    let list = move |uri: axum::http::Uri| async move {
        let mut pairs = uri.query().unwrap().split('&');
        let token = pairs.find_map(|pair| pair.strip_prefix("continuation-token="));
        let page = token.map_or(1, |token| token.parse::<usize>().unwrap() + 1);
        let more = match page < pages {
            true => format!("<NextContinuationToken>{page}</NextContinuationToken>"),
            false => String::new(),
        };
        let name = "x".repeat(1 << 20);
        format!(
            "<ListBucketResult><CommonPrefixes><Prefix>net/{page}{name}/</Prefix></CommonPrefixes>{more}</ListBucketResult>"
        )
    };
    vault_at(Router::new().fallback(list)).await
}

/// Z1843.
#[tokio::test]
async fn a_listing_is_followed_over_pages_but_not_for_ever() {
    assert_eq!(vault_of_pages(3).await.hours().await.unwrap().len(), 3);
    let hours = vault_of_pages(150).await.hours().await;
    let refusal = hours.map(|hours| hours.len()).unwrap_err().to_string();
    assert!(refusal.contains("too long"), "{refusal}");
}

/// One sender's run of a thousand transfers.
fn long_batch(issued: u64) -> Arc<Batch> {
    let first = Transfer::opening(Address([1; 32]).lane(1), 5);
    let run = (0..1_000).map(|nth| Transfer {
        sequence: nth,
        amount: 1 + issued + nth,
        ..first
    });
    Arc::new(Batch::new(issued, run.collect(), Digest::default()).unwrap())
}

/// Z3603. Each parcel has one more part of each of five batches, and one longer receipt from each of five others.
#[tokio::test]
async fn parts_and_longer_receipts_take_little_room_and_are_read_back_whole() {
    let folder = tempfile::tempdir().unwrap();
    let address = VaultAddress::folder(folder.path());
    let vault = Vault::open(&address, Digest::default(), Access::Write).unwrap();
    let batches = Vec::from_iter((0..10).map(|nth| long_batch(10_000 * nth)));
    let entry = |nth: usize, leaf| {
        let (header, votes) = (batches[nth].header(), Vec::new());
        let certificate = Certificate { header, votes };
        if nth < 5 {
            return Entry::Batch(batches[nth].clone(), certificate);
        }
        let inclusion = InclusionBuilder::new(&batches[nth]).inclusion(leaf);
        Entry::from(Receipt {
            inclusion,
            certificate,
        })
    };
    let entries = |round: u64| Vec::from_iter((0..10).map(|nth| entry(nth, 900 + round as usize)));

    let (mut packer, mut sizes) = (Packer::default(), Vec::new());
    for round in 0..100 {
        // The last is in the next hour, whose folder must stand alone.
        let now = 3_600_000 - 99 + round;
        let mut parcel = packer.begin(7, round, now);
        (entries(round).into_iter()).for_each(|entry| packer.push(&mut parcel, entry));
        let bytes = parcel.into_bytes();
        sizes.push(bytes.len());
        let parcel = Parcel::from_bytes(bytes);
        vault.put(parcel, 7, round, now).await.unwrap();
    }
    assert!(sizes[1..99].iter().all(|size| *size < sizes[0] / 10));
    assert!(sizes[99] > sizes[0]);

    let names = vault.parcels(&Hour::of(0)).await.unwrap();
    assert_eq!(names.len(), 99);
    for (round, name) in (0..).zip(&names) {
        let (parcel, mut splices) = (vault.get(name).await.unwrap(), Vec::new());
        let mut read = Vec::from_iter(parcel.entries(&mut splices).map(Result::unwrap));
        let mut splicer = Splicer::new(&vault, name);
        for splice in splices {
            read.extend(splicer.entry(splice).await.unwrap());
        }
        assert!(read == entries(round), "{name}");
    }
}

#[tokio::test]
async fn a_parcel_of_version_two_keeps_its_bytes_and_a_forged_one_reads_nothing_outside_its_hour() {
    let folder = tempfile::tempdir().unwrap();
    let address = VaultAddress::folder(folder.path());
    let vault = Vault::open(&address, Digest::default(), Access::Write).unwrap();
    let batch = long_batch(1);
    let (header, votes) = (batch.header(), Vec::new());
    let certificate = Certificate { header, votes };
    let entry = Entry::Batch(batch, certificate.clone());
    let mut packer = Packer::default();
    let mut parcel = packer.begin(7, 0, 0);
    packer.push(&mut parcel, entry.clone());
    vault.put(parcel, 7, 0, 0).await.unwrap();

    let tail = encode(&certificate);
    let end = 21 + (parcel::entry_bytes(entry.clone()).len() - tail.len()) as u32;
    let bytes = |name: &str, end: u32| {
        let splice = encode(&(0xe5u8, 2u32, (1u8, name, 21u32, end), (0u8, &tail)));
        [&b"lantern parcel 2\n"[..], &encode(&splice)].concat()
    };
    let mut parcel = packer.begin(7, 1, 1);
    assert!(packer.push_part(&mut parcel, &certificate));
    assert_eq!(parcel.into_bytes(), bytes("0-7-0", end));

    let name = vault.parcels(&Hour::of(0)).await.unwrap().remove(0);
    let read = async |bytes| {
        let mut splices = Vec::new();
        let parcel = Parcel::from_bytes(bytes);
        for _ in 0..2 {
            assert_eq!(parcel.entries(&mut splices).count(), 0);
        }
        let file = folder.path().join(name.to_string());
        let beside = splices
            .remove(0)
            .entry_beside(&file, &mut Patience::default());
        let mut splicer = Splicer::new(&vault, &name);
        assert_eq!(
            splicer.entry(splices.remove(0)).await.ok().flatten(),
            beside
        );
        beside
    };
    assert_eq!(read(bytes("0-7-0", end)).await, Some(entry));
    for (name, end) in [
        ("../1970-01-01T00/0-7-0", end),
        ("", end),
        ("0-7-0", 0),
        ("0-7-0", end - 1),
        ("0-7-0", u32::MAX),
    ] {
        assert_eq!(read(bytes(name, end)).await, None, "{name} {end}");
    }
}
