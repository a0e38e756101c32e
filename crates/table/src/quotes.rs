//! What the CSV reader forgives and does not report: text after a closing quotation mark, and a last line with no end.

use std::{
    collections::VecDeque,
    io::{Read, Result},
};

#[derive(Clone, Copy)]
enum Place {
    CellStart,
    Bare,
    Quoted,
    /// Just after a quotation mark, which closes the cell unless another follows.
    Mark,
    Closed,
}

/// Passes a text on unchanged, and notes those two things.
pub struct Watched<R> {
    text: R,
    separator: u8,
    place: Place,
    line: u64,
    column: usize,
    /// The line and the column of each cell that goes on after its quotation marks.
    run_ons: VecDeque<(u64, usize)>,
}

impl<R> Watched<R> {
    pub fn new(text: R, separator: u8) -> Self {
        Self {
            text,
            separator,
            place: Place::CellStart,
            line: 1,
            column: 0,
            run_ons: VecDeque::new(),
        }
    }

    /// Whether the end of `line` has been read.
    pub fn has_ended(&self, line: u64) -> bool {
        line < self.line
    }

    /// The columns that go on after their quotation marks, since the last call and up to the end of `line`.
    pub fn take_run_ons(&mut self, line: u64) -> Vec<usize> {
        let count = self.run_ons.partition_point(|it| it.0 <= line);
        self.run_ons.drain(..count).map(|it| it.1).collect()
    }

    fn see(&mut self, byte: u8) {
        self.line += u64::from(byte == b'\n');
        self.place = match (self.place, byte) {
            (Place::Quoted, b'"') => Place::Mark,
            (Place::Quoted, _) | (Place::CellStart | Place::Mark, b'"') => Place::Quoted,
            (_, b'\n') => {
                self.column = 0;
                Place::CellStart
            }
            _ if byte == self.separator => {
                self.column += 1;
                Place::CellStart
            }
            (Place::Mark | Place::Closed, b' ' | b'\t') => Place::Closed,
            (Place::Mark | Place::Closed, _) => {
                self.run_ons.push_back((self.line, self.column));
                Place::Bare
            }
            _ => Place::Bare,
        };
    }
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, bytes: &mut [u8]) -> Result<usize> {
        let read = self.text.read(bytes)?;
        bytes[..read].iter().for_each(|byte| self.see(*byte));
        Ok(read)
    }
}
