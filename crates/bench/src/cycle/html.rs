//! The report as one HTML page that loads nothing else.

use maud::{DOCTYPE, Markup, html};

use super::charts::{render_pause_distribution, render_timeline};
use super::report::Report;
use super::stalls::{STALL_HEADER, STALL_TITLE, list_stall_rows};
use super::text::{LATENCY_HEADER, PAUSE_HEADER};
use super::time_table::{TIME_HEADER, TIME_TITLE, list_time_rows};

const STYLE: &str = "body { font: 15px/1.45 sans-serif; max-width: 900px; margin: 2em auto; padding: 0 1em } \
    table { border-collapse: collapse; width: 100%; margin: 1em 0 } \
    th, td { padding: 3px 8px; border-bottom: 1px solid #e1e4e8; text-align: left; vertical-align: top } \
    .figures :is(th, td):nth-child(n+3) { text-align: right; font-variant-numeric: tabular-nums } \
    .failure { color: #b42318; font-weight: bold }";

fn render_table(header: &[&str], rows: Vec<Vec<String>>) -> Markup {
    html! {
        table.figures {
            tr { @for name in header { th { (name) } } }
            @for row in rows { tr { @for value in row { td { (value) } } } }
        }
    }
}

pub fn render_page(report: &Report) -> Markup {
    let title = format!("voldrain patch-cycle benchmark: {:?}", report.settings.scenario);
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (STYLE) }
            }
            body {
                h1 { (title) }
                @for failure in &report.failures { p.failure { "Failed: " (failure) } }
                table { @for (name, value) in report.list_facts() { tr { th { (name) } td { (value) } } } }
                (render_timeline(&report.measurements))
                (render_pause_distribution(&report.measurements))
                @if !report.steps.is_empty() {
                    h2 { (TIME_TITLE) }
                    (render_table(&TIME_HEADER, list_time_rows(&report.steps)))
                    @for step in &report.steps { p { (step.describe_tail()) } }
                }
                @if !report.stalls.is_empty() {
                    h2 { (STALL_TITLE) }
                    (render_table(&STALL_HEADER, list_stall_rows(&report.stalls)))
                }
                h2 { "Pause of each volume, in milliseconds" }
                p {
                    "A pause is the longest span in which a request was due and none of its kind completed. "
                    "The control is the same load for the same time with no maintenance."
                }
                (render_table(&PAUSE_HEADER, report.list_pause_rows()))
                h2 { "Latency of the requests, in milliseconds" }
                (render_table(&LATENCY_HEADER, report.list_latency_rows()))
            }
        }
    }
}
