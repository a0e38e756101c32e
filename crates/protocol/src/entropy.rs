//! Randomness for keys, salts, nonces and the weights of a batch of signatures.
//!
//! A generator that lives in memory is copied by a fork, or a snapshot, and every copy then draws the same values. So
//! nothing here outlives one use: each asks the operating system afresh.

use rand::{
    RngExt as _, SeedableRng as _,
    distr::{Distribution, StandardUniform},
    rngs::{StdRng, SysRng},
};

/// A generator for one use. Do not keep it.
pub fn generator() -> StdRng {
    StdRng::try_from_rng(&mut SysRng).expect("the operating system gives random bytes")
}

/// A value that nobody can guess, and that no copy of this process draws too.
pub fn fresh<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    generator().random()
}
