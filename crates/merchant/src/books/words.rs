//! Patterns that find a word in a text, in either case. Neither database can be relied on to know cases beyond ASCII, so
//! each letter is spelt out as a class, which SQLite's `GLOB` and PostgreSQL's `~` read alike.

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
        let letters: String = word.chars().map(|letter| self.letter(letter)).collect();
        match self {
            Self::Glob => format!("*{letters}*"),
            Self::Regex => letters,
        }
    }

    fn letter(self, letter: char) -> String {
        let cases = [
            letter.to_lowercase().to_string(),
            letter.to_uppercase().to_string(),
        ];
        let is_other = |case: &&String| case.chars().count() == 1 && !case.starts_with(letter);
        let others: String = cases.iter().filter(is_other).cloned().collect();
        match self {
            _ if !others.is_empty() => format!("[{letter}{others}]"),
            Self::Glob if "*?[".contains(letter) => format!("[{letter}]"),
            Self::Regex if letter.is_ascii_punctuation() => format!("\\{letter}"),
            _ => letter.into(),
        }
    }
}
