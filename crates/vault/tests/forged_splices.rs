//! What a forged parcel costs its reader.

use lantern_protocol::{Batch, Certificate, Digest, Entry, Transfer, encode};
use lantern_vault::{Access, Hour, Packer, Parcel, Patience, Splicer, Vault, VaultAddress};

/// Bug Z4354. Each splice takes 27 bytes, and names another megabyte of junk.
#[tokio::test]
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

/// How many of 8,000 splices a reader of files makes whole. Each names one short batch, with a certificate in so many `kinds`.
async fn made_whole(kinds: u16, do_they_verify: bool) -> usize {
    use lantern_protocol::{Address, Signature, Vote};
    let folder = tempfile::tempdir().unwrap();
    let address = VaultAddress::folder(folder.path());
    let vault = Vault::open(&address, Digest::default(), Access::Write).unwrap();
    let opening = |owner| Transfer::opening(Address([owner; 32]).lane(1), 5);
    let batch = Batch::new(1, (1..100).map(opening).collect(), Digest::default()).unwrap();
    let certificate = |voter| Certificate {
        header: batch.header(),
        votes: vec![Vote {
            voter,
            shortfalls: [].into(),
            signature: Signature([0; 64]),
        }],
    };
    let mut packer = Packer::default();
    let mut parcel = packer.begin(7, 0, 0);
    let whole = Entry::Batch(batch.clone().into(), certificate(0));
    packer.push(&mut parcel, whole);
    (0..8_000).for_each(|nth| assert!(packer.push_part(&mut parcel, &certificate(nth % kinds))));
    let mut splices = Vec::new();
    assert_eq!(parcel.entries(&mut splices).count(), 1);
    vault.put(parcel, 7, 0, 0).await.unwrap();

    let name = vault.parcels(&Hour::of(0)).await.unwrap().remove(0);
    let (file, mut patience) = (folder.path().join(name.to_string()), Patience::default());
    let read = splices.into_iter().filter_map(|splice| {
        splice.entry_beside(&file, &mut patience)?;
        do_they_verify.then(|| patience.note_sound());
        Some(())
    });
    read.count()
}

/// Bug Z4354.
#[tokio::test]
async fn only_entries_that_repeat_or_do_not_verify_use_up_a_readers_patience() {
    assert_eq!(made_whole(8_000, true).await, 8_000);
    assert!(made_whole(8_000, false).await < 8_000);
    assert!(made_whole(2, true).await < 8_000);
}
