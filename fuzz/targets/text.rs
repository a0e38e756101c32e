//! Runs [`lantern_fuzz::text`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::text(bytes));
