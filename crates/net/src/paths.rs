//! Paths as people write them in settings. Text that was meant as something else must not become a new, empty file or folder.

use std::path::{Path, PathBuf};

/// What a path was probably meant to be. No message quotes it, since it may hold a password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum NotAPath {
    #[error("it is empty, or has a space or a quotation mark at one end")]
    Padded,
    #[error(
        "nothing expands `~`, a variable or a placeholder here, so write the whole path. If that really is its name, begin it with ./ or /./"
    )]
    Unexpanded,
    #[error(
        "it looks like a URL or a server's address, and not like a path. If that really is its name, begin it with ./"
    )]
    Address,
}

impl NotAPath {
    /// Judges the place where a program keeps data. Whatever begins with `./` or `/./` is a path.
    pub fn check(path: &Path) -> Result<(), Self> {
        let text = path.to_string_lossy();
        let is_padding = |it: char| it.is_whitespace() || it == '"' || it == '\'';
        let first = text.split('/').next().unwrap_or_default();
        // Every language of templates begins with a sign, so only what names begin with is allowed.
        let begins_name = |it: char| it.is_alphanumeric() || "./_:".contains(it);
        if first == "." || text.starts_with("/./") {
            Ok(())
        } else if text.is_empty() || text.trim_matches(is_padding) != text {
            Err(Self::Padded)
        } else if !text.starts_with(begins_name)
            || text.starts_with("__")
            || text.contains(['$', '{', '}', '<', '>', '`'])
        {
            Err(Self::Unexpanded)
        } else if first.contains([':', '=', '@']) || (!first.is_empty() && text.contains("://")) {
            Err(Self::Address)
        } else {
            Ok(())
        }
    }
}

/// Makes the path in each of these `settings` start from the folder of the `file` that has them. An error names the setting.
pub fn resolve_paths<'a>(
    file: &Path,
    settings: impl IntoIterator<Item = (&'static str, Option<&'a mut PathBuf>)>,
) -> Result<(), String> {
    for (name, path) in settings {
        if let Some(path) = path {
            NotAPath::check(path).map_err(|why| format!("`{name}` must be a path, but {why}"))?;
            *path = file.with_file_name("").join(&*path);
        }
    }
    Ok(())
}

/// Bugs Z3104, Z3110 and Z4023.
#[test]
fn only_a_plain_path_passes_and_any_name_can_be_written_as_one() {
    use NotAPath::*;
    let cases = [
        (Padded, &["", " store", "store\n", "\"a b\"", "'a'"][..]),
        (
            Unexpanded,
            &["~", "~/store", "~me/a", "$HOME/a", "a/${B}", "%APPDATA%"],
        ),
        (
            Unexpanded,
            &[
                "{{ db }}", "<DB>", "[[db]]", "((db))", "#{db}", "@DB@", "__DB__", "!db", "`db`",
            ],
        ),
        (
            Unexpanded,
            &["/var/{{ shop }}/a", "/var/$SHOP", "shop-{0}.db"],
        ),
        (
            Address,
            &[
                "host=db password=a/b",
                "Server=db;Pwd=x",
                "me@db/shop",
                "db:5432/shop",
            ],
        ),
        (
            Address,
            &[
                "Postgres://db/a",
                "postgres:/db",
                "jdbc:postgresql://db",
                ":memory:",
            ],
        ),
        (
            Address,
            &[
                "sqlite:a.db",
                "file:///a",
                "s3://bucket",
                "C:\\data",
                "a/http://b",
            ],
        ),
    ];
    for (why, texts) in cases {
        for text in texts {
            assert_eq!(NotAPath::check(text.as_ref()), Err(why), "{text}");
            assert_eq!(NotAPath::check(format!("./{text}").as_ref()), Ok(()));
        }
    }
    for text in [
        ".",
        "store",
        "my shop/a.db",
        "../a",
        "/a:b/~",
        "runs/12:30",
        "a~",
        "_build/report (1).csv",
        "/./var/$a",
        "données",
    ] {
        assert_eq!(NotAPath::check(text.as_ref()), Ok(()), "{text}");
    }
}
