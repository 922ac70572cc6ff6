# Bug 272: After a large resend of other spans, a second loss undid an acknowledged update

**Found by** a model tester, on real processes.

**How it showed.** An update of equal end was saved as a stray. A client resent 600 other spans, and the holders of the update's new copy were lost before it was sealed. A remaining node had the original, but the old version stood.

**Cause.** A loss counted as mended once no stray waited, though another loss [lists them again](bug-153-second-loss-of-strays.md). The ledger then kept only the resend's number, and a stray yields to a resend that it had not seen.

**Fix** (`ledger/strays.rs`). A loss is mended once the holders let go of the originals. Until then an exact resend is saved as a copy, and earlier resends are not forgotten.

**Cost.** Exact resends take memory and marks for up to `--seal-after` longer after a loss.

**Test.** `a_large_resend_of_other_spans_…` in `ledger/tests.rs`.
