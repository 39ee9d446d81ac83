//! Cuts ordered items into pages. The cursor is the last item's key, so pages stay correct while
//! items come and go.

use std::cell::RefCell;
use std::fmt::Display;
use std::str::FromStr;

use axum::Json;
use axum::response::{IntoResponse, Response};
use ceview_api::{MAX_PAGE_SIZE, Page, PageQuery};
use ceview_rollout::Refusal;
use serde::{Serialize, Serializer};

const DEFAULT_LIMIT: usize = 100;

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

/// Encodes `page` with one view in memory at a time. The views of 40,000 nodes take 28 MB.
pub fn encode_page<Item: Copy, View: Serialize>(
    page: Page<Item>,
    to_view: impl FnMut(Item) -> View,
) -> Response {
    let (Page { items, next, total_count }, to_view) = (page, RefCell::new(to_view));
    let items = items.into_iter().map(|item| LazyView(item, &to_view)).collect();
    Json(Page { items, next, total_count }).into_response()
}

struct LazyView<'a, Item, F>(Item, &'a RefCell<F>);

impl<Item: Copy, View: Serialize, F: FnMut(Item) -> View> Serialize for LazyView<'_, Item, F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.1.borrow_mut()(self.0).serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
