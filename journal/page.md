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

## The address

Chromium ignores changes of the address past 200 in ten seconds, which a held arrow key reaches. The tests never saw it, because
Playwright starts Chromium with `--disable-ipc-flooding-protection`. They now leave that flag out. The page opens at most five spans
a second, and always the last.

## Saying that the cluster is unavailable

A node without a majority takes seconds to refuse a search, and a timer can't tell that from a slow count. So after one second
without an answer the page asks `/readyz`. With two of three nodes paused, the notice showed 1.3 s after the search.
