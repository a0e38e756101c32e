//! The two things that a test asks of a model.

use lantern_model::{Searchable, explore};

/// Every property holds in every reachable state.
pub fn holds(name: &str, model: impl Searchable) {
    let outcome = explore(model, None);
    assert_eq!(outcome.broken, []);
    println!("{name}: holds in all {} states", outcome.states);
}

/// Some schedule breaks `property`.
pub fn breaks(name: &str, model: impl Searchable, property: &'static str) {
    let outcome = explore(model, Some(property));
    let found = outcome
        .broken
        .iter()
        .find(|(broken, _)| *broken == property);
    println!(
        "{name}: {}",
        found.expect("the flaw has a counterexample").1
    );
}
