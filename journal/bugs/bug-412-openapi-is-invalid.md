# Bug 412: `/openapi.json` was invalid, and a generated client could not read a trace

**Found by** a model tester, with `openapi-spec-validator` and `openapi-python-client`.

**Cause.** Two operations had one id. A transcript's `kind` was declared both an object and a string, and a trace was declared an outline. Nothing compared the document with real replies.

**Fix.** Those three are mended. The new test also found that `/metrics` had the wrong content type, and the replies of ingest none.

**Cost.** The operation of `POST /v1/export` is now called `export_spans`.

**Test.** `faults/test_openapi.py` validates the document with `openapi-spec-validator`. It checks requests and replies of every route against it, and a member that is not described fails it.
A route that is added fails it too, until it is called there. Of `drain`, `may-stop`, `accept-loss` and `backup-object` it checks only a refusal.
