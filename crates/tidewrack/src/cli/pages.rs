//! The pages of one search, each as large as the cluster allows.

use anyhow::Result;
use reqwest::{Method, RequestBuilder};

use super::client::{Client, Reply};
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
    size: usize,
}

impl<'a> Pages<'a> {
    pub fn new(client: &'a Client, search: Search, limit: usize) -> Self {
        Pages { client, search, left: Some(limit), size: PAGE }
    }

    pub fn are_all_read(&self) -> bool {
        self.left.is_none()
    }

    /// The next page. One that is refused for its size is asked for again with fewer hits.
    pub async fn next(&mut self, with: impl Fn(RequestBuilder) -> RequestBuilder) -> Result<SearchResults> {
        let left = self.left.unwrap_or(0);
        let page: SearchResults = loop {
            let limit = self.size.min(left);
            self.search.limit = Some(limit);
            match self.client.ask(Method::POST, &["search"], |it| with(it).json(&self.search), Reply::json).await {
                Err(error) if limit > 1 && error.to_string().contains(FEWER_HITS) => self.size = limit.div_ceil(8),
                page => break page?,
            }
        };
        self.search.cursor = page.next_cursor.clone();
        self.left = left.checked_sub(page.hits.len()).filter(|&left| left > 0 && page.next_cursor.is_some());
        Ok(page)
    }
}
