# Bug 240: The snippet of a long run outside NFC takes quadratic time

**Found by** a model tester, on real processes.

**How it showed.** A value of U+16D67, 16,000 times U+16D68 and `。接続`, and a search for `接続`, took 17 CPU-seconds in one step, 3 of 3. In NFC it takes under 30 ms. The fix of [bug 190](bug-190-marks-differ-from-matches.md) made it.

**Cause.** In `source_of` (`spans/src/text/normal.rs`) no prefix's NFC is a prefix of the whole's, so `read` never moves and the run is normalized again for each character.

**Open.** No fix was tried yet, and it has no test. A sketch: cut only where a character cannot compose with the one before.
