//! A trace store with exact phrase search.

pub mod api;
