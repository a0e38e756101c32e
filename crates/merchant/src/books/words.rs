//! Patterns that find a word in a text, in either case. Neither database can be relied on to know cases beyond ASCII, so
//! each letter's cases are spelt out. PostgreSQL gets alternatives, since under `SQL_ASCII` a class is one of bytes.

/// How one database matches a text to a pattern.
#[derive(Clone, Copy)]
pub enum Matcher {
    Glob,
    Regex,
}

impl Matcher {
    pub fn operator(self) -> &'static str {
        match self {
            Self::Glob => "GLOB",
            Self::Regex => "~",
        }
    }

    /// The pattern for any text that contains `word`.
    pub fn pattern(self, word: &str) -> String {
        let letters = self.letters(word);
        match self {
            Self::Glob => format!("*{letters}*"),
            Self::Regex => letters,
        }
    }

    /// The pattern for `text` and nothing more.
    pub fn whole(self, text: &str) -> String {
        let letters = self.letters(text);
        match self {
            Self::Glob => letters,
            Self::Regex => format!("^{letters}$"),
        }
    }

    /// The pattern for any text that has this `start` and this `end`.
    pub fn with_ends(self, start: &str, end: &str) -> String {
        let [start, end] = [start, end].map(|text| self.letters(text));
        match self {
            Self::Glob => format!("{start}*{end}"),
            Self::Regex => format!("^{start}.*{end}$"),
        }
    }

    fn letters(self, text: &str) -> String {
        text.chars().map(|letter| self.letter(letter)).collect()
    }

    fn letter(self, letter: char) -> String {
        let cases = [
            letter.to_lowercase().to_string(),
            letter.to_uppercase().to_string(),
        ];
        let is_other = |case: &&String| case.chars().count() == 1 && !case.starts_with(letter);
        let others = Vec::from_iter(cases.iter().filter(is_other).cloned());
        match self {
            Self::Glob if !others.is_empty() => format!("[{letter}{}]", others.concat()),
            Self::Regex if !others.is_empty() => format!("(?:{letter}|{})", others.join("|")),
            Self::Glob if "*?[".contains(letter) => format!("[{letter}]"),
            Self::Regex if letter.is_ascii_punctuation() => format!("\\{letter}"),
            _ => letter.into(),
        }
    }
}
