//! A list of addresses: a text with one on each line, or a table with one in each row.

use crate::{
    columns::may_name_addresses,
    records::{Records, SEPARATORS, cell, cells},
    text::text_of,
    words::{
        is_a_whole_address, is_like_an_address, is_too_long_for_a_word, mentions_an_address, words,
    },
};
use anyhow::{Context as _, Result, bail, ensure};
use csv::ByteRecord;
use lantern_protocol::{Address, Invalid, Signature};
use std::io::Read;

/// Room for a million addresses, each with a few other cells.
const MAX_BYTES: u64 = 256 << 20;

/// The most lines that a title and a heading may take.
const MAX_ABOVE: usize = 1_000;

/// The one address in each row of `file`. Only empty rows, a title and a heading may have none.
pub fn read_addresses(file: impl Read) -> Result<Vec<Address>> {
    read(file, MAX_BYTES, |address, _| Ok(address))
}

/// The same, each with the signature in its row, if that has one. It has room for a whole keyring's.
pub fn read_signed_addresses(file: impl Read) -> Result<Vec<(Address, Option<Signature>)>> {
    read(file, 64 * MAX_BYTES, |address, record| {
        ensure!(!address.is_weak(), Invalid::WeakKey);
        let mut found = None;
        for cell in cells(record) {
            for word in words(&cell).filter(|word| is_like_a_signature(word)) {
                ensure!(found.is_none(), "it has more than one signature");
                let signature = word.to_ascii_lowercase().parse();
                found = Some(signature.ok().context("its signature is damaged")?);
            }
        }
        Ok((address, found))
    })
}

/// Whether `word` is nearer to a signature than to a hash or a token, which may be in any sheet.
fn is_like_a_signature(word: &str) -> bool {
    word.bytes().filter(u8::is_ascii_hexdigit).count() > size_of::<Signature>() * 3 / 2
}

fn read<T>(
    file: impl Read,
    most: u64,
    row: impl Fn(Address, &ByteRecord) -> Result<T>,
) -> Result<Vec<T>> {
    let mut text = Vec::new();
    let length = text_of(file).take(most).read_to_end(&mut text)?;
    ensure!(
        (length as u64) < most,
        "it is too long; split it into parts under {} MiB",
        most >> 20
    );

    addresses(Records::new(&text[..], separator_of(&text)), row)
}

/// The first separator that leaves the first address alone in its cell. A plain list needs none.
fn separator_of(text: &[u8]) -> u8 {
    let fits = |separator: &u8| {
        let (mut records, mut record) = (Records::new(text, *separator), ByteRecord::new());
        while let Ok(Some(_)) = records.next(&mut record) {
            if cells(&record).any(|cell| mentions_an_address(&cell)) {
                return cells(&record).any(|cell| is_a_whole_address(&cell));
            }
        }
        false
    };
    SEPARATORS.into_iter().find(fits).unwrap_or(SEPARATORS[0])
}

fn addresses<T>(
    mut records: Records<'_>,
    row: impl Fn(Address, &ByteRecord) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut accounts, mut above) = (Vec::new(), Vec::new());
    let mut record = ByteRecord::new();
    while let Some(line) = records.next(&mut record)? {
        match address_in(&record).with_context(|| format!("line {line}"))? {
            Some((column, address)) => {
                if let Some(line) = row_among(&std::mem::take(&mut above), column) {
                    bail!("line {line} has no address, or a damaged one");
                }
                accounts.push(row(address, &record).with_context(|| format!("line {line}"))?);
            }
            None if above.len() == MAX_ABOVE => bail!("its first {line} lines have no address"),
            None if accounts.is_empty() => above.push((line, record.clone())),
            None => ensure!(!has_words(&record), "line {line} has no address"),
        }
    }
    ensure!(!accounts.is_empty(), "it has no address");
    Ok(accounts)
}

/// A record's address, and its column.
fn address_in(record: &ByteRecord) -> Result<Option<(usize, Address)>> {
    // Beside a whole address, a short word such as `LP1042` is only a customer's code.
    let is_one = match cells(record).any(|cell| mentions_an_address(&cell)) {
        true => is_a_whole_address,
        false => is_like_an_address,
    };
    let mut found = None;
    for (column, cell) in cells(record).enumerate() {
        for word in words(&cell).filter(|word| is_one(word)) {
            ensure!(found.is_none(), "it has more than one address");
            found = Some((column, word.parse()?));
        }
    }
    Ok(found)
}

/// The line of a row that has lost its address, among the records `above` the first one, which is in `column`.
fn row_among(above: &[(u64, ByteRecord)], column: usize) -> Option<u64> {
    let heading = above
        .iter()
        .rposition(|(_, it)| may_name_addresses(&cell(it, column)));
    let is_a_row = |at: usize, record: &ByteRecord| {
        let is_damaged = cells(record).any(|cell| words(&cell).any(is_too_long_for_a_word));
        let is_in_the_table = match heading {
            Some(heading) => at > heading,
            None => at + 1 == above.len() && has_no_value(record, column),
        };
        is_damaged || (is_in_the_table && has_words(record))
    };
    let mut rows = above.iter().enumerate();
    rows.find_map(|(at, (line, record))| is_a_row(at, record).then_some(*line))
}

