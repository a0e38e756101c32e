//! Runs [`lantern_fuzz::link`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::link(bytes));
