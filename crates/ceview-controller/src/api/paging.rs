//! Cuts ordered items into pages. The cursor is the last item's key, so pages stay correct while
//! items come and go.

use std::convert::Infallible;
use std::fmt::Display;
use std::panic::resume_unwind;
use std::str::FromStr;
use std::thread::ScopedJoinHandle;

use axum::body::{Body, Bytes};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use ceview_api::{MAX_PAGE_SIZE, Page, PageQuery};
use ceview_rollout::Refusal;
use serde::Serialize;

const DEFAULT_LIMIT: usize = 100;
/// A page takes at most half of the cores, so that the others stay with the sessions and with Raft.
const MAX_THREAD_COUNT: usize = 8;
/// The fewest items that are worth a thread.
const MIN_CHUNK_LENGTH: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

pub fn resolve_limit(limit: Option<usize>) -> usize {
    limit.unwrap_or(DEFAULT_LIMIT).min(MAX_PAGE_SIZE)
}

/// Returns the page of `items` that `query` asks for. Their keys are unique and sorted in `order`.
pub fn build_page<Key: Ord + FromStr + Display, Item, View>(
    query: &PageQuery,
    order: Order,
    items: impl Iterator<Item = (Key, Item)>,
    mut to_view: impl FnMut(Item) -> View,
) -> Result<Page<View>, Refusal> {
    let parse_cursor = |text: &String| {
        text.parse::<Key>().map_err(|_| Refusal::invalid(format!("after={text:?} is not a cursor")))
    };
    let cursor = query.after.as_ref().map(parse_cursor).transpose()?;
    let limit = resolve_limit(query.limit);
    if limit == 0 {
        return Err(Refusal::invalid("limit=0 must be at least 1"));
    }
    let mut page = Page { items: Vec::new(), next: None, total_count: 0 };
    let mut last_key = None;
    for (key, item) in items {
        page.total_count += 1;
        let is_after_cursor = cursor.as_ref().is_none_or(|cursor| match order {
            Order::Ascending => key > *cursor,
            Order::Descending => key < *cursor,
        });
        if is_after_cursor && page.items.len() < limit {
            page.items.push(to_view(item));
            last_key = Some(key);
        } else if let Some(key) = last_key.take() {
            page.next = Some(key.to_string());
        }
    }
    Ok(page)
}

/// Encodes `page` on several threads, each with one view in memory at a time. The views of 40,000 nodes
/// take 28 MB.
pub fn encode_page<Item: Copy + Sync, View: Serialize>(
    page: Page<Item>,
    to_view: impl Fn(Item) -> View + Sync,
) -> Response {
    let Page { items, next, total_count } = page;
    let encode_items = |items: &[Item]| {
        let mut bytes = Vec::new();
        for &item in items {
            bytes.push(b',');
            serde_json::to_writer(&mut bytes, &to_view(item)).expect("a view has text keys");
        }
        Bytes::from(bytes)
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count / 2).clamp(1, MAX_THREAD_COUNT);
    let mut chunks = items.chunks(items.len().div_ceil(thread_count).max(MIN_CHUNK_LENGTH));
    let first = chunks.next().unwrap_or_default();
    let (first, others) = std::thread::scope(|scope| {
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| encode_items(chunk))));
        let join = |it: ScopedJoinHandle<'_, _>| it.join().unwrap_or_else(|it| resume_unwind(it));
        (encode_items(first), Vec::from_iter(threads.into_iter().map(join)))
    });
    let frame = serde_json::to_vec(&Page::<()> { items: Vec::new(), next, total_count });
    let frame = Bytes::from(frame.expect("a page has text keys"));
    // `items` is the first field, so the first bracket opens its list.
    let offset = frame.iter().position(|&byte| byte == b'[').expect("a page has a list") + 1;
    let parts = [frame.slice(..offset), first.slice(first.len().min(1)..)];
    let parts = Vec::from_iter(parts.into_iter().chain(others).chain([frame.slice(offset..)]));
    let length = parts.iter().map(Bytes::len).sum::<usize>().to_string();
    let body = Body::from_stream(futures::stream::iter(parts.into_iter().map(Ok::<_, Infallible>)));
    ([(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, length)], body).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_page_that_several_threads_encode_is_the_json_of_its_views() {
        for item_count in [0, 1, MIN_CHUNK_LENGTH + 1, 5 * MIN_CHUNK_LENGTH] {
            let page = || Page {
                items: (0..item_count).collect(),
                next: Some("[".into()),
                total_count: 7,
            };
            let body = encode_page(page(), |item| item).into_body();
            let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            assert_eq!(bytes, serde_json::to_vec(&page()).unwrap(), "item_count={item_count}");
        }
    }

    #[test]
    fn following_next_visits_each_item_once() {
        for (order, keys) in
            [(Order::Ascending, [2, 9, 10, 11]), (Order::Descending, [11, 10, 9, 2])]
        {
            for limit in 1..=5 {
                let mut query = PageQuery { after: None, limit: Some(limit) };
                let mut pages = Vec::new();
                while pages.is_empty() || query.after.is_some() {
                    let items = keys.iter().map(|&key| (key, key));
                    let page = build_page(&query, order, items, |key| key).unwrap();
                    assert_eq!(page.total_count, 4);
                    query.after = page.next;
                    pages.push(page.items);
                }
                assert_eq!(pages, keys.chunks(limit).collect::<Vec<_>>(), "limit={limit}");
            }
        }
    }
}
