# Bug 147: the page froze on an array with many matches, and marked their siblings

**Found by** a model tester, in Chromium. It came with the fix of bug 76.

**How it showed.** A span with an array of 5,000 paths, opened from a search for `src`, froze the tab for 30 s. `x = 1` was marked for `REGEX("x == 1")` if another element matched.

**Cause.** A match named only its field. So the page tried each of up to 2,000 matches on every value of that field and every part of its messages, each with a scan of its own.
The node had the same fault: for each further match of a phrase it lower-cased all the rest of the value, which took 26 s for 2,000 matches in 15 MB.

**Fix.**
- A match has a `part` and an `index`, and `marker.js` gives it to that value alone. Counting by part needs no table of fields, and holds where protobuf interleaves attributes and events.
- A message's texts know their range in the value as it was sent (`json.js`), and get only the matches that start there.
- One pass over a text finds all of its matches (`needles.js`). Of several places with the same words, those with the match's own signs are preferred.
- The node looks for a further match nearby first, and widens the search fourfold each time (`query/tester.rs`).

**Cost.** The tester's span opens in 0.2 s, and one of 100,000 paths in 0.6 s. Reading a matched value's words still takes about 2 s for 15 MB. `Picker` counts each value that it reads, also in scans.
Inside one string, a passage with a match's words and the same 40 characters of words on each side can still be marked.

**Tests.** In `web/test/marks.test.js`: "a value is marked only for its own matches", "2,000 matches take little longer…" and "the node lists the matches of a giant value…". Also `contract/matches.rs`.
