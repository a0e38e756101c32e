//! `lantern-lab plot`: pictures of runs, drawn from their records alone.

mod axis;
mod bars;
mod chart;

use crate::measure::median;
use anyhow::{Context, Result, ensure};
use chart::{Chart, Point, Series, Span};
use serde::Deserialize;
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

/// The arguments of `plot`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The `--out` folders of runs, or their files. Runs given as LABEL=FOLDER get a line for each label.
    #[arg(required = true)]
    runs: Vec<String>,
    /// A key of `result.json`, to draw each run as one point. Without it, runs are drawn over time.
    #[arg(long)]
    x: Option<String>,
    /// Keys of `result.json`, or over time of `timeline.json`.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "confirm_ms.p50,confirm_ms.p99"
    )]
    y: Vec<String>,
    /// Draws where each run's payments spent their time, as stacked bars.
    #[arg(long, conflicts_with_all = ["x", "y", "target", "log_x", "log_y", "x_label", "y_label"])]
    breakdown: bool,
    /// Draws a line across at this height.
    #[arg(long)]
    target: Option<f64>,
    /// Makes the x axis logarithmic.
    #[arg(long)]
    log_x: bool,
    /// Makes the y axis logarithmic.
    #[arg(long)]
    log_y: bool,
    /// The heading.
    #[arg(long, default_value = "")]
    title: String,
    /// What to call the x axis [default: its key].
    #[arg(long)]
    x_label: Option<String>,
    /// What to call the y axis [default: its keys].
    #[arg(long)]
    y_label: Option<String>,
    /// The SVG file to write.
    #[arg(long)]
    out: PathBuf,
}

/// A fault that was injected or undone, as a timeline has it.
#[derive(Deserialize)]
struct Mark {
    at_s: f64,
    node: String,
    fault: String,
    undone: bool,
}

