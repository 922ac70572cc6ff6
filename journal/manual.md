# A manual that a newcomer can read

## The problem

Each fix had been written into the manual as a clause, and the text was then compressed to keep it short. A model that reviewed release 0.4.0 found sentences that had lost their nouns, a glossary of 97 words, and figures of five different builds side by side. Invariant 5 said that safety rests on no clock.

## The options

| | |
|---|---|
| Add a guide, and keep the old pages as reference | Every fact would stand twice, and the reference would stay unreadable |
| Simplify the rules until they are short to state | The review proposed that for late writes, retention and transcripts. It narrows promises, so it is a change of the product and not of its manual |
| **Sort the text by who acts on it** | Chosen. Four existing pages became guides with real output. What no user acts on moved to `docs/internals/`, and older figures and release notes moved here |

Whole sentences are longer than the clauses that they replace, so all of the saving comes from what moved. The pages for users and the changelog went from 331 KB to about 230, and ARCHITECTURE.md from 58 KB to 14. The reference still has most of that: the API, the query language, the SDKs' keys and the known issues are 82 KB.

The pages kept their file names, because about seventy fault scripts cite them, and tests run their commands as printed.

## What the rewrite found

- **Safety rests on clocks in seven places,** which [Clocks](../docs/internals/clocks.md) now lists. Raft's reads, commits, swaps and garbage use none.
- Bug 473 had a test that is expected to fail, and no row in the known issues. Bugs 333, 570 and 596 have a row and no such test.
- The recipe for installing from packages lacked the crate `boxed`, and `cargo package --workspace` failed on the rig's manifest.
- The bill left out traffic between zones, which is two thirds of it.
