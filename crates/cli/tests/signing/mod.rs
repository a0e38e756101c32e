//! Keys that are not simply in a file.

mod holders;
mod keys;
