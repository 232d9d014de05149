//! Builds a page in short reads, so that a large listing never holds the reconciler's thread.

use std::sync::Arc;

use axum::Json;
use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, ErrorKind, Page, limits};

use super::error::HttpResult;
use super::extract::LeaderAccess;
use crate::leader::LeaderState;

const ITEMS_PER_READ: usize = 250;

pub fn validate_page_size(limit: Option<usize>) -> Result<usize, ApiError> {
    let limit = limit.unwrap_or(limits::DEFAULT_PAGE_SIZE);
    if limit == 0 {
        return Err(ApiError::new(ErrorKind::InvalidArgument, "the page size is 0, expected at least 1"));
    }
    check_limit("the page size", limit, limits::MAX_PAGE_SIZE)?;
    Ok(limit)
}

/// `read_items(state, previous, count)` returns up to `count` items that follow the item `previous`,
/// or the first ones for `None`.
pub async fn build_page<T, F>(
    access: &LeaderAccess,
    limit: Option<usize>,
    get_cursor: fn(&T) -> String,
    read_items: F,
) -> HttpResult<Page<T>>
where
    T: Clone + Send + 'static,
    F: Fn(&LeaderState, Option<T>, usize) -> Result<Vec<T>, ApiError> + Send + Sync + 'static,
{
    let limit = validate_page_size(limit)?;
    let read_items = Arc::new(read_items);
    let mut items: Vec<T> = Vec::new();
    // One item beyond the limit shows that another page follows.
    while items.len() <= limit {
        let count = ITEMS_PER_READ.min(limit + 1 - items.len());
        let (read_items, previous) = (read_items.clone(), items.last().cloned());
        let chunk = access.leader.read_state(move |state| read_items(state, previous, count)).await?;
        let is_last_chunk = chunk.len() < count;
        items.extend(chunk);
        if is_last_chunk {
            return Ok(Json(Page { items, next: None }));
        }
    }
    items.truncate(limit);
    Ok(Json(Page { next: items.last().map(get_cursor), items }))
}
