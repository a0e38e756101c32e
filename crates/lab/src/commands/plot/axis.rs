//! An axis, linear or logarithmic, with ticks at round numbers.

use plotters::coord::ranged1d::{DefaultFormatting, KeyPointHint, Ranged};
use std::ops::Range;

/// The most ticks on a logarithmic axis.
const TICKS: usize = 12;

pub struct Axis {
    range: Range<f64>,
    is_logarithmic: bool,
}

impl Axis {
    /// One that holds all the finite `values`, times `room`. A linear one starts at zero.
    pub fn holding(values: impl Iterator<Item = f64>, is_logarithmic: bool, room: f64) -> Self {
        let values: Vec<_> = values
            .filter(|value| value.is_finite() && *value > 0.0)
            .collect();
        let [least, most] =
            [f64::min, f64::max].map(|pick| values.iter().copied().reduce(pick).unwrap_or(1.0));
        let range = if is_logarithmic {
            least / room / 1.1..most * room * room
        } else {
            0.0..most * room
        };
        Self {
            range,
            is_logarithmic,
        }
    }

    fn ticks(&self, digits: &[f64]) -> Vec<f64> {
        let all =
            (-3..15).flat_map(|power| digits.iter().map(move |digit| digit * 10f64.powi(power)));
        all.filter(|tick| self.range.contains(tick)).collect()
    }
}

impl Ranged for Axis {
    type FormatOption = DefaultFormatting;
    type ValueType = f64;

    fn map(&self, value: &f64, (first, last): (i32, i32)) -> i32 {
        let [value, start, end] = [*value, self.range.start, self.range.end].map(|bound| {
            if self.is_logarithmic {
                bound.ln()
            } else {
                bound
            }
        });
        first + (f64::from(last - first) * (value - start) / (end - start)).round() as i32
    }

    fn key_points<Hint: KeyPointHint>(&self, hint: Hint) -> Vec<f64> {
        if !self.is_logarithmic {
            return plotters::coord::types::RangedCoordf64::from(self.range()).key_points(hint);
        }
        Some(self.ticks(&[1.0, 2.0, 5.0]))
            .filter(|ticks| ticks.len() <= TICKS)
            .unwrap_or(self.ticks(&[1.0]))
    }

    fn range(&self) -> Range<f64> {
        self.range.clone()
    }
}

/// A number as short as it can be written: 1.5M, 150k, 2.5.
pub fn number(value: &f64) -> String {
    let (unit, suffix) = [(1e6, "M"), (1e3, "k")]
        .into_iter()
        .find(|unit| *value >= unit.0)
        .unwrap_or((1.0, ""));
    format!("{}{suffix}", (value / unit * 1e3).round() / 1e3)
}
