# Bug 117: `@event.name` missed some log records of format 2

Found by a model tester, in the fix for [bug 11](bug-11-log-records-of-format-2.md). One of its two cases is fixed, and the other is a stated limit.

## Records that were exported and imported

`@event.name` found 5 of 5 such records, and none after `export` and `import`, in their own team or another.

They are known by the order of their fields, and a span that arrives in that order is rearranged, so that it is not taken for one. An exported record was in that order too.

It is now given out with its name between its two ids, as no encoder writes a span, and that order counts as a record's wherever it arrives (`spans/src/otlp/earlier.rs`). What it says is unchanged. Adding the attribute
`event.name` on the way out was the other choice, but would change what a saved span reads as. A tool that sorts an export's members still loses the mark.

It costs a copy of each such record that is read. `release::log_records_of_format_2_keep_their_event_names_when_they_are_posted_again` shows it.

## Records with neither body nor severity

This has no fix, and [the docs](../../docs/sending-traces.md#log-records) state it as a limit. Format 2 stored only ids, name, times and attributes of these: the same bytes as for a span of no duration and no kind. The id is a hash that includes the observed time, which was not stored.
So with an observed time of its own, nothing tells the record from a span, and any rule gives a wrong answer for one of the two.

Without one the id could prove it. But a search judges the content that many spans share, without their ids or resources, so that needs the old segments rewritten, and merges have kept no mark of which those are.

`logs::a_record_of_format_2_with_neither_body_nor_severity_is_known_as_an_event` is expected to fail.
