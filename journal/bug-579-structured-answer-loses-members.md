# Bug 579: a structured answer that looks like a message loses members (open)

A model tester found it. An `output.value` of `{"type": "ai", "content": "Paid", "score": 0.93}` is shown as "Paid" alone.

**Cause.** It is read as a message, whose further members are taken for an SDK's own.

**Not fixed.** LangChain's and the providers' messages have many such members, and each release adds some. No attempt was made. Showing the whole JSON for any unknown member would undo most transcripts.

**Test.** `faults/scripts/transcript_drops_members_of_an_answer.py`, which is expected to fail.
