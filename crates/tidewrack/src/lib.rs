//! A trace store with exact phrase search.

pub mod api;
pub mod cli;
mod web;
