//! Runs [`lantern_fuzz::record`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::record(bytes));
