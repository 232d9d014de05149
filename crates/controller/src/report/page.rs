//! A report as one HTML file that needs no server. It embeds the web page's own modules and style.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::digest::{SHA256, digest};
use voldrain_api::RolloutReport;

const STYLE: &str = include_str!("../../web/style.css");
/// Each follows those that it imports.
const MODULES: [&str; 8] = [
    include_str!("../../web/format.js"),
    include_str!("../../web/elements.js"),
    include_str!("../../web/controls.js"),
    include_str!("../../web/plots.js"),
    include_str!("../../web/events.js"),
    include_str!("../../web/rollouts.js"),
    include_str!("../../web/report.js"),
    include_str!("../../web/saved-report.js"),
];

/// Joins the modules into one, in which an import is not needed.
fn build_script() -> String {
    let mut is_in_import = false;
    let lines = MODULES.iter().flat_map(|module| module.split_inclusive('\n')).filter(|line| {
        let is_import = is_in_import || line.starts_with("import ");
        is_in_import = is_import && !line.trim_end().ends_with(';');
        !is_import
    });
    lines.collect()
}

fn format_hash_source(text: &str) -> String {
    format!("'sha256-{}'", STANDARD.encode(digest(&SHA256, text.as_bytes())))
}

pub fn render_report_page(report: &RolloutReport) -> String {
    // `<` occurs only inside strings. Escaped, no name or message can end the element or start a comment in it.
    let data = serde_json::to_string(report).expect("a report serializes").replace('<', "\\u003c");
    let script = build_script();
    let [script_hash, style_hash] = [&script, STYLE].map(format_hash_source);
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; script-src {script_hash}; style-src {style_hash}">
<title>Rollout report</title>
<style>{STYLE}</style>
<body data-saved="true">
<noscript><p class="warning">This report needs JavaScript. <code>voldrain rollout report</code> also gives text and CSV.</p></noscript>
<main id="content"></main>
<script id="report-data" type="application/json">{data}</script>
<script type="module">{script}</script>
</html>
"#
    )
}
