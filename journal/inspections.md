# Conditions that words can't decide

## The problem

Three wrong answers had one cause: an alias knew only the names of fields. `body.content` is the question in one event and the answer in the
next. `gen_ai.output.messages` has prose beside a call, so `@tool:send_money` matched a model that only spoke of the tool, and `@tool:=` missed
the call. `REGEX` needs the text itself too, and so does any search of format 1, whose index lacks the words after escapes.

The SDKs' sources settled what an event is. OpenAI's, Bedrock's and Vertex's instrumentation and OpenLLMetry send log records with a
structured body, and the last two put a choice's calls beside its message. Semantic Kernel sends the body as JSON text. Strands sends span events with
`content` and `message`; in a tool's span, its `gen_ai.tool.message` is the arguments and its `gen_ai.choice` the result.

## Options

| Option | Why not, or why |
|---|---|
| Index the parts as further fields when a span is saved | The quickest search. But stored spans would be wrong until they were rewritten, and again after each change to a convention. |
| Rewrite the query into phrases, as before | It can say that a span has a call and has the word, but not that the word is in the call. |
| Let phrases narrow the spans down, and read those | Chosen. It holds for any format, and the three needs share one kind of leaf. It costs a read of each span that its guard leaves. |

A source without mixed fields plans no such leaf, and a query without an alias or a pattern has none.

## Patterns

Only words that a pattern sets apart can guard it, since `flag\{` matches in `ctfflag{`. `\b` looked as if it did that, but to it `²` is no
part of a word, and to the index it is. The last letter before an unknown stretch can't be trusted either: a mark may follow and change it.

Any other pattern is tried on each distinct piece of text, or on those that a list of words points to: see [sweeps](sweeps.md). The figures for patterns below are from before that.

## Format 1

Any phrase may be among those that its index lacks, so no query of text is sure to be unaffected. Refusing all of them would also refuse a
small team for no reason, and scanning a TB for each search would starve the rewriting. So a segment of up to 64 MiB of spans is scanned, and a
larger one gives a 503 if the search reaches it. The limit is a guess at a second's work.

## `THEN`, and traces for each value

Both need something of each trace from every source. Giving the counts a minimum and a maximum would have served only `THEN`. Pairs of value and
trace in one pass would have repeated values of 2 KB for every trace. A *sighting* is a trace and one number, a start or the index of a value, so the
existing counts join and page both. Traces for each value then take a second pass, over only the values that are shown.

## Figures

Real traces of coding and security agents, on three nodes of 1 GiB with the store at 30-100 ms, on a machine under a load of 60 to 77, with the `quick`
profile. Each cell is the median of three runs of `tidewrack search --json`: milliseconds, and CPU of all nodes. The larger has 7.5 times the spans.

| Search | 0.25 GB | 1.8 GB |
|---|---|---|
| `REGEX("\w+ ipaddress\s")`, 20 and a count (0 and 3 matches) | 9; 6 | 63; 58 |
| `REGEX("flag\{")`, newest 20 | 175; 82 | 192; 98 |
| `REGEX(": No such file or \w+")`, newest 20 | 273; 126 | 824; 519 |
| `REGEX("flag\{")`, counted | 350; 533 | 2,257; 3,993 |
| `REGEX("sk-\w{20}")`, counted | 937; 1,351 | 4,203; 7,609 |
| `REGEX("\d{16}")`, counted | 1,600; 1,710 | 9,137; 11,996 |
| `TRACE(ipaddress THEN submit)`, 20 traces and a count | 46; 10 | 90; 22 |
| `TRACE(traceback THEN submit)`, traces counted | 54; 29 | 263; 140 |
| `TRACE(traceback) TRACE(submit)`, for comparison | 54; 33 | 161; 114 |
| `ipaddress` by name and a field, with traces | 3; 1 | 8; 3 |
| `error` by name and a field, with traces | 61; 33 | 501; 289 |
| the same without traces | 43; 19 | 161; 113 |
| `@tool:error`, counted | 94; 81 | 674; 713 |

First runs took up to 2.1 s on the smaller and 8.4 s on the larger. A count of a pattern without a whole word takes 2 to 7 CPU-seconds a GB,
so on a large team it needs a word, a field or a time range beside it. Spans of 20 and 60 MB were searched by pattern and by `@tool` in 2 to 5 s.
Nothing was timed on 100 GB.

An `OR` of 1,000 `@tool:` words at first made 1,000 inspections, and its count over 20,000 spans went from 0.4 s to 6-10 s. Joined into one, they take 1.1-1.6 s in a test build, since each span is still read once.
Reading a span's kind for every alias took 125 ms in one step on a span of very many keys. It is now read when a mixed field needs it.
