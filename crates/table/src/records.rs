//! A file's records, with their lines: which separator it has, and where its table begins.

use crate::{quotes::Watched, text::text_of, words::mentions_an_address};
use anyhow::{Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};
use std::{
    borrow::Cow,
    io::{Chain, Cursor, Read},
};

/// The table must begin within this many bytes.
const HEAD: u64 = 64 << 10;

pub const SEPARATORS: [u8; 4] = *b",;\t|";

/// The first record of a table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Beginning {
    Heading,
    Row,
}

type Text<'a> = Box<dyn Read + 'a>;
type WithLineEnd<R> = Chain<R, &'static [u8]>;

/// The records from the first row on.
pub struct Records<'a> {
    /// Its last part is an empty line, which a record takes in only if a quotation mark is still open.
    reader: Reader<WithLineEnd<WithLineEnd<Watched<Text<'a>>>>>,
    /// The columns in which the latest record goes on after a closing quotation mark.
    pub run_ons: Vec<usize>,
    /// Whether the file ends in the latest record, with no line end.
    pub is_unended: bool,
    pub separator: u8,
    /// The lines above the heading, each with its number.
    pub title: Vec<(u64, String)>,
    /// The line that names the columns, and their names.
    pub heading: Option<(u64, Vec<String>)>,
}

impl<'a> Records<'a> {
    /// Takes the separator with which some record `begins` the table soonest. Lines above a heading are its title.
    pub fn open(
        file: impl Read + 'a,
        begins: fn(&ByteRecord) -> Option<Beginning>,
    ) -> Result<Self> {
        let mut text = text_of(file);
        let mut head = Vec::new();
        text.by_ref().take(HEAD).read_to_end(&mut head)?;
        ensure!(!head.trim_ascii().is_empty(), "it has no rows");

        let mut record = ByteRecord::new();
        let tried = SEPARATORS.map(|separator| {
            let mut records = Records::new(&head[..], separator);
            for before in 0.. {
                let line = records.next(&mut record).ok()??;
                if let Some(beginning) = begins(&record).filter(|_| record.len() > 1) {
                    return Some((line, before, separator, beginning));
                }
            }
            None
        });
        let Some((_, before, separator, beginning)) =
            tried.into_iter().flatten().min_by_key(|found| found.0)
        else {
            bail!(
                "it has no column of addresses beside one of amounts; save it as CSV, with the headings address and amount"
            );
        };

        let mut records = Self::new(Cursor::new(head).chain(text), separator);
        for _ in 0..before {
            let line = records.next(&mut record)?.unwrap_or_default();
            // With no heading, such a line could be a row whose address was mistyped.
            ensure!(
                beginning == Beginning::Heading
                    || is_blank(&record)
                    || cell(&record, 0).starts_with("sep="),
                "line {line} has no Lantern Pay address, and no heading named address; put the headings address and amount just above the rows"
            );
            let text = Vec::from_iter(cells(&record)).join(" ");
            records.title.push((line, text));
        }
        if beginning == Beginning::Heading {
            let line = records.next(&mut record)?.unwrap_or_default();
            ensure!(
                !cells(&record).any(|name| mentions_an_address(&name)),
                "line {line}: the heading holds an address, so it hides rows; end its line, and close any quotation mark in it"
            );
            records.heading = Some((line, cells(&record).map(Cow::into_owned).collect()));
        }
        Ok(records)
    }

    pub fn new(text: impl Read + 'a, separator: u8) -> Self {
        let text: Text<'a> = Box::new(text);
        // Lines are counted right only if the last one ends too.
        let text = Watched::new(text, separator).chain(&b"\n"[..]);
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator)
            .terminator(Terminator::Any(b'\n'))
            .from_reader(text.chain(&b"\n"[..]));
        Self {
            reader,
            run_ons: Vec::new(),
            is_unended: false,
            separator,
            title: Vec::new(),
            heading: None,
        }
    }

    /// Reads the next record, and returns the line on which it ends.
    pub fn next(&mut self, record: &mut ByteRecord) -> Result<Option<u64>> {
        let first = self.reader.position().line();
        let is_read = self.reader.read_byte_record(record)?;
        let is_open = is_read && self.reader.get_ref().get_ref().1.is_empty();
        // One that hides rows gets a message that names its column.
        ensure!(
            !is_open || mentions_an_address(&cell(record, record.len() - 1)),
            "line {first}: a quotation mark is not closed, so the file may have been cut short"
        );
        let line = self.reader.position().line() - 1 - u64::from(is_open);
        let text = self.reader.get_mut().get_mut().0.get_mut().0;
        self.run_ons = text.take_run_ons(line);
        self.is_unended = !text.has_ended(line);
        Ok(is_read.then_some(line))
    }
}

/// A cell's text without the spaces round it, or nothing if the record is shorter.
pub fn cell(record: &ByteRecord, index: usize) -> Cow<'_, str> {
    match String::from_utf8_lossy(record.get(index).unwrap_or_default()) {
        Cow::Borrowed(text) => text.trim().into(),
        Cow::Owned(text) => text.trim().to_owned().into(),
    }
}

pub fn cells(record: &ByteRecord) -> impl Iterator<Item = Cow<'_, str>> {
    (0..record.len()).map(|index| cell(record, index))
}

pub fn is_blank(record: &ByteRecord) -> bool {
    cells(record).all(|cell| cell.is_empty())
}
