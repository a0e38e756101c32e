//! The figures that a scenario's run must reach.

use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;

/// A limit for each of some keys of the result, such as `confirm_ms.max`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Limits(BTreeMap<String, Limit>);

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

impl Limits {
    /// Says which limits `result` misses. A figure that is infinite or absent misses its limit.
    pub fn missed(&self, result: &Value) -> Vec<String> {
        let judge = |(key, limit): (&String, &Limit)| {
            let figure = key.split('.').fold(result, |value, part| &value[part]);
            let (holds, words, bound) = match *limit {
                Limit::AtMost(bound) => (
                    figure.as_f64().is_some_and(|figure| figure <= bound),
                    "most",
                    bound,
                ),
                Limit::AtLeast(bound) => (
                    figure.as_f64().is_some_and(|figure| figure >= bound),
                    "least",
                    bound,
                ),
            };
            (!holds).then(|| format!("{key} is {figure}, and must be at {words} {bound}"))
        };
        self.0.iter().filter_map(judge).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_figure_that_is_beyond_its_limit_infinite_or_absent_misses_it() {
        let limits: Limits =
            toml::from_str("'wait.max' = { at_most = 5 }\nrate = { at_least = 0.9 }").unwrap();
        let missed = |result| limits.missed(&result).len();
        assert_eq!(missed(json!({ "wait": { "max": 5 }, "rate": 0.9 })), 0);
        assert_eq!(missed(json!({ "wait": { "max": 5.1 }, "rate": 0.89 })), 2);
        assert_eq!(missed(json!({ "wait": { "max": null } })), 2);
    }
}