/// Whether the cell in `column` is empty, or is a spreadsheet's error, such as `#N/A`.
fn has_no_value(record: &ByteRecord, column: usize) -> bool {
    let text = cell(record, column);
    let is_an_error = text.starts_with('#') && !text.contains(char::is_lowercase);
    column < record.len()
        && (text.is_empty() || is_an_error)
        && !cell(record, 0).starts_with("sep=")
}

fn has_words(record: &ByteRecord) -> bool {
    cells(record).any(|cell| cell.contains(char::is_alphanumeric))
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Address = Address([1; 32]);
    const B: Address = Address([2; 32]);

    /// Bug Y20.
    #[test]
    fn a_saved_sheet_reads_as_a_plain_list_does() {
        let loud = B.to_string().to_uppercase();
        let sheet =
            format!("\u{feff}Customers;\r\nName;Address\r\n\"Ann, Ltd\";\"{A}\"\r\n;\r\nBo;{loud}");
        for file in [
            Vec::from_iter(sheet.encode_utf16().flat_map(u16::to_le_bytes)),
            sheet.replacen(';', "", 1).into(),
            sheet.into(),
            [b"Zo\xeb,", format!("{A}\nBo,{B}").as_bytes()].concat(),
            format!("{A};\"two\nlines\"\n{B};one").into(),
            format!("Customers,,\n,,\nAnn,{A},x\nBo,{B},y").into(),
            format!("Account,Operations\nDate,2027\nCustomer,Deposit address\nAnn,{A}\nBo,{B}")
                .into(),
            format!("sep=,\nAnn,{A}\nBo,{B}").into(),
            format!("Customers\n---\n{A}\r{B}").into(),
        ] {
            assert_eq!(read_addresses(&file[..]).unwrap(), [A, B]);
        }
    }

    /// Bug Z4823.
    #[test]
    fn signatures_survive_a_spreadsheet_and_a_damaged_one_names_its_line() {
        let [a, b] = [1, 2].map(|it| lantern_protocol::SecretKey::from_seed(&[it; 32]).address());
        let (signature, hash) = (Signature([0xab; 64]), "cd".repeat(32));
        let loud = signature.to_string().to_uppercase();
        for file in [
            format!("{a},{signature}\n{b}\n"),
            format!("\u{feff}Address;Signature\r\n\"{a}\";\"{loud}\"\r\n{b};{hash}\r\n"),
        ] {
            let read = read_signed_addresses(file.as_bytes()).unwrap();
            assert_eq!(read, [(a, Some(signature)), (b, None)]);
        }
        for end in [&loud[1..], &format!("{loud},{loud}")] {
            let error = read_signed_addresses(format!("{a}\n{b},{end}").as_bytes());
            assert_eq!(error.unwrap_err().to_string(), "line 2");
        }
    }

    /// Bug Z5612.
    #[test]
    fn a_spare_cell_that_only_resembles_an_address_or_a_signature_is_ignored() {
        let a = lantern_protocol::SecretKey::from_seed(&[1; 32]).address();
        for cell in [
            &format!("0x{}", "7c".repeat(32)),
            "LP1042",
            &"Zq9".repeat(40),
        ] {
            for file in [format!("{a},{cell}\n"), format!("{cell};{a}\n")] {
                assert_eq!(read_signed_addresses(file.as_bytes()).unwrap(), [(a, None)]);
            }
        }
        assert!(read_addresses(format!("lp1042\n{a}").as_bytes()).is_err());
    }

    /// Bug Y12.
    #[test]
    fn a_mistake_names_its_line_even_in_the_first_row() {
        for (file, line) in [
            (format!("{A}\n{B}q"), 2),
            (format!("{A}\n{A},{B}"), 2),
            (format!("{A}\nBo"), 2),
            (format!("{}\n{B}", &A.to_string()[1..]), 1),
            (format!("Customer,Deposit address\nAnn,#N/A\nBo,{B}"), 2),
            (format!("Type,Address\nwallet,#N/A\nwallet,{B}"), 2),
            (format!("Ann,#N/A\nBo,{B}"), 1),
            (format!("Ann;\nBo;{B}"), 1),
            (format!("Ann,\nBo,{B}"), 1),
            (format!("name,address\nAnn,\nBo,{B}"), 2),
            (format!("name;address\nAnn;none yet\nBo;{B}"), 2),
        ] {
            let error = read_addresses(file.as_bytes())
                .expect_err(&file)
                .to_string();
            assert!(
                error.starts_with(&format!("line {line}")),
                "{file}: {error}"
            );
        }
    }
}
