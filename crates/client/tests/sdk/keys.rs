use crate::fake;
use lantern_client::{Client, Error, KeyFile, Phrase, Wallet, slip10};
use lantern_protocol::{Genesis, Network, Parameters};
use std::{fs, os::unix::fs::PermissionsExt as _};

#[test]
fn bip39_matches_the_published_vectors() {
    let vectors: Vec<_> = include_str!("bip39.txt").lines().skip(1).collect();
    assert_eq!(vectors.len(), 24);
    for (seed, words) in vectors.iter().map(|line| line.split_once(' ').unwrap()) {
        assert_eq!(
            hex::encode(*Phrase::parse(words).unwrap().seed("TREZOR")),
            seed
        );
    }
}

#[test]
fn slip10_matches_the_published_vectors() {
    let check = |seed: Vec<u8>, path: [u32; 5], secrets: [&str; 6]| {
        for (depth, secret) in secrets.into_iter().enumerate() {
            assert_eq!(hex::encode(*slip10(&seed, &path[..depth])), secret);
        }
    };
    check(
        (0..16).collect(),
        [0, 1, 2, 2, 1_000_000_000],
        [
            "2b4be7f19ee27bbf30c667b642d5f4aa69fd169872f8fc3059c08ebae2eb19e7",
            "68e0fe46dfb67e368c75379acec591dad19df3cde26e63b93a8e704f1dade7a3",
            "b1d0bad404bf35da785a64ca1ac54b2617211d2777696fbffaf208f746ae84f2",
            "92a5b23c0b8a99e37d07df3fb9966917f5d06e02ddbd909c7e184371463e9fc9",
            "30d1dc7e5fc04c31219ab25a27ae00b50f6fd66622f6e9c913253d6511d1e662",
            "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793",
        ],
    );
    check(
        (0..64).map(|at| 0xff - 3 * at).collect(),
        [0, 2_147_483_647, 1, 2_147_483_646, 2],
        [
            "171cb88b1b3c1db25add599712e36245d75bc65a1a5c9e18d76f9f2b1eab4012",
            "1559eb2bbec5790b0c65d8693e4d0875b1747f4970ae8b650486ed7470845635",
            "ea4f5bfe8694d8bb74b7b59404632fd5968b774ed545e810de9c32a4fb4192f4",
            "3757c7577170179c7868353ada796c839135b3d30554bbb74a4b1e4a5a58505c",
            "5837736c89570de861ebc173b1086da4f505d4adb387c6a1b1342d5e4ac9ec72",
            "551d333177df541ad876a60ea71f00447931c0a9da16f227c11ea080d7391b8d",
        ],
    );
}

fn abandon() -> Phrase {
    Phrase::parse(&("Abandon\n ".repeat(11) + "about")).unwrap()
}

#[test]
fn a_phrase_gives_the_address_that_the_typescript_sdk_derives() {
    let address = "lp1uutclrn6h0ny3p75jjkhj3c7xedwggf2v25fg0t66676fu23jnlqvvhaqq";
    assert_eq!(abandon().key(0).unwrap().address().to_string(), address);
    assert_ne!(abandon().key(1).unwrap().address().to_string(), address);
    assert!(matches!(
        Phrase::parse(&"abandon ".repeat(12)),
        Err(Error::Phrase(_))
    ));
}

#[test]
fn a_key_at_rest_opens_with_its_passphrase_alone_and_is_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let phrase = Phrase::generate();
    KeyFile::create(folder.path(), &phrase, 0, Some("caf\u{e9}")).unwrap();
    let again = KeyFile::create(folder.path(), &Phrase::generate(), 0, None);
    assert!(matches!(again, Err(Error::WalletExists(_))));

    let path = folder.path().join("key.json");
    assert!(
        !fs::read_to_string(&path)
            .unwrap()
            .contains(&phrase.reveal()[..20])
    );
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
    let file = KeyFile::load(folder.path()).unwrap();
    assert!(matches!(file.phrase("cafe"), Err(Error::Passphrase)));
    assert_eq!(
        file.phrase("cafe\u{301}").unwrap().reveal(),
        phrase.reveal()
    );
}

#[test]
fn test_keys_stay_off_real_networks() {
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(
        KeyFile::create(folder.path(), &abandon(), 0, Some("secret")),
        Err(Error::TestKey)
    ));
    KeyFile::create(folder.path(), &Phrase::generate(), 0, None).unwrap();

    let parameters = Parameters {
        reserve: 1,
        ..Parameters::default()
    };
    let real = Network::new(Genesis {
        test: false,
        parameters,
        ..fake::genesis()
    })
    .unwrap();
    let client = Client::new(real, &["http://127.0.0.1:1"]).unwrap();
    assert!(matches!(
        Wallet::open(folder.path(), client),
        Err(Error::TestKey)
    ));
}

#[test]
fn a_misspelt_word_of_a_phrase_is_counted_from_one() {
    let phrase = Phrase::generate().reveal();
    assert!(Phrase::parse(&phrase).is_ok());
    for place in [1, 2, 24] {
        let mut words = Vec::from_iter(phrase.split(' '));
        words[place - 1] = "lanturn";
        let said = Phrase::parse(&words.join(" ")).unwrap_err().to_string();
        assert!(said.contains(&format!("word {place} is not")), "{said}");
    }
}

/// Bug Z4243.
#[test]
fn no_wallet_is_made_in_a_folder_that_a_shell_would_have_expanded() {
    for (first, folder) in [("~", "~/wallet"), ("$HOME", "$HOME/wallet")] {
        let made = KeyFile::create(folder.as_ref(), &Phrase::generate(), 0, None);
        assert!(matches!(made, Err(Error::Unexpanded(_))));
        assert!(!std::path::Path::new(first).exists());
    }
}
