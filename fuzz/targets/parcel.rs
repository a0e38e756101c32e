//! Runs [`lantern_fuzz::parcel`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::parcel(bytes));
