//! How values are written for people and in JSON: hex for bytes, bech32m for addresses, and decimal
//! strings for amounts, which JavaScript's numbers would round.

/// Why a piece of text is not the value that it should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    /// Not hex, or of the wrong length.
    #[error("expected {0} hexadecimal digits")]
    Hex(usize),
    /// The checksum, prefix or length of an address is wrong.
    #[error("this is not a Lantern Pay address, or it is mistyped; copy it again from its owner")]
    Address,
    /// Not a version and a commit.
    #[error("expected a build, like 0.3.0+3efb171a90c2")]
    Build,
}

/// An amount, in the smallest unit. It is a string, since JavaScript's numbers would round it.
#[derive(utoipa::ToSchema)]
#[schema(pattern = "^[0-9]+$")]
#[expect(dead_code, reason = "only its schema is used")]
pub(crate) struct Amount(String);

/// Gives a type with `Display` and `FromStr` the same form in JSON and in `Debug`, which matches `pattern`.
macro_rules! as_text {
    ($name:ident, $pattern:expr) => {
        impl utoipa::ToSchema for $name {}

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                let text = utoipa::openapi::ObjectBuilder::new()
                    .schema_type(utoipa::openapi::Type::String);
                text.pattern(Some($pattern))
                    .examples([Self::default().to_string()])
                    .into()
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Declares a fixed number of bytes that is written as hex.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $len])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $len];
                hex::encode_to_slice(self.0, &mut digits).expect("each byte has two digits");
                f.write_str(str::from_utf8(&digits).expect("digits are ASCII"))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| $crate::ParseError::Hex(2 * $len))
            }
        }

        $crate::text::as_text!($name, format!("^[0-9a-fA-F]{{{}}}$", 2 * $len));
    };
}

pub(crate) use {as_text, hex_bytes};

/// For `#[serde(with = "decimal")]`: an integer as a JSON string.
pub mod decimal {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use std::{fmt::Display, str::FromStr};

    /// Writes `value` as a string.
    pub fn serialize<S: Serializer>(
        value: &impl Display,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    /// Parses a string.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: FromStr<Err: Display>,
        D: Deserializer<'de>,
    {
        let text = String::deserialize(deserializer)?;
        // Rust's own parser would also take a leading `+`.
        if !text.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(D::Error::custom(
                "expected a whole number, written in digits alone",
            ));
        }
        text.parse().map_err(D::Error::custom)
    }
}
