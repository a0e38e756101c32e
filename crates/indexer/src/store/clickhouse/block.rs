//! ClickHouse's `Native` format, for the three types of column that the tables use.
//!
//! A block is its numbers of columns and rows, and then each column whole, after its name and type. The server takes a
//! block only if all of it arrives, so an insert that a crash cuts short adds no rows. In a format of rows, it could
//! add the first few.

/// A block that is being written.
pub struct Block<'a, R> {
    rows: &'a [R],
    columns: u8,
    bytes: Vec<u8>,
}

impl<'a, R> Block<'a, R> {
    pub fn of(rows: &'a [R]) -> Self {
        // The first byte will be the number of columns.
        let mut bytes = vec![0];
        write_length(&mut bytes, rows.len());
        Self {
            rows,
            columns: 0,
            bytes,
        }
    }

    pub fn number(self, name: &str, field: impl Fn(&R) -> u64) -> Self {
        self.column(name, "UInt64", |row| field(row).to_le_bytes())
    }

    pub fn fixed<const N: usize>(self, name: &str, field: impl Fn(&R) -> [u8; N]) -> Self {
        self.column(name, &format!("FixedString({N})"), field)
    }

    pub fn string(mut self, name: &str, field: impl Fn(&R) -> &[u8]) -> Self {
        self.begin_column(name, "String");
        for row in self.rows {
            write_string(&mut self.bytes, field(row));
        }
        self
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes[0] = self.columns;
        self.bytes
    }

    fn column<const N: usize>(
        mut self,
        name: &str,
        kind: &str,
        field: impl Fn(&R) -> [u8; N],
    ) -> Self {
        self.begin_column(name, kind);
        self.bytes.reserve(N * self.rows.len());
        for row in self.rows {
            self.bytes.extend_from_slice(&field(row));
        }
        self
    }

    fn begin_column(&mut self, name: &str, kind: &str) {
        self.columns += 1;
        write_string(&mut self.bytes, name.as_bytes());
        write_string(&mut self.bytes, kind.as_bytes());
    }
}

fn write_string(bytes: &mut Vec<u8>, string: &[u8]) {
    write_length(bytes, string.len());
    bytes.extend_from_slice(string);
}

fn write_length(bytes: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        bytes.push(length as u8 | 0x80);
        length >>= 7;
    }
    bytes.push(length as u8);
}

/// One block that was read: the values of each column, in the order of the query.
pub struct Columns<'a> {
    pub rows: usize,
    columns: Vec<Values<'a>>,
}

enum Values<'a> {
    /// All end to end, each of this width.
    Fixed(&'a [u8], usize),
    Strings(Vec<&'a [u8]>),
}

impl<'a> Columns<'a> {
    /// Takes one block from the front of `bytes`. A server that fails half way through an answer appends its error as
    /// text, and that is no block.
    pub fn read(bytes: &mut &'a [u8]) -> Option<Self> {
        let count = read_length(bytes)?;
        let rows = read_length(bytes)?;
        let mut columns = Vec::new();
        for _ in 0..count {
            read_string(bytes)?;
            let width = match read_string(bytes)? {
                b"UInt64" => 8,
                b"FixedString(16)" => 16,
                b"FixedString(32)" => 32,
                b"String" => {
                    let strings = (0..rows).map(|_| read_string(bytes));
                    columns.push(Values::Strings(strings.collect::<Option<_>>()?));
                    continue;
                }
                _ => return None,
            };
            columns.push(Values::Fixed(
                bytes.split_off(..rows.checked_mul(width)?)?,
                width,
            ));
        }
        Some(Self { rows, columns })
    }

    pub fn bytes(&self, column: usize, row: usize) -> Option<&'a [u8]> {
        match self.columns.get(column)? {
            Values::Fixed(all, width) => all.get(row * width..(row + 1) * width),
            Values::Strings(strings) => strings.get(row).copied(),
        }
    }

    pub fn fixed<const N: usize>(&self, column: usize, row: usize) -> Option<[u8; N]> {
        self.bytes(column, row)?.try_into().ok()
    }

    pub fn number(&self, column: usize, row: usize) -> Option<u64> {
        self.fixed(column, row).map(u64::from_le_bytes)
    }
}

fn read_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_length(bytes)?;
    bytes.split_off(..length)
}

fn read_length(bytes: &mut &[u8]) -> Option<usize> {
    let mut length = 0;
    for shift in (0..63).step_by(7) {
        let byte = *bytes.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(length);
        }
    }
    None
}
