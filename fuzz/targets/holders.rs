//! Runs [`lantern_fuzz::holders`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::holders(bytes));
