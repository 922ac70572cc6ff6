//! A trace store with exact phrase search.
