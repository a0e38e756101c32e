//! Runs [`lantern_fuzz::stream`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::stream(bytes));
