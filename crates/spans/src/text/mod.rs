//! How a value becomes tokens.
