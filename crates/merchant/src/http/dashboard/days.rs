//! People name a period's last day, as `to`. The API names the day after it, as `until`.

use crate::Error;
use axum::{extract::Query, http::Uri};
use jiff::{Timestamp, civil::Date, tz::Offset};
use reqwest::Url;
use serde::de::DeserializeOwned;

fn day(uri: &Uri, name: &str) -> Option<Date> {
    let Query(fields) = Query::<Vec<(String, String)>>::try_from_uri(uri).ok()?;
    fields.iter().find(|field| field.0 == name)?.1.parse().ok()
}

/// The period of `uri`, for the name of a file. One with no last day reaches today.
pub fn name(uri: &Uri) -> String {
    let today = || Offset::UTC.to_datetime(Timestamp::now()).date();
    let last = day(uri, "to").unwrap_or_else(today);
    match day(uri, "from") {
        Some(first) => format!("{first}-to-{last}"),
        None => format!("to-{last}"),
    }
}

/// The API's options that the query of `uri` stands for.
pub fn options<T: DeserializeOwned>(uri: &Uri) -> Result<T, Error> {
    let Query(mut fields) = Query::<Vec<(String, String)>>::try_from_uri(uri)?;
    if day(uri, "to").is_some_and(|last| day(uri, "from") > Some(last)) {
        return Err(Error::Invalid(
            "The last day must not come before the first.".into(),
        ));
    }
    for (name, text) in fields.iter_mut().filter(|(name, _)| name == "to") {
        *name = "until".into();
        if !text.is_empty() {
            let next = text.parse().and_then(Date::tomorrow);
            *text = next
                .or(Err(Error::Invalid("Write a day as 2027-01-31.".into())))?
                .to_string();
        }
    }
    let url = Url::parse_with_params("http://any", fields).expect("this is a URL");
    let uri = url
        .as_str()
        .parse()
        .or(Err(Error::Invalid("The address is too long.".into())))?;
    Ok(Query::try_from_uri(&uri)?.0)
}

/// The `to` for an `until`.
pub fn day_before(until: &str) -> Option<String> {
    Some(until.parse().and_then(Date::yesterday).ok()?.to_string())
}
