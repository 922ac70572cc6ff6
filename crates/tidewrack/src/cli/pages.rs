//! The pages of one search, each as large as the cluster allows.

use anyhow::Result;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};

use super::{
    client::{Client, Reply},
    job,
};
use crate::api::types::{Search, SearchResults};

/// The most hits in one reply.
const PAGE: usize = 10_000;
/// The advice in the refusal of a page whose hits take too much memory.
const FEWER_HITS: &str = "ask for fewer hits";

pub struct Pages<'a> {
    client: &'a Client,
    search: Search,
    /// How many more hits are wanted, until the last page has come.
    left: Option<usize>,
    /// The size of the next page, and the most that is not known to be too large.
    size: usize,
    most: usize,
}

impl<'a> Pages<'a> {
    pub fn new(client: &'a Client, search: Search, limit: usize) -> Self {
        Pages { client, search, left: Some(limit), size: PAGE, most: PAGE }
    }

    pub fn are_all_read(&self) -> bool {
        self.left.is_none()
    }

    /// Whether no hit follows those that were read. A full page has a cursor all the same.
    pub async fn is_nothing_left(&self) -> Result<bool> {
        let page = Pages::new(self.client, self.search.clone(), 1).next(|request| request).await?;
        Ok(page.hits.is_empty() && page.next_cursor.is_none())
    }

    /// The next page. Each further try asks for fewer hits, since a node that lacks the memory for them may only say that it is busy.
    /// That doesn't go for a team's limit, of which small pages would only use more.
    pub async fn next(&mut self, with: impl Fn(RequestBuilder) -> RequestBuilder) -> Result<SearchResults> {
        let (left, asked) = (self.left.unwrap_or(0), Mutex::new(None));
        let request = |request| {
            let mut asked = asked.lock();
            let fewer = |last: usize| if self.client.was_limited() { last } else { last.div_ceil(8) };
            *asked = Some(asked.map_or(self.size.min(left), fewer));
            with(request).json(&Search { limit: *asked, ..self.search.clone() })
        };
        let page: SearchResults = loop {
            let page = self.client.ask(Method::POST, &["search"], &request, Reply::json).await;
            let limit = *asked.lock();
            match (page, limit) {
                (Err(error), Some(limit @ 2..)) if error.to_string().contains(FEWER_HITS) => {
                    self.most = limit.div_ceil(8)
                }
                (Err(error), limit) if job::is_called_for(&error, &self.search) => {
                    break job::see_through(self.client, Search { limit, ..self.search.clone() }).await?;
                }
                (page, _) => break page?,
            }
        };
        self.size = self.most.min(2 * asked.lock().unwrap_or(PAGE));
        self.search.cursor = page.next_cursor.clone();
        self.left = left.checked_sub(page.hits.len()).filter(|&left| left > 0 && page.next_cursor.is_some());
        Ok(page)
    }
}
