//! Names every row of a payout that may have been paid apart from it, since the user's word will cover them all.

/// The unsigned rows of a payout that pay one recipient one amount.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnpaidRows {
    /// Their numbers, counted from 1.
    pub rows: Vec<u64>,
    /// The other transfers that have paid the same since the payout began.
    pub sequences: Vec<u64>,
}

impl UnpaidRows {
    pub(crate) fn describe(all: &[Self]) -> String {
        let (mut alike, mut rest) = (Vec::new(), Vec::new());
        for Self { rows, sequences } in all {
            match sequences.is_empty() {
                true => rest.extend(rows),
                false => alike.push(format!(
                    "row {} (sequence {})",
                    ranges(rows),
                    ranges(sequences)
                )),
            }
        }
        let alike = alike.join(", ");
        match rest.is_empty() {
            true => format!("{alike}. No other row is unsigned"),
            false => format!(
                "{alike}. These rows are unsigned, and match nothing: {}",
                ranges(&rest)
            ),
        }
    }
}

/// Such as "1-3, 7".
fn ranges(numbers: &[u64]) -> String {
    let mut numbers = numbers.to_vec();
    numbers.sort_unstable();
    let range = |run: &[u64]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    Vec::from_iter(numbers.chunk_by(|one, next| one + 1 == *next).map(range)).join(", ")
}

#[test]
fn neighbours_are_named_as_one_range() {
    assert_eq!(ranges(&[7, 1, 2, 3, 9, 10]), "1-3, 7, 9-10");
}
