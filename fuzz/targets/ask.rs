//! Runs [`lantern_fuzz::ask`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::ask(bytes));
