//! The web page's assets, compiled into the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::ServerState;

macro_rules! include_asset {
    ($name:literal, $content_type:literal) => {
        (
            concat!("/", $name),
            concat!($content_type, "; charset=utf-8"),
            include_str!(concat!("../../web/", $name)),
        )
    };
}

/// The path, the content type and the content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../web/index.html")),
    include_asset!("style.css", "text/css"),
    include_asset!("controls.js", "text/javascript"),
    include_asset!("drains.js", "text/javascript"),
    include_asset!("elements.js", "text/javascript"),
    include_asset!("events.js", "text/javascript"),
    include_asset!("events-page.js", "text/javascript"),
    include_asset!("format.js", "text/javascript"),
    include_asset!("main.js", "text/javascript"),
    include_asset!("nodes.js", "text/javascript"),
    include_asset!("overview.js", "text/javascript"),
    include_asset!("pages.js", "text/javascript"),
    include_asset!("plots.js", "text/javascript"),
    include_asset!("report.js", "text/javascript"),
    include_asset!("requests.js", "text/javascript"),
    include_asset!("rollout-pages.js", "text/javascript"),
    include_asset!("rollouts.js", "text/javascript"),
    include_asset!("volume-page.js", "text/javascript"),
    include_asset!("volumes.js", "text/javascript"),
];

pub fn build_router() -> Router<ServerState> {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], content)))
    })
}
