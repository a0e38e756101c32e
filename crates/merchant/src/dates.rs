//! Days, times and offsets from UTC, as a query string gives them. There, a `+` that was not escaped arrives as a space.

use crate::Error;
use jiff::{Timestamp, civil::DateTime, fmt::strtime, tz::Offset};

/// What a field says, if anything. A form sends an empty one for "any".
fn given(text: Option<&str>) -> Option<String> {
    let text = text.filter(|text| !text.is_empty())?;
    Some(text.replace(' ', "+"))
}

/// Reads an offset such as `+02:00`. None is UTC.
pub fn parse_offset(text: Option<&str>) -> Result<Offset, Error> {
    let Some(text) = given(text) else {
        return Ok(Offset::UTC);
    };
    let offset = strtime::parse("%:z", text)
        .ok()
        .and_then(|time| time.offset());
    offset.ok_or(Error::Invalid(
        "Write an offset as +02:00 or -05:00.".into(),
    ))
}

/// Reads a time, or a day's start, as milliseconds since 1970. It is at `offset` unless it names its own.
pub fn parse_time(text: Option<&str>, offset: Offset) -> Result<Option<i64>, Error> {
    let Some(text) = given(text) else {
        return Ok(None);
    };
    let local = |_| offset.to_timestamp(text.parse::<DateTime>()?);
    let advice = "Write a day as 2027-01-31, or a time as 2027-01-31T18:00:00+02:00.";
    let time = text.parse::<Timestamp>().or_else(local);
    Ok(Some(
        time.or(Err(Error::Invalid(advice.into())))?
            .as_millisecond(),
    ))
}

/// Refuses a period with nothing in it, which is usually one that was meant to include its last day.
pub fn check_period(from: Option<i64>, until: Option<i64>) -> Result<(), Error> {
    let advice = "`until` is the day after the last, so it must come after `from`.";
    (from.unwrap_or(0) < until.unwrap_or(i64::MAX))
        .then_some(())
        .ok_or(Error::Invalid(advice.into()))
}
