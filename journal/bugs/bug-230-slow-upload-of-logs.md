# Bug 230: Log records that took over 4.7 s to upload got a 503

**Found by** a model tester, on real processes.

**How it showed.** A body that was sent over 7 s got a 503 on three idle nodes. Over 1 s it got a 200, and so did slow spans.

**Cause.** Only the saving of spans renewed the deadline. The check of an empty request's key, and the search for log records under former ids, ran without that.

**Fix.** Each of the node's three ways to ingest begins with `Writing::received`, which takes the client's time off the request's age. Requests with other bodies pass
the door only after those have arrived.

**Cost.** None.

**Test.** `test_the_time_that_an_upload_takes_does_not_count_against_its_deadline` in `faults/test_slow_clients.py`.
