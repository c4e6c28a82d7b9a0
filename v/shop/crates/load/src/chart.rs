//! Line charts, as SVG files.

use std::path::Path;

use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

/// Distinct to colour-blind readers too.
pub const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(80, 80, 80),
];

/// A chart whose horizontal axis starts at 0.
#[derive(Default)]
pub struct Plot<'a> {
    pub title: &'a str,
    /// Of the horizontal and the vertical axis.
    pub captions: (&'a str, &'a str),
    /// Each has a name and its points.
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
    /// Labelled vertical lines.
    pub marks: Vec<(String, f64)>,
    /// If true, the vertical axis is logarithmic and starts at 1.
    pub is_logarithmic: bool,
    pub has_dots: bool,
}

impl Plot<'_> {
    pub fn draw(&self, file: &Path) -> anyhow::Result<()> {
        let top = self.points().map(|point| point.1).fold(0.0, f64::max);
        if self.is_logarithmic {
            let scale = (1.0..top.max(10.0) * 2.0).log_scale();
            self.draw_on(file, scale, SeriesLabelPosition::LowerRight)
        } else {
            self.draw_on(file, 0.0..top * 1.1, SeriesLabelPosition::UpperLeft)
        }
    }

    fn points(&self) -> impl Iterator<Item = &(f64, f64)> {
        self.lines.iter().flat_map(|line| &line.1)
    }

    fn draw_on(
        &self,
        file: &Path,
        scale: impl AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
        legend: SeriesLabelPosition,
    ) -> anyhow::Result<()> {
        let right = self.points().map(|point| point.0).fold(1.0, f64::max);
        let canvas = SVGBackend::new(file, (800, 420)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&canvas)
            .caption(self.title, ("sans-serif", 20))
            .margin(16)
            .x_label_area_size(45)
            .y_label_area_size(65)
            .build_cartesian_2d(0.0..right * 1.02, scale)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .label_style(("sans-serif", 15))
            .x_desc(self.captions.0)
            .y_desc(self.captions.1)
            .x_label_formatter(&|x| if *x < 1e4 { format!("{x}") } else { format!("{}k", x / 1e3) })
            .y_label_formatter(&|y| ((y * 10.0).round() / 10.0).to_string())
            .draw()?;
        let (bottom, top) = (chart.y_range().start, chart.y_range().end);
        for (label, x) in &self.marks {
            let font = ("sans-serif", 14).into_font().transform(FontTransform::Rotate90);
            chart.draw_series([PathElement::new([(*x, bottom), (*x, top)], BLACK.mix(0.5))])?;
            let label = EmptyElement::at((*x, top)) + Text::new(label.clone(), (-3, 3), font);
            chart.draw_series([label])?;
        }
        for ((name, points), colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            let pen = colour.stroke_width(2);
            let dots = if self.has_dots { 3 } else { 0 };
            chart
                .draw_series(LineSeries::new(points.clone(), pen).point_size(dots))?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], pen));
        }
        chart
            .configure_series_labels()
            .position(legend)
            .label_font(("sans-serif", 15))
            .background_style(WHITE.mix(0.8))
            .draw()?;
        Ok(canvas.present()?)
    }
}
