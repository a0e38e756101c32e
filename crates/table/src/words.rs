//! The words in a cell, and whether one is meant as an address.

/// Whether `word` is meant as an address, and is too long to be anything else.
pub fn is_a_whole_address(word: &str) -> bool {
    is_too_long_for_a_word(word) && is_like_an_address(word)
}

pub fn is_too_long_for_a_word(word: &str) -> bool {
    word.len() > 32
}

pub fn mentions_an_address(text: &str) -> bool {
    words(text).any(is_a_whole_address)
}

pub fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_ascii_alphanumeric())
}

/// Whether `text` is meant as an address, mistyped or not.
pub fn is_like_an_address(text: &str) -> bool {
    let is_one_word = text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    is_one_word
        && text
            .get(..3)
            .is_some_and(|start| start.eq_ignore_ascii_case("lp1"))
}

/// A name without its case, spaces and punctuation. Signs such as `%` and `¢` stay, since they change its meaning.
pub fn plain(name: &str) -> String {
    let is_filler = |letter: &char| letter.is_whitespace() || "_-.:*#?()[]\"'".contains(*letter);
    name.to_lowercase()
        .chars()
        .filter(|letter| !is_filler(letter))
        .collect()
}

/// Words without their case, their spaces, or the `_` and `-` that join them. Any other sign may change their meaning, and stays.
pub fn joined(text: &str) -> String {
    let lower = text.to_lowercase().replace(char::is_whitespace, "");
    let is_joiner = |letter| matches!(letter, '_' | '-');
    match lower.starts_with(is_joiner) || lower.ends_with(is_joiner) {
        true => lower,
        false => lower.replace(is_joiner, ""),
    }
}
