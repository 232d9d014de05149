//! Saves a report as JSON, text, HTML and SVG.

use anyhow::{Context, Result};

use super::args::ReportOptions;
use super::report::Report;

impl Report {
    pub fn write_files(&self, options: &ReportOptions) -> Result<()> {
        let Some(directory) = &options.report_dir else { return Ok(()) };
        let failures = String::from_iter(self.failures.iter().map(|failure| format!("FAILED: {failure}\n")));
        let files = [
            ("report.json", serde_json::to_string(self)?),
            ("report.txt", self.format_text() + &failures),
            ("report.html", super::html::render_page(self).into_string()),
            ("timeline.svg", super::charts::render_timeline(&self.measurements).into_string()),
        ];
        files.into_iter().try_for_each(|(name, content)| {
            let path = directory.join(name);
            std::fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))
        })
    }
}
