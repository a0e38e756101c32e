//! Draws a chart. No point is left out: one that is infinite is a cross on the top edge.

use super::axis::{Axis, number};
use crate::measure::median;
use anyhow::{Result, ensure};
use plotters::prelude::*;

const SIZE: (u32, u32) = (900, 440);
pub const FONT: &str = "sans-serif";
/// Okabe and Ito's colours, which the colour-blind can tell apart.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
pub const GREY: RGBColor = RGBColor(90, 90, 90);
/// The names of faults take this many rows in turn, so that neighbours do not overlap.
const ROWS: usize = 6;

#[derive(Clone, Copy)]
pub struct Point {
    pub x: f64,
    pub y: f64,
}

/// Points, and a line through the median of those at each x.
pub struct Series {
    pub name: String,
    pub points: Vec<Point>,
}

/// A stretch of the x axis that is shaded and named.
pub struct Span {
    pub name: String,
    pub from: f64,
    pub until: f64,
}

pub struct Chart {
    pub title: String,
    pub x_label: String,
    pub y_label: String,
    pub logarithmic: (bool, bool),
    /// Whether each point is drawn, as well as the line.
    pub dots: bool,
    pub target: Option<f64>,
    pub series: Vec<Series>,
    pub spans: Vec<Span>,
}

type Canvas<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<Axis, Axis>>;

impl Chart {
    pub fn svg(&self) -> Result<String> {
        let points = || self.series.iter().flat_map(|series| &series.points);
        ensure!(points().next().is_some(), "there is nothing to draw");
        let x = Axis::holding(
            points().map(|point| point.x),
            self.logarithmic.0,
            if self.dots { 1.04 } else { 1.0 },
        );
        let y = Axis::holding(
            points().map(|point| point.y).chain(self.target),
            self.logarithmic.1,
            1.25,
        );
        let mut svg = String::new();
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        area.fill(&WHITE)?;

        let mut canvas = ChartBuilder::on(&area)
            .caption(&self.title, (FONT, 21))
            .margin(16)
            .x_label_area_size(48)
            .y_label_area_size(80)
            .build_cartesian_2d(x, y)?;
        canvas
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(GREY.mix(0.15))
            .label_style((FONT, 15))
            .x_desc(&self.x_label)
            .y_desc(&self.y_label)
            .x_label_formatter(&number)
            .y_label_formatter(&number)
            .draw()?;
        self.annotate(&mut canvas)?;
        for (series, colour) in self.series.iter().zip(COLOURS.into_iter().cycle()) {
            self.plot(&mut canvas, series, colour)?;
        }

        let corner = if self.dots {
            SeriesLabelPosition::UpperLeft
        } else {
            SeriesLabelPosition::UpperRight
        };
        canvas
            .configure_series_labels()
            .position(corner)
            .label_font((FONT, 15))
            .background_style(WHITE.mix(0.8))
            .draw()?;
        drop((canvas, area));
        Ok(svg)
    }

    fn annotate(&self, canvas: &mut Canvas) -> Result<()> {
        let x = canvas.x_range();
        let y = canvas.y_range();
        for (row, span) in self
            .spans
            .iter()
            .filter(|span| span.from <= x.end)
            .enumerate()
        {
            let from = span.from.max(x.start);
            let until = span.until.min(x.end);
            canvas.draw_series([Rectangle::new(
                [(from, y.start), (until, y.end)],
                GREY.mix(0.1).filled(),
            )])?;
            canvas.draw_series([PathElement::new(
                [(from, y.start), (from, y.end)],
                GREY.mix(0.6),
            )])?;
            let name = Text::new(
                span.name.clone(),
                (4, 10 + 14 * (row % ROWS) as i32),
                (FONT, 14).into_font().color(&GREY),
            );
            canvas.draw_series([EmptyElement::at((from, y.end)) + name])?;
        }

        if let Some(target) = self.target {
            canvas
                .draw_series(DashedLineSeries::new(
                    [(x.start, target), (x.end, target)],
                    6,
                    4,
                    GREY.into(),
                ))?
                .label("target")
                .legend(|(x, y)| PathElement::new([(x, y), (x + 18, y)], GREY));
        }
        Ok(())
    }

    fn plot(&self, canvas: &mut Canvas, series: &Series, colour: RGBColor) -> Result<()> {
        let y = canvas.y_range();
        let mut points = series.points.clone();
        points.sort_by(|a, b| a.x.total_cmp(&b.x));

        let place = |point: &Point| (point.x, point.y.clamp(y.start, y.end));
        let middle = |same: &[Point]| {
            Some(Point {
                y: median(same.iter().map(|point| point.y))?,
                ..same[0]
            })
        };
        let line = points
            .chunk_by(|a, b| a.x == b.x)
            .filter_map(middle)
            .map(|point| place(&point));
        canvas
            .draw_series(LineSeries::new(line, colour.stroke_width(2)))?
            .label(&series.name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], colour.stroke_width(2)));

        let (finite, infinite): (Vec<Point>, Vec<Point>) =
            points.iter().partition(|point| point.y.is_finite());
        canvas.draw_series(
            finite
                .iter()
                .filter(|_| self.dots)
                .map(|point| Circle::new(place(point), 4, colour.filled())),
        )?;
        canvas.draw_series(
            infinite
                .iter()
                .map(|point| Cross::new(place(point), 5, colour.stroke_width(2))),
        )?;
        Ok(())
    }
}
