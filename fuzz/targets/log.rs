//! Runs [`lantern_fuzz::log`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::log(bytes));
