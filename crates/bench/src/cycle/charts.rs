//! SVG charts. Each is a complete document, so it works inline and as a file.

use maud::{Markup, html};

use super::report::{Measurement, Measurements, TimelinePoint};

const WIDTH: f64 = 860.0;
const HEIGHT: f64 = 340.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 70.0;
const BOTTOM: f64 = HEIGHT - 44.0;
const MAX_POINT_COUNT: usize = 600;
const RUN_COLOR: &str = "#0b62c4";
const CONTROL_COLOR: &str = "#d97706";
const DELAY_COLOR: &str = "#8b949e";

struct Series {
    name: &'static str,
    color: &'static str,
    points: Vec<(f64, f64)>,
}

struct Axis {
    title: &'static str,
    is_logarithmic: bool,
    /// Ascending. The axis runs from the first to the last.
    ticks: Vec<f64>,
}

impl Axis {
    fn new_logarithmic(title: &'static str, values: impl Iterator<Item = f64>) -> Self {
        let exponents = values.filter(|value| *value > 0.0).map(f64::log10);
        let (low, high) =
            exponents.fold((0.0_f64, 0.0_f64), |(low, high), value| (low.min(value), high.max(value)));
        let exponents = low.floor() as i32..=(high.ceil() as i32).max(low.floor() as i32 + 1);
        Self { title, is_logarithmic: true, ticks: exponents.map(|exponent| 10_f64.powi(exponent)).collect() }
    }

    fn new_linear(title: &'static str, end: f64) -> Self {
        let steps = (0..).flat_map(|exponent| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(exponent)));
        let step = steps.into_iter().find(|step| end / step <= 14.0).unwrap_or(end);
        let ticks = (0..=(end / step).ceil().max(1.0) as u32).map(|index| f64::from(index) * step).collect();
        Self { title, is_logarithmic: false, ticks }
    }

    /// Maps `value` to a coordinate from `start` to `end`, with one decimal.
    fn get_coordinate(&self, value: f64, start: f64, end: f64) -> f64 {
        let (first, last) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let [first, last, value] = [first, last, value.clamp(first, last)]
            .map(|value| if self.is_logarithmic { value.log10() } else { value });
        ((start + (end - start) * (value - first) / (last - first)) * 10.0).round() / 10.0
    }
}

fn render_chart(
    title: &str,
    x_axis: &Axis,
    y_axis: &Axis,
    series: &[Series],
    markers: &[(&str, f64)],
) -> Markup {
    let get_x = |value| x_axis.get_coordinate(value, LEFT, RIGHT);
    let get_y = |value| y_axis.get_coordinate(value, BOTTOM, TOP);
    let format_points = |line: &Series| {
        line.points.iter().map(|(x, y)| format!("{},{} ", get_x(*x), get_y(*y))).collect::<String>()
    };
    html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox=(format!("0 0 {WIDTH} {HEIGHT}")) role="img"
            font-family="sans-serif" font-size="12" fill="#1f2328" {
            title { (title) }
            rect width=(WIDTH) height=(HEIGHT) fill="white" {}
            text x=(LEFT) y="20" font-size="14" font-weight="bold" { (title) }
            @for (index, line) in series.iter().enumerate() {
                @let x = LEFT + 170.0 * index as f64;
                rect x=(x) y="33" width="14" height="4" fill=(line.color) {}
                text x=(x + 20.0) y="39" { (line.name) }
            }
            @for tick in &y_axis.ticks {
                line x1=(LEFT) x2=(RIGHT) y1=(get_y(*tick)) y2=(get_y(*tick)) stroke="#e1e4e8" {}
                text x=(LEFT - 6.0) y=(get_y(*tick) + 4.0) text-anchor="end" { (*tick as f32) }
            }
            @for tick in &x_axis.ticks {
                text x=(get_x(*tick)) y=(BOTTOM + 16.0) text-anchor="middle" { (*tick as f32) }
            }
            @for (index, (name, value)) in markers.iter().enumerate() {
                @let label_y = TOP - if index % 2 == 0 { 15.0 } else { 4.0 };
                line x1=(get_x(*value)) x2=(get_x(*value)) y1=(label_y - 8.0) y2=(BOTTOM) stroke="#afb8c1" stroke-dasharray="3 3" {}
                @if markers.get(index + 2).is_none_or(|(_, next)| get_x(*next) - get_x(*value) > 5.5 * name.len() as f64) {
                    text x=(get_x(*value) + 3.0) y=(label_y) font-size="10" { (name) }
                }
            }
            text x=((LEFT + RIGHT) / 2.0) y=(HEIGHT - 8.0) text-anchor="middle" { (x_axis.title) }
            text transform=(format!("translate(16 {}) rotate(-90)", (TOP + BOTTOM) / 2.0)) text-anchor="middle" { (y_axis.title) }
            @for line in series.iter().rev() {
                polyline points=(format_points(line)) fill="none" stroke=(line.color) stroke-width="1.3" stroke-linejoin="round" {}
            }
        }
    }
}

fn list_series(
    measurements: &Measurements,
    get_points: impl Fn(&Measurement) -> Vec<(f64, f64)>,
) -> Vec<Series> {
    let run = Series { name: "with maintenance", color: RUN_COLOR, points: get_points(&measurements.run) };
    let control = measurements.control.iter().map(get_points);
    std::iter::once(run)
        .chain(control.map(|points| Series { name: "control", color: CONTROL_COLOR, points }))
        .collect()
}

/// Reduces a timeline to at most `MAX_POINT_COUNT` points, keeping every peak.
fn list_peaks(measurement: &Measurement, get_value: fn(&TimelinePoint) -> f64) -> Vec<(f64, f64)> {
    let chunks = measurement.timeline.chunks(measurement.timeline.len().div_ceil(MAX_POINT_COUNT).max(1));
    let peaks = chunks.map(|chunk| (chunk[0].time_s, chunk.iter().map(get_value).fold(0.0, f64::max)));
    peaks.filter(|(_, value)| *value > 0.0).collect()
}

pub fn render_timeline(measurements: &Measurements) -> Markup {
    let mut series =
        list_series(measurements, |measurement| list_peaks(measurement, |point| point.max_latency_ms));
    let points = list_peaks(&measurements.run, |point| point.max_scheduling_delay_ms);
    series.push(Series { name: "load generator's own delay", color: DELAY_COLOR, points });
    let x_axis = Axis::new_linear("time (s)", measurements.run.duration_s);
    let latencies = series.iter().flat_map(|line| &line.points).map(|(_, latency_ms)| latency_ms.max(0.1));
    let y_axis = Axis::new_logarithmic("latency (ms)", latencies);
    render_chart("Slowest request of any volume", &x_axis, &y_axis, &series, &measurements.run.phase_starts)
}

pub fn render_pause_distribution(measurements: &Measurements) -> Markup {
    let series = list_series(measurements, |measurement| measurement.pause_distribution.clone());
    let points = || series.iter().flat_map(|line| &line.points);
    let x_axis = Axis::new_logarithmic("longest pause (ms)", points().map(|point| point.0));
    let y_axis = Axis::new_logarithmic("fraction of volumes", points().map(|point| point.1));
    render_chart("Volumes that paused for at least this long", &x_axis, &y_axis, &series, &[])
}
