//! Runs [`lantern_fuzz::signatures`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::signatures(bytes));
