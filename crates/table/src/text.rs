//! A file's text, with one kind of line ending.

use encoding_rs_io::DecodeReaderBytesBuilder;
use std::io::{Read, Result};

/// The text of `file`, in which each CR, LF or CRLF is an LF. One file may mix them, if two programs have edited it.
pub fn text_of(file: impl Read) -> impl Read {
    let text = DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file);
    LineFeeds {
        text,
        is_after_cr: false,
    }
}

struct LineFeeds<R> {
    text: R,
    is_after_cr: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, bytes: &mut [u8]) -> Result<usize> {
        loop {
            let read = self.text.read(bytes)?;
            let mut kept = 0;
            for at in 0..read {
                let byte = bytes[at];
                if !(self.is_after_cr && byte == b'\n') {
                    bytes[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
                self.is_after_cr = byte == b'\r';
            }
            if kept > 0 || read == 0 {
                return Ok(kept);
            }
        }
    }
}
