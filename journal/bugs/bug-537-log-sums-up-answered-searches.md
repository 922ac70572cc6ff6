# Bug 537: A stream of long queries made the request log sum up answered searches

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**How it showed.** With two clients that searched for 15 KB of base64, one search in six lost its query and its stats.

**Cause.** The redaction of bug 380 made several copies of each text, with 16 bytes of positions for each byte, also for each piece of decoded base64. The one writer fell behind.

**Fix.** `api/log/secrets.rs` runs patterns that ignore case and punctuation over the text itself. Only a text with escapes is copied, with a position for each escape. Of 4,243 such searches on a debug build none was summed up.

**Cost.** None.

**Test.** The script `log_sums_up_answered_searches`.
