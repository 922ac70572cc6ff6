# Computed fields

## The problem

Three answers misled. `@tool:=send_money` counted the model's request and the tool's run, `@model` counted the name that was asked for and the one that
answered, and a sum of tokens took an agent's totals as well as its calls'. Status and duration were only filters, which can't stand in `TRACE`, `OR` or `NOT`.

One agent, with two calls of a model (230 tokens in) and one run of a tool, shows it with real SDKs (`interop/calls.py`). The `@call` fields give 2, 1 and 230 for all 16 set-ups.

| SDK | by `@model` | by `@tool` | sum of its own key |
|---|---|---|---|
| OpenTelemetry, with the details event | 8 | 3 | 460 |
| Vercel AI SDK 5 | 5 | 2 | 360 |
| OpenLLMetry, LangSmith, pydantic-ai, Logfire | 4 | 2 | 230 |
| Google ADK 1.26 | 4 | 2 | 460 |

## What is a call

| Option | Why not, or why |
|---|---|
| The innermost span that has tokens | It needs no list of kinds. But a span's value would hang on spans in other sources, and change when they arrive. It could never be a column. |
| Any span with a model and tokens | Wrong for Vercel's and Strands' outer spans, and for the details event. |
| The span's declared kind, and else its shape | Chosen. One function of one span, `CallReader`, which an indexer can feed as it goes through the values. |

The SDKs' sources gave the rules.

- LangSmith sends a prompt template as the operation `chat`, and a retriever as `embeddings`. So a framework's own kind goes before GenAI's.
- MLflow sends every value as JSON, so kinds and models are in quotes. It and Langfuse put both counts in one JSON text, and name a tool only in the span's name.
- Operation names are open, and the custom ones that were found are of both sorts: `execute_task`, `agent_step` and `goto` are no calls, `acompletion` and `llm_request` are. An unlisted one is a call only if a model answered it ([bug 356](bugs/bug-356-missed-calls.md)).
- A model alone proves nothing, since an agent's span may be labelled with it. A failed call has no tokens, though, so a name such as `chat` also counts.
- Nothing marks a log record once it is a span. No duration is not enough, since a sender with a coarse clock has such calls, so it also takes a record's name or keys.
- ADK 1.18 has only `call_llm`. 1.26, and 2.17 with its first schema, repeat it on a `generate_content` inside. 2.17 by default has only the latter. The first guess was to list `call_llm` as a
  wrapper, which loses every call of 1.18, and nothing on it tells the versions apart. The inner span mostly tells: only the second schema gives it `gen_ai.provider.name`, and only 2.x the model that answered.

What one span cannot tell is [left to the search](bugs/bug-358-calls-recorded-twice.md).

## Answering without a new format

A computed field is an [inspection](inspections.md), so it holds for every stored format, and ingest does nothing new.

| Field | Narrowed by | Then read |
|---|---|---|
| `@span.status` | the column of labels | the rows that it doesn't list |
| `@span.trace_id` | the directory and the table of traces | rows |
| `@span.duration_ms`, `@span.root` | nothing | rows, as the page needs them |
| `@call.model`, `@call.tool` | the words, in their keys | the span without its other texts |
| `@call.*_tokens` | having such a key | the same |
| a path | its first and last step, and the words | the same |

Tokens have no guard by value, since the index can't compare a string of digits. Nor has a number at a path: `70` may be written `0.7e2`.

A recipe alone would be five times as quick for `@call` (the first two rows below), but it doesn't say whether a value is the span's or a link's. The skeleton does. So a span is put together from that and
the few texts that matter. Filling the gaps with zeros was built first, and dropped unmeasured, since it costs the span's whole size in memory. The lengths are now lowered in place.

That was still slow, and the profile showed zstd. A span's numbers are in its skeleton, but their pieces were fetched too. Those are shared and scattered, so each batch decompressed most of the segment.
Reading the skeletons a round earlier took a count of `@call.model:*` from 16-18 CPU-seconds to 6.0, and a count by `@call.model` from 8.6-8.8 to 5.4, on a loaded machine.

## Figures

Data that 0.2.0 stored, on three nodes with 16 cores and the store at 30-100 ms, with warm caches. The machine's other cores were busy. Each cell is the median of three searches by HTTP: milliseconds, and CPU of all nodes.
The first two teams are synthetic GenAI runs, of which 45% of the spans are a model's calls, and the third is the harness's generator.

| Search | 11,000 spans of 0.6 KB | a million | 60,000 of 50 KB |
|---|---|---|---|
| count by `@gen_ai.response.model`, for comparison | 12; 10 | 229; 869 | |
| count by `@call.model` | 49; 47 | 1,144; 4,394 | 458; 744 |
| count by `@call.tool` | 74; 72 | 1,661; 6,189 | 308; 486 |
| sum of `@call.input_tokens` | 48; 46 | 1,113; 4,347 | 470; 731 |
| sum of `@span.duration_ms` | 4; 3 | 60; 221 | 12; 18 |
| `@span.status:=error`, counted | 1; 0 | 2; 3 | 2; 2 |
| `@span.root:=true NOT TRACE(@span.status:=error)`, counted | 6; 5 | 86; 340 | 23; 44 |
| `@span.duration_ms:>5000`, newest 20 | 7; 5 | 8; 16 | 3; 3 |
| `@call.tool:=tool7`, newest 20 | 13; 10 | 34; 69 | |
| `@call.input_tokens:>99999999`, which nothing matches | 75; 72 | 1,649; 5,714 | 615; 999 |
| `@input->amount:>100000`, counted | 76; 74 | 3,195; 11,818 | 1,757; 2,792 |

For searches of over 100 ms, the slowest of the three was up to 16% above the median. A first run on cold caches took up to 7.5 s. MCP and the command line took up to 25% longer
than HTTP for the long searches, and the command line adds 10-30 ms to short ones. In three alternating runs against 0.2.0, four searches without a computed field were no slower beyond the runs' spread.

What is left:

- A count by `@call` costs 4 to 6 µs a span, which only a column can end.
- A rare number at a path reads every span that has the member's name, at 26 µs each. Short values are scattered as numbers were.
- Only words and equalities in an `OR` share a read. 300 comparisons of `@call.input_tokens` on 11,000 spans met the limit of 60 s on a loaded machine, before the fix above.
