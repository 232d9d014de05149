//! The web page's assets, compiled into the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::ServerState;

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, the content type and the content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../web/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
    ("/elements.js", SCRIPT, include_str!("../../web/elements.js")),
    ("/fleet.js", SCRIPT, include_str!("../../web/fleet.js")),
    ("/main.js", SCRIPT, include_str!("../../web/main.js")),
    ("/maintenance.js", SCRIPT, include_str!("../../web/maintenance.js")),
    ("/requests.js", SCRIPT, include_str!("../../web/requests.js")),
    ("/summary.js", SCRIPT, include_str!("../../web/summary.js")),
    ("/volumes.js", SCRIPT, include_str!("../../web/volumes.js")),
];

pub fn build_router() -> Router<ServerState> {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], content)))
    })
}
