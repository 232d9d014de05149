//! The web page's assets, compiled into the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::ServerState;

/// The path, the content type and the content.
const ASSETS: &[(&str, &str, &str)] =
    &[("/", "text/html; charset=utf-8", include_str!("../../web/index.html"))];

pub fn build_router() -> Router<ServerState> {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], content)))
    })
}
