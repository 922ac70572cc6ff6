//! Separate, team-fair budgets for store reads, memory and CPU.
