//! Runs [`lantern_fuzz::key_file`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::key_file(bytes));
