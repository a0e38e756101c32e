//! Runs [`lantern_fuzz::table`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::table(bytes));
