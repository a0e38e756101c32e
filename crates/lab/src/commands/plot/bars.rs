//! Draws where runs' payments spent their time: a stacked bar for all of them, and for the slowest 10% and 1%.

use super::{
    axis::{Axis, number},
    chart::{FONT, GREY},
};
use anyhow::Result;
use lantern_protocol::api::{Breakdown, Cohort, Stage};
use plotters::prelude::*;

const WIDTH: u32 = 900;
/// The height of one bar with its caption, and of all else: the title, the axis and the key.
const ROW_HEIGHT: u32 = 56;
const FRAME_HEIGHT: u32 = 110;
const KEY_HEIGHT: u32 = 60;
const KEY_COLUMNS: usize = 6;

/// Greys for the gateway, blues for the link, and warm colours for the validator, with each wait paler than its work.
fn colour(stage: Stage) -> RGBColor {
    match stage {
        Stage::Queue => RGBColor(187, 187, 187),
        Stage::RoundTrip => RGBColor(198, 224, 242),
        Stage::WayOut => RGBColor(86, 180, 233),
        Stage::VerifyWait => RGBColor(245, 208, 120),
        Stage::Verify => RGBColor(230, 159, 0),
        Stage::RulesWait => RGBColor(240, 170, 150),
        Stage::Rules => RGBColor(200, 60, 20),
        Stage::Sync => RGBColor(0, 158, 115),
        Stage::WayBack => RGBColor(0, 90, 160),
        Stage::Unexplained => RGBColor(204, 121, 167),
        Stage::Gateway => RGBColor(70, 70, 70),
    }
}

/// The picture of `runs`, each of which has a label.
pub fn svg(title: &str, runs: &[(&str, Breakdown)]) -> Result<String> {
    let mut rows = Vec::new();
    for (label, run) in runs {
        rows.push((caption(label, "all", &run.all), &run.all));
        rows.push((
            caption(label, "slowest 10%", &run.slowest_10),
            &run.slowest_10,
        ));
        rows.push((caption(label, "slowest 1%", &run.slowest_1), &run.slowest_1));
    }

    let mut svg = String::new();
    let height = FRAME_HEIGHT + ROW_HEIGHT * rows.len() as u32;
    let area = SVGBackend::with_string(&mut svg, (WIDTH, height + KEY_HEIGHT)).into_drawing_area();
    area.fill(&WHITE)?;
    let (bars, key) = area.split_vertically(height);

    let x = Axis::holding(rows.iter().map(|(_, cohort)| cohort.total_ms), false, 1.04);
    let mut canvas = ChartBuilder::on(&bars)
        .caption(title, (FONT, 21))
        .margin(16)
        .x_label_area_size(48)
        .build_cartesian_2d(x, 0.0..rows.len() as f64)?;
    canvas
        .configure_mesh()
        .disable_y_mesh()
        .light_line_style(TRANSPARENT)
        .bold_line_style(GREY.mix(0.15))
        .label_style((FONT, 15))
        .x_desc("mean time from the gateway's queue to a receipt, ms")
        .x_label_formatter(&number)
        .draw()?;

    for (row, (caption, cohort)) in rows.iter().rev().enumerate() {
        let bottom = row as f64;
        canvas.draw_series([Text::new(caption.clone(), (0.0, bottom + 0.9), (FONT, 15))])?;

        let mut left = 0.0;
        for (&stage, &ms) in &cohort.stages_ms {
            let corners = [(left, bottom + 0.15), (left + ms, bottom + 0.6)];
            canvas.draw_series([Rectangle::new(corners, colour(stage).filled())])?;
            left += ms;
        }
    }

    for (index, stage) in Stage::ALL.into_iter().enumerate() {
        let x = 16 + 146 * (index % KEY_COLUMNS) as i32;
        let y = 24 * (index / KEY_COLUMNS) as i32;
        key.draw(&Rectangle::new(
            [(x, y), (x + 14, y + 14)],
            colour(stage).filled(),
        ))?;
        key.draw(&Text::new(stage.label(), (x + 20, y + 2), (FONT, 15)))?;
    }
    drop((canvas, key));
    drop((bars, area));
    Ok(svg)
}

fn caption(label: &str, name: &str, cohort: &Cohort) -> String {
    let voters = cohort.last_voters.iter().take(3);
    let voters: Vec<_> = voters
        .map(|voter| format!("{} ({:.0}%)", voter.validator, 100.0 * voter.share))
        .collect();
    let separator = if label.is_empty() { "" } else { ", " };
    format!(
        "{label}{separator}{name}: {:.0} ms. Last to vote: {}",
        cohort.total_ms,
        voters.join(", ")
    )
}
