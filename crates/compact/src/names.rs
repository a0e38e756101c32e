//! Telling apart the accounts that share a prefix, for half a byte each.
//!
//! A recipient need not be a real key, so anyone can open an account with any prefix. A gateway cannot know of the latest
//! ones. So each [`GROUP`] of names has a checksum: the XOR of their addresses' salted hashes. XOR is linear, so a validator
//! finds the holders that were meant by elimination, and need not try each combination.
//!
//! A directory keeps at most [`HOLDERS`] accounts for a prefix. A group then has at most 96 unknowns for its 128 equations,
//! and is ambiguous once in 2^32 salts, whatever accounts an attacker has opened.

use lantern_protocol::Address;
use siphasher::sip128::SipHasher13;

/// How many names share a checksum.
pub const GROUP: usize = 32;

/// The most accounts that a prefix can stand for.
pub const HOLDERS: usize = 4;

/// An account that has the prefix of the name at this place in a group, but is not the first that does.
pub type Rival = (usize, Address);

fn hash(salt: u64, place: usize, address: &Address) -> u128 {
    let mut bytes = [place as u8; 33];
    bytes[1..].copy_from_slice(&address.0);
    SipHasher13::new_with_keys(salt, 0).hash(&bytes).as_u128()
}

/// The checksum of one group.
pub fn checksum(salt: u64, group: &[Address]) -> u128 {
    (group.iter().enumerate()).fold(0, |sum, (place, address)| sum ^ hash(salt, place, address))
}

/// Puts into `group` those of the `rivals` that give it the `wanted` checksum. If none do, the batch's root will be wrong.
pub fn choose(salt: u64, group: &mut [Address], rivals: &[Rival], wanted: u128) {
    // By its highest bit: a change to the checksum, and the set of rivals that makes it.
    let mut basis = [(0u128, 0u128); u128::BITS as usize];
    for (number, (place, rival)) in rivals.iter().enumerate() {
        let change = hash(salt, *place, &group[*place]) ^ hash(salt, *place, rival);
        let (change, set) = reduce(&basis, change, 1 << number);
        if change != 0 {
            basis[change.ilog2() as usize] = (change, set);
        }
    }

    let (_, chosen) = reduce(&basis, checksum(salt, group) ^ wanted, 0);
    for (number, (place, rival)) in rivals.iter().enumerate() {
        if chosen >> number & 1 == 1 {
            group[*place] = *rival;
        }
    }
}

/// Cancels the highest bit of `change` for as long as `basis` can.
fn reduce(basis: &[(u128, u128)], mut change: u128, mut set: u128) -> (u128, u128) {
    while let Some(bit) = change.checked_ilog2()
        && let (other @ 1.., others_set) = basis[bit as usize]
    {
        change ^= other;
        set ^= others_set;
    }
    (change, set)
}
