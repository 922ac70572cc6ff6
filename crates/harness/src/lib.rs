//! Trace generator, brute-force oracle and benchmarks, through the public API only.
