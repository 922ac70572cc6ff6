# Bug 655: An import doubles log records of format 2 that the team was sent before

**Found by** a model tester, who read the limits of [bug 11](bug-11-log-records-of-format-2.md). It is open.

**How it shows.** A team is sent some log records. It then imports the export of a team in which commit `751130b` saved the same records. Those whose encoding gave them another id then are there twice.

**Cause.** A record's id is a hash that includes its observed time, and format 2 hashed another form of the record.

**Why no fix is possible.** In the other order, the record that arrives brings the observed time, which proves that the saved span was made of it. Here both sides are spans, and neither has that time.
Two records that differ only in it are two records, and their spans differ only in their ids, exactly as these do. So a rule that drops the import also drops a distinct record, which is a loss.
Storing the observed time from now on would not help what is saved, and would change the content of every record.

The same holds for an imported record with neither body nor severity, which is [like any span](bug-117-event-names-of-format-2.md#records-with-neither-body-nor-severity).

**Test.** `release::log_records_of_format_2_are_not_doubled_by_an_import_into_a_team_that_was_sent_them` is expected to fail.
