//! Numbers in LEB128: seven bits to a byte, the lowest first.

use crate::Invalid;

/// Appends `number`.
#[inline]
pub fn write_varint(bytes: &mut Vec<u8>, mut number: u128) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Takes a number from the front of `bytes`.
#[inline]
pub fn read_varint<T: TryFrom<u128>>(bytes: &mut &[u8]) -> Result<T, Invalid> {
    let mut number = 0;
    // Eighteen bytes hold 126 bits, more than 2^53 transfers of the whole supply can add up to.
    for shift in (0..126).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(Invalid::Encoding)?;
        number |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return T::try_from(number).map_err(|_| Invalid::Encoding);
        }
    }
    Err(Invalid::Encoding)
}

/// Takes `N` bytes from the front of `bytes`.
#[inline]
pub fn read_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Invalid> {
    let array;
    (array, *bytes) = bytes.split_first_chunk().ok_or(Invalid::Encoding)?;
    Ok(*array)
}
