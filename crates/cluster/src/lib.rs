//! The ledger, the replicated log, and a node's write, search and upkeep paths.
