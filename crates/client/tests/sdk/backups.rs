//! A program copies its own wallet's folder, while it and another process pay from it.

use crate::{
    fake::{Fake, Manner::Honest},
    wallet::{Scene, payment},
};
use lantern_client::Wallet;
use std::{env, fs, path::Path, process::Command, thread, time::Duration};

const EACH: usize = 100;
const FOLDER: &str = "LANTERN_TEST_SHARED_FOLDER";

async fn sign_many(wallet: &Wallet, name: &str) {
    for bill in 0..EACH {
        let bill = payment(1, &format!("{name} {bill}"));
        wallet.sign(&[bill]).await.unwrap();
    }
}

/// Bug F24. The test runs itself as the other process.
#[tokio::test]
async fn copying_a_folder_does_not_let_two_processes_write_at_once() {
    if let Some(folder) = env::var_os(FOLDER) {
        let wallet = Wallet::open(Path::new(&folder), Fake::new().client(&[Honest]).await);
        return sign_many(&wallet.unwrap(), "theirs").await;
    }
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let folder = scene.folder.path().to_owned();
    let copier = thread::spawn(move || {
        let mut other = Command::new(env::current_exe().unwrap());
        let other = other.arg("backups::copying").env(FOLDER, &folder);
        let mut other = other.spawn().unwrap();
        while other.try_wait().unwrap().is_none() {
            for file in fs::read_dir(&folder).into_iter().flatten().flatten() {
                _ = fs::read(file.path());
            }
        }
        other.wait().unwrap()
    });

    sign_many(&wallet, "ours").await;
    assert!(copier.join().unwrap().success());
    assert_eq!(wallet.pending(3 * EACH).await.unwrap().len(), 2 * EACH);
}

/// Bug Z1950.
#[tokio::test]
async fn a_first_read_sends_nothing_that_another_process_signed_meanwhile() {
    let scene = Scene::new();
    scene.fake.ledger().look_takes = Duration::from_secs(1);
    let slow = scene.open(&[Honest]).await;
    let quick = Wallet::open(scene.folder.path(), Fake::new().client(&[Honest]).await).unwrap();

    let (ours, theirs) = ([payment(1, "ours")], [payment(2, "theirs")]);
    let meanwhile = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        quick.sign(&theirs).await
    };
    tokio::try_join!(slow.sign(&ours), meanwhile).unwrap();
    assert_eq!(scene.fake.ledger().seen, []);
    assert_eq!(slow.pending(3).await.unwrap().len(), 2);
}
