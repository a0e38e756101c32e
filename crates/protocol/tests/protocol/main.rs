//! The formats, judged against independent models and hostile input.

mod addresses;
mod batches;
mod bundles;
mod checkpoints;
mod committee;
mod credits;
mod double_votes;
mod entries;
mod fixture;
mod forgeries;
mod keys;
mod lanes;
mod lineups;
mod longest;
mod many_reads;
mod merkle;
mod reads;
mod receipts;
mod rosters;
mod short;
mod signatures;
mod stakes;
mod transfers;
mod vectors;
mod vouches;
mod wire;
