# Showing a match on the page

## The problem

The node decides what matches, on a value's tokens. The page shows something else: messages as a conversation, JSON opened up,
200 items at a time. So a hit could open with its match nowhere in sight. It was in a member that the conversation view didn't
know, in message 251 of 300, or in the output while the page scrolled to the same word in the input.

## Options

- *A longer list of known members.* Every provider adds its own, and the next one is dropped in silence again.
- *Offsets from the node.* Exact, but they are offsets into the value as sent, and the page shows a rearranged text. It would need
  a source map through every level of nested JSON.
- *Only the raw view.* Always right, and unreadable for the long conversations that people come to read.
- Chosen: the conversation shows every member that it has no special place for under its own name. As a backstop, if a value as sent
  holds a phrase and its rendering doesn't, the value is shown too, with as many levels of escapes decoded as it takes. That covers
  repeated keys and Python reprs.

The field to open at comes from the node: one more search, for that span, whose first snippet names it. The other way was a copy
of the alias table in JavaScript, which would drift.

## What is a conversation

This was the page's own reader, up to release 0.4.0. [The node's has replaced it](page-follows-the-store.md#a-spans-messages).

Any JSON with a `role` was one, so a tool's `[{"id":1,"role":"admin","manager":null}]` became a message from "admin", and lost its `null`. The same
guess made a call of any row with `name` and `args`, and spread the members of several rows over one list.

- *Only known attributes.* `input.value` and `output.value` hold chats and tools' results alike, and other keys hold chats too.
- *Only known roles.* Agents invent roles, and `user` is a common role in a table of accounts.
- Chosen: some element must have contents, and a role of a chat unless the list is called `messages`. Since that is still a guess, a wrong one must lose nothing: empty
  members are shown faintly on one line, and a part of no known form is shown whole.

## Which spans a TRACE marks

A `TRACE` that holds makes a hit of every span. The page marked the spans inside each true `TRACE`, and added all hits whenever there was a filter or any other word.
So `TRACE(a THEN b)` with a service chosen marked the whole trace, as did `TRACE(a) OR absent`. It also marked `a` for `(absent TRACE(a)) OR y`, where `a` played no part, and a
hit's card showed that `a` too.

- *Take the `TRACE`s out of the query, and mark what the rest matches.* That mends the three reported queries, but not the last one.
- *A new call, in which the node explains a trace.* It would have the real parser and one snapshot, but would need its own paging for 500,000 spans, and a way to name a part of a query to `/matches`.
- Chosen: the page follows the query down from the hits (`evidence.js`). An `AND` passes them to every operand, an `OR` passes each operand those for which the node says that it holds, and `NOT` swaps
  the two. What is reached marks its spans. Filters and absent words only take spans away; if nothing else is there, the hits are marked.

Neighbours without a `TRACE` stay one piece of the typed text, so no search is longer than the query, and a query without one takes one search as before. The searches have no common snapshot, so
a trace that is still growing may be marked as of slightly different moments. A test has 15 queries.

## The way back

Only the latest search was kept, so Back after narrowing started again at the first page. Ten are kept now. Letting a search that was left go on would keep its count running on the cluster, and
dropping it would lose its pages just when counts are slow. So its calls are ended, and sent again if the reader returns. Following a link always searches anew.

## The address

Chromium ignores changes of the address past 200 in ten seconds, which a held arrow key reaches. The tests never saw it, because
Playwright starts Chromium with `--disable-ipc-flooding-protection`. They now leave that flag out. The page opens at most five spans
a second, and always the last.

## Saying that the cluster is unavailable

A node without a majority takes seconds to refuse a search, and a timer can't tell that from a slow count. So after one second
without an answer the page asks `/readyz`. With two of three nodes paused, the notice showed 1.3 s after the search.
