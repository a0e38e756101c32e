//! Runs [`lantern_fuzz::validator`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::validator(bytes));