/// Draws the plot.
pub fn run(args: Args) -> Result<ExitCode> {
    let out = args.out.clone();
    let svg = if args.breakdown {
        bars(&args)?
    } else {
        lines(args)?
    };
    fs::write(&out, svg).with_context(|| format!("writing {}", out.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// The label and the path of a run, as it was given.
fn labelled(run: &str) -> (&str, &str) {
    run.split_once('=')
        .filter(|_| !Path::new(run).exists())
        .unwrap_or(("", run))
}

/// The JSON in the file at `path`, or in the file called `name` if that is a folder.
fn read_record(path: &Path, name: &str) -> Result<Value> {
    let file = if path.is_dir() {
        &path.join(name)
    } else {
        path
    };
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

fn bars(args: &Args) -> Result<String> {
    let read = |path: &str| {
        let record = read_record(Path::new(path), "result.json")?;
        Option::deserialize(&record["breakdown"])?.context("it has no breakdown")
    };

    let mut runs = Vec::new();
    for (label, path) in args.runs.iter().map(|run| labelled(run)) {
        runs.push((
            label,
            read(path).with_context(|| format!("reading {path}"))?,
        ));
    }
    bars::svg(&args.title, &runs)
}

fn lines(args: Args) -> Result<String> {
    let mut series = Vec::<Series>::new();
    let mut spans = Vec::new();
    for run in &args.runs {
        let (label, path) = labelled(run);
        let (rows, faults) = args
            .read(Path::new(path))
            .with_context(|| format!("reading {path}"))?;
        spans.extend(faults);
        for key in &args.y {
            let name = format!(
                "{label} {}",
                if label.is_empty() || args.y.len() > 1 {
                    key
                } else {
                    ""
                }
            );
            let points = args
                .points(&rows, key)
                .with_context(|| format!("reading {path}"))?;
            match series.iter_mut().find(|series| series.name == name.trim()) {
                Some(series) => series.points.extend(points),
                None => series.push(Series {
                    name: name.trim().into(),
                    points,
                }),
            }
        }
    }

    let mut stems: Vec<_> = args
        .y
        .iter()
        .filter_map(|key| key.split('.').next())
        .collect();
    stems.dedup();

    let chart = Chart {
        y_label: args.y_label.unwrap_or(stems.join(", ")),
        x_label: args.x_label.or(args.x.clone()).unwrap_or("seconds".into()),
        title: args.title,
        logarithmic: (args.log_x, args.log_y),
        dots: args.x.is_some(),
        target: args.target,
        series,
        spans,
    };
    chart.svg()
}

impl Args {
    /// The rows of a run's record that become points, and its faults if they can be shown.
    fn read(&self, path: &Path) -> Result<(Vec<Value>, Vec<Span>)> {
        let name = if self.x.is_some() {
            "result.json"
        } else {
            "timeline.json"
        };
        let record = read_record(path, name)?;
        if self.x.is_some() {
            return Ok((vec![record], Vec::new()));
        }

        let mut seconds = record["seconds"]
            .as_array()
            .context("it is no timeline")?
            .clone();
        // The last few have only the receipts of what was due before.
        seconds.truncate(
            seconds
                .iter()
                .rposition(|second| second["offered"] != 0)
                .map_or(0, |last| last + 1),
        );
        Ok((seconds, spans(&Vec::<Mark>::deserialize(&record["marks"])?)))
    }

    fn points(&self, rows: &[Value], key: &str) -> Result<Vec<Point>> {
        let point = |row| {
            let x = figure(row, self.x.as_deref().unwrap_or("second"))?.context("its x is null")?;
            Ok(Point {
                x,
                y: figure(row, key)?.unwrap_or(f64::INFINITY),
            })
        };
        rows.iter().map(point).collect()
    }
}

/// The number at a dotted `key`, unless it is null.
fn figure(row: &Value, key: &str) -> Result<Option<f64>> {
    let value = row
        .pointer(&format!("/{}", key.replace('.', "/")))
        .with_context(|| format!("it has no {key}"))?;
    ensure!(
        value.is_number() || value.is_null(),
        "{key} is not a number"
    );
    Ok(value.as_f64())
}

/// Each fault, from when it struck until it was undone. Those of a kind that struck together are one.
fn spans(marks: &[Mark]) -> Vec<Span> {
    let end = |strike: &Mark| {
        let undoes =
            |mark: &&Mark| mark.undone && mark.node == strike.node && mark.at_s >= strike.at_s;
        marks
            .iter()
            .find(undoes)
            .map_or(f64::INFINITY, |mark| mark.at_s)
    };

    let strikes: Vec<_> = marks.iter().filter(|mark| !mark.undone).collect();
    let span = |together: &[&Mark]| {
        let first = together[0];
        let whom = if together.len() == 1 {
            first.node.clone()
        } else {
            format!("{} nodes", together.len())
        };
        let until = median(together.iter().map(|strike| end(strike))).unwrap_or(first.at_s);
        Span {
            name: format!("{}: {whom}", first.fault),
            from: first.at_s,
            until,
        }
    };
    strikes
        .chunk_by(|a, b| a.fault == b.fault && b.at_s - a.at_s < 0.5)
        .map(span)
        .collect()
}

#[test]
fn faults_that_strike_together_are_one_span() {
    let mark = |at_s, node: &str, undone| Mark {
        at_s,
        node: node.into(),
        fault: "kill".into(),
        undone,
    };
    let marks = [
        mark(1.0, "a", false),
        mark(1.1, "b", false),
        mark(3.0, "a", true),
        mark(3.0, "b", true),
        mark(7.0, "a", false),
    ];
    let spans: Vec<_> = spans(&marks)
        .into_iter()
        .map(|span| (span.name, span.from, span.until))
        .collect();
    assert_eq!(
        spans,
        [
            ("kill: 2 nodes".into(), 1.0, 3.0),
            ("kill: a".into(), 7.0, f64::INFINITY)
        ]
    );
}
