//! Runs [`lantern_fuzz::answer`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::answer(bytes));
