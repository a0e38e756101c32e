//! Runs [`lantern_fuzz::datagrams`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::datagrams(bytes));
