//! Whether some text says that amounts are in other money than the network's, or in parts or multiples of it.
//!
//! Titles, spare headings and spare cells are all judged here, by one list of units.

use std::{collections::HashMap, sync::LazyLock};

/// Names and signs of money, with the codes that each may stand for. Parts and multiples stand for none.
const NAMES: &[(&str, &str)] = &[
    ("$ dollar", "USD AUD CAD HKD MXN NZD SGD TWD"),
    ("€ euro", "EUR"),
    ("£ pound sterling", "GBP"),
    ("₹ rupee", "INR"),
    ("¥ ￥", "JPY CNY"),
    ("円 yen", "JPY"),
    ("元 yuan renminbi rmb", "CNY"),
    ("₩", "KRW"),
    ("franc franken", "CHF"),
    ("peso", "MXN"),
    ("krona kronor krone kroner", "DKK NOK SEK"),
    ("zł zloty złoty", "PLN"),
    ("reais", "BRL"),
    ("rupiah", "IDR"),
    ("naira", "NGN"),
    ("baht", "THB"),
    ("dirham", "AED"),
    ("shekel", "ILS"),
    ("forint", "HUF"),
    ("koruna", "CZK"),
    ("ruble rouble", "RUB"),
    ("bitcoin", "BTC"),
    (
        "¢ cent ct eurocent centavo centime céntimo centimo centesimi pence penny pennies paise paisa rappen öre øre \
         grosz groszy kobo kopek 分 satoshi sat wei gwei subunit minorunit baseunit hundredth thousandth \
         thousand million billion lakh crore 000 tausend tsd teur keur kusd millier mio mln 千 万 percent",
        "",
    ),
];
/// These give a currency away wherever they stand. None is also a common word.
const CODES: &str = "AED AUD BDT BRL BTC CAD CHF CLP CNY CZK DKK EGP EUR GBP HKD HUF IDR ILS INR JPY KRW MXN MYR NGN NOK NZD \
     PKR PLN QAR SEK SGD THB TWD UAH USD VND ZAR";
/// These are words or names too, so they count only in capitals and brackets.
const BRACKETED: &str = "ARS COP ETH GEL KES MAD PEN PHP RON SAR TRY";
/// Whose dollars they are.
const DOLLARS: &[(&str, &str)] = &[
    ("us", "USD"),
    ("australian", "AUD"),
    ("canadian", "CAD"),
    ("kong", "HKD"),
    ("zealand", "NZD"),
    ("singapore", "SGD"),
];
/// Unicode's block of currency signs.
const SIGNS: std::ops::RangeInclusive<char> = '\u{20a0}'..='\u{20cf}';
/// Before `unit`, these name a part of the money.
const PARTS: &str = "minor smallest lowest base atomic sub fractional";
/// Units that are people's names too, if they have a capital. The last two are also a state and a day.
const PEOPLE: &str = "Penny Pence Sterling Franc Franken Yen Yuan Wei Ct CT Sat SAT";
/// In a title, these are far more often a day, a state or a name.
const RARE: &str = "sat ct wei";

/// What follows one of these and `in` is a unit, whether or not it is known here.
const SUMS: &str = "amount figure sum value";
/// So does what follows these, unless it is a proper noun.
const HOLDINGS: &str = "balance price";
/// But these say when, where or how.
const NO_UNITS: &str = "january february march april may june july august september october november december \
     jan feb mar apr jun jul aug sep sept oct nov dec spring summer autumn fall winter week month quarter year period \
     q h fy the this our order arrears advance full total progress dispute transit escrow column row red bold";
/// A unit before one of these is no part of a name, as it is in `Pound Lane`.
const PAYMENTS: &str = "payment payout payroll payrun pay wage salary salaries amount balance figure value sum transfer \
     account run batch refund bonus bonuses invoice file list only";
/// These add nothing to a unit that stands beside them.
const FILLERS: &str = "a all amount are as currency en expressed figure in integer is of per shown stated sum the unit \
     value whole x × by betrag beträge montant importe hong new";

static UNITS: LazyLock<HashMap<String, &str>> = LazyLock::new(|| {
    let codes = CODES.split(' ').map(|code| (code.to_lowercase(), code));
    let names = NAMES.iter().flat_map(|&(names, codes)| {
        let forms = (names.split_whitespace()).flat_map(|name| [name.into(), format!("{name}s")]);
        forms.map(move |form| (form, codes))
    });
    codes.chain(names).collect()
});

