//! The headings that are known to say nothing about what is paid, or whether it is.
//!
//! No list of harmful headings is ever whole, so a column is passed over only if its heading is here. A word that is missing costs
//! its user one option. So leave out whatever could be filled in once a row is approved or paid, and every other sum of money.

use crate::units::is_among;

/// Whoever is paid, or pays.
const PARTY: &str = "employee staff worker customer client user member beneficiary payee recipient holder accountholder vendor \
     supplier contractor merchant company contact from sender payer source";
/// What a party has.
const DETAIL: &str =
    "name firstname lastname surname email mail emailaddress phone phonenumber mobile country city";
/// Other things that have a name or a number.
const THING: &str = "account wallet invoice order row line item project team department dept costcenter costcentre businessunit \
     branch office payroll first last middle full given family display";
const NUMBER: &str = "id no nr num number code";
/// Free text.
const NOTE: &str = "note notes memo comment comments remark remarks description details purpose reason message label narrative \
     bemerkung kommentar notiz verwendungszweck commentaire nota notas descripción concepto";
const OTHER: &str = "nom prénom vorname nachname nombre apellido title jobtitle role position location region street zip zipcode \
     postcode index date paydate period payperiod month week year hours days rate hourlyrate payscale card cardtype accounttype \
     fromaddress senderaddress payeraddress sourceaddress fromaccount sourceaccount fromwallet sourcewallet";

/// Whether the [plain](crate::words::plain) heading `name` is one of them.
pub fn is_harmless(name: &str) -> bool {
    let rests = |list: &'static str| list.split(' ').filter_map(|it| name.strip_prefix(it));
    let identifies = |rest: &str| rest.is_empty() || rest == "name" || is_among(rest, NUMBER);
    [DETAIL, NOTE, OTHER].iter().any(|it| is_among(name, it))
        || (identifies(name) && !matches!(name, "" | "code"))
        || rests(THING).any(identifies)
        || rests(PARTY).any(|rest| identifies(rest) || is_among(rest, DETAIL))
}
