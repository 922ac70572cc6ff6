# Bug 436: equal log records in two requests become one (open)

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** A program logged one line 20 times in a millisecond, which is the precision of JavaScript's SDK, and a batch ended after the tenth. Both requests got a 200, and 10 records were saved.

**Cause.** A record's id comes from its content, and from how many equal records come before it in its request.

## No fix keeps the contract

The contract says that a record's "id comes from its content, so sending it again adds nothing, however it is encoded". Take a request R with ten equal records:

| The client | It sends | Records that should stand |
|---|---|---|
| logs 20 | R, R | 20 |
| logs 10, and loses the first reply | R, R | 10 |

The cluster gets the same bytes in both cases, and has answered the first R in both. So it must save as many in both, and the contract chooses 10.

| Considered | Why it fails |
|---|---|
| Take R for new if it comes on the same connection after a 200 | A proxy or Collector keeps its connection when its own client has lost the reply. A file that is imported twice comes that way too |
| Take R for new if it comes very soon | A retry on another node can come at once |
| Put the rest of the request into the id | The script's two requests are equal as a whole. And `import` batches records anew, so they would double |
| Count repeats as rejected | Every retry would report a loss that did not happen |

**What a sender can do.** Give each record an attribute that differs, such as a counter.

**Test.** `faults/scripts/equal_log_records_in_two_batches_become_one.py`, which is expected to fail.
