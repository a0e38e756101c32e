//! What a forged parcel costs its reader.

use lantern_protocol::{Digest, encode};
use lantern_vault::{Access, Hour, Parcel, Splicer, Vault, VaultAddress};

/// Bug Z4354. Each splice takes 27 bytes, and names another megabyte of junk.
#[tokio::test]
#[should_panic(expected = "it goes on fetching")]
async fn a_reader_gives_up_on_a_parcel_whose_splices_come_to_a_gigabyte_of_junk() {
    const STRETCH: u32 = 1 << 20;
    let folder = tempfile::tempdir().unwrap();
    let address = VaultAddress::folder(folder.path());
    let vault = Vault::open(&address, Digest::default(), Access::Write).unwrap();
    let junk = Parcel::from_bytes(vec![0xff; 2 * STRETCH as usize]);
    vault.put(junk, 7, 0, 0).await.unwrap();
    let name = vault.parcels(&Hour::of(0)).await.unwrap().remove(0);

    let mut forged = b"lantern parcel 2\n".to_vec();
    for start in 0..=1_024u32 {
        let splice = encode(&(0xe5u8, 1u32, (1u8, "0-7-0", start, start + STRETCH)));
        forged.extend(encode(&splice));
    }
    let mut splices = Vec::new();
    assert_eq!(Parcel::from_bytes(forged).entries(&mut splices).count(), 0);

    let (last, mut splicer) = (splices.pop().unwrap(), Splicer::new(&vault, &name));
    for splice in splices {
        assert_eq!(splicer.entry(splice).await.unwrap(), None);
    }
    // Only a reader that still fetches can notice this.
    std::fs::remove_file(folder.path().join(name.to_string())).unwrap();
    assert!(splicer.entry(last).await.is_ok(), "it goes on fetching");
}
