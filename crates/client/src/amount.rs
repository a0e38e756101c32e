//! Amounts are integers inside, and decimals for people. Nothing is ever rounded.

use lantern_protocol::Network;

/// Why a piece of text is not an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum AmountError {
    #[error("this is not an amount; write digits with at most one point, such as 12.50")]
    Malformed,
    #[error("amounts on this network have at most {0} digits after the point")]
    TooPrecise(u8),
    #[error("this amount is more than any network can hold")]
    TooLarge,
    #[error(
        "{0}.{1} could be thousands or decimals; write {0}{1}, or leave out the zeros at the end"
    )]
    MayBeThousands(String, String),
}

/// The number of smallest units in `text`, on a network that has `decimals` digits after the point.
pub fn parse_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !digits(whole) || !digits(fraction) {
        return Err(AmountError::Malformed);
    }

    let fraction = fraction.trim_end_matches('0');
    let padding = usize::from(decimals)
        .checked_sub(fraction.len())
        .ok_or(AmountError::TooPrecise(decimals))?;
    let mut digits = whole
        .bytes()
        .chain(fraction.bytes())
        .chain(std::iter::repeat_n(b'0', padding));
    digits
        .try_fold(0u64, |units, digit| {
            units.checked_mul(10)?.checked_add(u64::from(digit - b'0'))
        })
        .ok_or(AmountError::TooLarge)
}

/// As [`parse_amount`], for text that a person has typed. It refuses `1.000` and `2.500`, unless the network writes amounts so.
pub fn parse_typed_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    let units = parse_amount(text, decimals)?;
    match text.split_once('.') {
        Some((whole, group))
            if decimals != 3
                && (whole != "0" && (whole.len() <= 3 || whole.starts_with('0')))
                && (group.len() == 3 && group.ends_with('0')) =>
        {
            Err(AmountError::MayBeThousands(whole.into(), group.into()))
        }
        _ => Ok(units),
    }
}

/// `units` as people write it, with exactly `decimals` digits after the point.
pub fn format_amount(units: impl Into<u128>, decimals: u8) -> String {
    let decimals = usize::from(decimals);
    let mut text = format!("{:0width$}", units.into(), width = decimals + 1);
    if decimals > 0 {
        text.insert(text.len() - decimals, '.');
    }
    text
}

/// `units` with the name of the network's asset, such as `12.50 USD`. This is for people, and is never parsed.
pub fn format_money(units: impl Into<u128>, network: &Network) -> String {
    let genesis = network.genesis();
    let amount = format_amount(units, genesis.decimals);
    format!("{amount} {}", genesis.asset).trim_end().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_survive_the_round_trip() {
        assert_eq!(format_amount(5u64, 2), "0.05");
        assert_eq!(parse_amount("12.5", 2), Ok(1250));
        for decimals in [0, 2, 18] {
            for units in [0, 1, 100, 1250, u64::MAX] {
                assert_eq!(
                    parse_amount(&format_amount(units, decimals), decimals),
                    Ok(units)
                );
            }
        }
    }

    /// Bug Z4242.
    #[test]
    fn a_typed_point_that_may_mark_thousands_is_refused() {
        for (text, decimals) in [
            ("1.000", 0),
            ("1.000", 2),
            ("12.500", 2),
            ("100.250", 6),
            ("012.500", 2),
            ("0001.250", 2),
        ] {
            let refusal = parse_typed_amount(text, decimals).unwrap_err();
            assert!(matches!(refusal, AmountError::MayBeThousands(..)), "{text}");
        }
        for (text, decimals) in [
            ("1.00", 2),
            ("0.500", 2),
            ("1000.000", 2),
            ("1.000", 3),
            ("1.005", 6),
        ] {
            assert!(parse_typed_amount(text, decimals).is_ok(), "{text}");
        }
    }

    #[test]
    fn nothing_is_guessed_or_rounded() {
        for text in [
            "", ".", "1.", ".5", "-1", "+1", "1,000", "1e3", " 1", "1.2.3", "١",
        ] {
            assert_eq!(
                parse_amount(text, 2),
                Err(AmountError::Malformed),
                "{text:?}"
            );
        }
        assert_eq!(parse_amount("0.001", 2), Err(AmountError::TooPrecise(2)));
        assert_eq!(
            parse_amount("184467440737095516.16", 2),
            Err(AmountError::TooLarge)
        );
    }
}
