//! Runs [`lantern_fuzz::proofs`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lantern_fuzz::proofs(bytes));