/// A text, as words and signs of money.
pub struct Words<'a> {
    text: &'a str,
    written: Vec<&'a str>,
    lower: Vec<String>,
    /// The network's money, in lower case.
    ours: String,
}

impl<'a> Words<'a> {
    /// Splits `text`, on a network whose money is called `asset`.
    pub fn new(text: &'a str, asset: &str) -> Self {
        let is_sign = |it: char| "$¢£¥￥円元".contains(it) || SIGNS.contains(&it);
        let mut written = Vec::new();
        // `1.000`, `2,000` and `1/100` are each one word.
        for part in
            text.split(|it: char| !(it.is_alphanumeric() || is_sign(it) || ".,/×".contains(it)))
        {
            let has_letters = part.contains(|it: char| it.is_alphabetic());
            for word in part.split(|it| has_letters && ".,/".contains(it)) {
                written.extend(
                    word.split(is_sign)
                        .map(|it| it.trim_matches(['.', ',', '/'])),
                );
                written.extend(word.matches(is_sign));
            }
        }
        written.retain(|word| !word.is_empty());
        Self {
            text,
            lower: written.iter().map(|word| word.to_lowercase()).collect(),
            written,
            ours: asset.to_lowercase(),
        }
    }

    /// The first foreign unit that a title names, anywhere in it.
    pub fn unit_in_title(&self) -> Option<&'a str> {
        self.find(|at| match self.is_foreign(at) {
            Some(is_foreign) => is_foreign && !self.begins_a_name(at) && !self.is_no_unit_here(at),
            None => self.is_announced(at),
        })
    }

    /// The foreign unit that a cell gives to the `amount` of its row. A note that only mentions some money gives none.
    pub fn unit_in_cell(&self, amount: &str) -> Option<&'a str> {
        let says_no_more = || {
            (0..self.lower.len()).all(|at| {
                let word = self.word(at);
                self.is_foreign(at).is_some()
                    || word == amount
                    || is_among(word, FILLERS)
                    || is_among(word, PARTS)
                    || DOLLARS.iter().any(|(country, _)| word == *country)
            })
        };
        let is_a_person =
            matches!(self.written[..], [one] if PEOPLE.split(' ').any(|it| it == one));
        self.find(|at| match self.is_foreign(at) {
            Some(true) => self.follows_in(at) || (says_no_more() && !is_a_person),
            Some(false) => false,
            None => self.is_announced(at) && says_no_more_before(&self.lower[..at]),
        })
    }

    /// The foreign unit of a heading such as `in cents`.
    pub fn unit_in_note(&self) -> Option<&'a str> {
        self.find(|at| {
            self.is_foreign(at) == Some(true)
                && self.follows_in(at)
                && says_no_more_before(&self.lower[..at])
        })
    }

    /// Whether any word names foreign money.
    pub fn has_unit(&self) -> bool {
        self.find(|at| self.is_foreign(at) == Some(true)).is_some()
    }

    fn find(&self, is_wanted: impl Fn(usize) -> bool) -> Option<&'a str> {
        let at = (0..self.lower.len()).find(|&at| is_wanted(at))?;
        Some(self.written[at])
    }

    /// The word at `at`, or nothing if that is beyond an end.
    fn word(&self, at: usize) -> &str {
        self.lower.get(at).map_or("", String::as_str)
    }

    fn before(&self, at: usize, steps: usize) -> &str {
        self.word(at.wrapping_sub(steps))
    }

    /// Whether the word at `at` is other money than ours, if it is known to be money. A token such as USDC counts as its currency.
    fn is_foreign(&self, at: usize) -> Option<bool> {
        let word = self.lower.get(at)?.as_str();
        if is_among(word, &self.ours) {
            return Some(false);
        }
        if word == "000" && self.before(at, 1).ends_with(char::is_numeric) {
            return None;
        }
        let is_part = (is_among(word, "unit denomination") && is_among(self.before(at, 1), PARTS))
            || self.lower == ["minor"];
        if is_part
            || (word == "implied" && is_among(self.word(at + 1), "decimal"))
            || (BRACKETED.split(' ').any(|code| code == self.written[at]) && self.is_bracketed(at))
            || is_a_scale(word)
            || (is_a_power_of_ten(word) && is_among(self.before(at, 1), "x × by"))
        {
            return Some(true);
        }
        let country = (DOLLARS.iter()).find(|(country, _)| {
            (is_among(word, "dollar") && self.before(at, 1) == *country)
                || (word == *country && is_among(self.word(at + 1), "dollar"))
        });
        let codes = match (country, UNITS.get(word)) {
            (Some((_, code)), _) | (None, Some(code)) => code,
            (None, None) => return word.starts_with(|it| SIGNS.contains(&it)).then_some(true),
        };
        let is_ours = |code: &str| self.ours.starts_with(&code.to_lowercase());
        Some(!codes.split_whitespace().any(is_ours))
    }

    fn follows_in(&self, at: usize) -> bool {
        let at = at - usize::from(is_among(self.before(at, 1), PARTS));
        let is_said =
            matches!(self.before(at, 1), "is" | "are") && is_among(self.before(at, 2), SUMS);
        (is_said || matches!(self.before(at, 1), "in" | "en")) && !self.begins_a_name(at)
    }

    fn is_bracketed(&self, at: usize) -> bool {
        self.text.contains(&format!("({})", self.written[at]))
    }

    /// Whether a title's word at `at` is its author, a day or a state, as in `by Li Wei` and `Sat 9 Jan`.
    fn is_no_unit_here(&self, at: usize) -> bool {
        let is_an_author = PEOPLE.split(' ').any(|it| it == self.written[at])
            && (self.before(at, 1) == "by" || self.before(at, 2) == "by");
        let is_rare =
            RARE.split(' ').any(|it| it == self.word(at)) && !is_among(self.before(at, 1), SUMS);
        (is_an_author || is_rare) && !self.follows_in(at) && !self.is_bracketed(at)
    }

    /// Whether the word at `at` stands where a unit would, as in `Amounts are in zorkmids`.
    fn is_announced(&self, at: usize) -> bool {
        if !matches!(self.before(at, 1), "in" | "currency") {
            return false;
        }
        let word = self.word(at);
        let is_a_unit = !is_among(word.trim_end_matches(char::is_numeric), NO_UNITS)
            && !word.starts_with(char::is_numeric)
            && !is_among(word, FILLERS);
        let has_verb = is_among(self.before(at, 2), "are is shown expressed stated");
        let subject = self.before(at, 2 + usize::from(has_verb));
        let is_named = is_among(subject, SUMS)
            || (is_among(subject, HOLDINGS) && (has_verb || !self.is_capitalised(at)));
        is_a_unit && (self.before(at, 1) == "currency" || is_named)
    }

    /// Whether the unit at `at` is only the first word of a name, such as `Sterling Cooper`.
    fn begins_a_name(&self, at: usize) -> bool {
        let next = self.word(at + 1);
        let is_plural = self
            .word(at)
            .strip_suffix('s')
            .is_some_and(|it| UNITS.contains_key(it));
        self.is_capitalised(at)
            && self.is_capitalised(at + 1)
            && !is_plural
            && !self.is_announced(at)
            && self.is_foreign(at + 1).is_none()
            && ![PAYMENTS, NO_UNITS, FILLERS]
                .iter()
                .any(|list| is_among(next, list))
    }

    fn is_capitalised(&self, at: usize) -> bool {
        (self.written.get(at)).is_some_and(|word| {
            word.starts_with(char::is_uppercase) && word.ends_with(char::is_lowercase)
        })
    }
}

fn says_no_more_before(words: &[String]) -> bool {
    words.iter().all(|word| is_among(word, FILLERS))
}

/// Whether `word` is like `x100` or `1/100`.
fn is_a_scale(word: &str) -> bool {
    (["x", "×", "1/"].iter()).any(|mark| word.strip_prefix(mark).is_some_and(is_a_power_of_ten))
}

fn is_a_power_of_ten(word: &str) -> bool {
    (word.strip_prefix("100")).is_some_and(|rest| rest.bytes().all(|digit| digit == b'0'))
}

/// Whether `word` is in `list`, or is the plural of one there.
pub fn is_among(word: &str, list: &str) -> bool {
    (list.split_whitespace()).any(|one| matches!(word.strip_prefix(one), Some("" | "s")))
}
