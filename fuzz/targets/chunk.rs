//! Runs [`lantern_fuzz::chunk`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::chunk(bytes));
