//! Runs [`lantern_fuzz::compact`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::compact(bytes));
