//! Runs [`lantern_fuzz::json`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::json(bytes));
