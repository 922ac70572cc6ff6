# Transcripts

Each call of a model has the whole conversation so far, a tool's span repeats the call that the model asked for, and the spans around them repeat both. Reading a run of 161 spans took 242 calls of MCP.

## What is new

| Rule | Fails when |
|---|---|
| Show the last call's input | A framework trims or summarises the history, or there are several agents |
| Drop the start that an input shares with the one before | The window slides, or agents take turns |
| Drop every message that was seen | An agent loops, which is what investigators look for |
| An input's n-th copy of a message is new if fewer have been shown. What a model or a tool gives is always new | A user repeats words that have left the window |
| **The same, and what follows a fresh answer is new, as is the end of an input without answers** | One question goes to two models in turn. It is then there twice |

Arguments and results that are JSON are compared by their tokens, since SDKs write the same JSON differently. Whatever else differs is shown twice, which is the safer mistake.

## Pages

What is new depends on all that came before, and nodes keep nothing between calls. So each page reads the trace from its start, and its cursor is a count and a digest of the entries passed. That is quadratic in pages,
and a page of HTTP has 4 MiB. A snapshot in the cursor would have served too, but this one never expires and goes on into spans that came later.

JSON is read by its bounds, without a tree, since it is often cut short and a tree takes thirty times its size.

A real run of 86 spans now takes two calls of MCP with the default budget, and one with the largest.
