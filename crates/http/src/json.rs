//! A long JSON body must not buy a longer refusal. Serde quotes all of a string that it did not expect, at up to seven
//! bytes for one.

/// Whether `json` has a string of over 1,024 bytes, so that it should be refused unparsed. No text in a receipt is near that.
pub fn has_long_string(json: &[u8]) -> bool {
    const LONGEST: usize = 1 << 10;
    let (mut began, mut is_escaped) = (None, false);
    json.iter().enumerate().any(|(at, &byte)| {
        if byte == b'"' && !is_escaped {
            began = began.xor(Some(at));
        }
        is_escaped = byte == b'\\' && !is_escaped;
        began.is_some_and(|began| at - began > LONGEST)
    })
}
