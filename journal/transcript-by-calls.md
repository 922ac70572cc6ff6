# The model calls say what happened

It builds on [transcripts.md](transcripts.md), whose rule for a model's input stays.

## The problem

Transcripts of 0.4.0 doubled what happened once. A real trace with two instrumentations had 10 entries for 7. A tool that ran twice showed four calls, which reads as if the agent had paid twice.
A LangChain chain had its question twice, or before the system prompt. Nothing had noticed, since `interop/` ran the real SDKs only for their `@call` fields.

So I first wrote down what each of 39 agents must give, from its code and the fake model's. Release 0.4.0 was wrong for 13. Besides the three reports, the runs showed:

- LlamaIndex had 11 entries for 4, the others being its printed state.
- An embedding's request was a message of the user, and so were the arguments of a traced function.
- A run that pydantic-ai resumed had its question after the tool's result.

## Options

| Rule | Result |
|---|---|
| Only the model calls, each without the start that it shares with the last | Not built. It has no answer for a call that two spans record, which was the first report. It also loses every agent without a model's span, and the answers that a guard replaces |
| A case for each report | Not built. The chain's fault was that inputs were held in one place, outputs in a second, and spans with doubtful JSON in a third. Any of them could flush the others early |
| **One draft of the last 64 entries, which the next model's input corrects** | All 39 are right, and four open bugs close |

The draft (`draft.rs`) replaces the held inputs, the doubts about outputs, the held spans (`typed.rs`) and the tree of agents (`turns.rs`). Each part mends its own cases:

| Part | Mends |
|---|---|
| An entry of a span that is no call gives way if the next model's input quotes it | Both chains, and a function that returns the question (bug 632) |
| JSON input gives way to any model's call during its span | The arguments of traced functions, and LlamaIndex's first state |
| The first model's input orders what came before it | The resumed run |
| JSON that someone may have typed brings no new message of another speaker | Bugs 351 and 521, with no need to wait for a model |
| A tool's span runs a waiting call all of whose values it has (`runs.rs`) | Five SDKs' payments |
| Models' names are compared as `@call` compares them | The real trace |
| A log record's answer belongs to the span above it | Bug 574 |

The first version passed every test, and still lost entries that 0.4.0 had. I generated 2,500 chats with known transcripts: five kinds of root, six kinds of turn, turns with and without a model, helpers, and repeated words.
It was wrong for 136 that 0.4.0 had right. Most had a turn without a model whose words were repeated, or whose input was JSON. After the fixes there are none, and it has 2,294 right where 0.4.0 has 2,209.
The others repeat words in turns without a model, as in bug 607, or have a step's text as the only answer.

## Tools: by values, not by ids

Ids would be the plainest rule, but the decorators of OpenInference, Langfuse, LangSmith, MLflow and OpenLLMetry never see a call's id. Those are the five that were wrong.
Pairing by name and order alone would put a tool that ran `rm / a` under a call for `rm /a`. That must stand out, so it stays a call of its own.

My first `run_with` was there only if the span had more values than the call. It hid `pay(1, 999)` for `{"a": 1, "b": 1}`, and swapped positions. Now it is there whenever the two differ.
It is missing only if the call has left the draft: a later input has it, or 64 entries follow it.

## One span's messages

The page had a reader of its own, which forged speakers. Its panel now asks the node. To judge typed JSON as a transcript does would read the trace from its start for each key press.
The route reads the one span, and lists no doubtful JSON. The page shows that as an attribute.

## What it costs

The node's CPU-ms for a transcript, as the median of three alternating runs on a busy machine. Replies had the same bytes in both builds.
The new build had the profile `quick`, with assertions and without LTO, so its figures are an upper bound.

| Trace | HTTP, all pages | MCP, first page | Command line |
|---|---|---|---|
| 21 spans | 3.3; 3.6 | 3.9; 4.5 | 4.9; 5.7 |
| 1,601 spans, each call with the whole history | 4,750; 4,580 | 19; 19 | 4,740; 4,700 |
| 20,001 spans, with a window of nine messages | 4,450; 4,440 | 34; 38 | 4,080; 4,340 |
| 20,001 turns without a model | 1,780; 1,760 | 60; 68 | 1,700; 1,860 |

Each cell has 0.4.0 first. To compare like with like, I built both versions of this folder alone, for release. The four traces then took 0.90, 3,610, 910 and 270 ms before, and 0.82, 2,590, 550 and 190 after.
Runs differed by up to 70%, so that shows no more than that it is not dearer. The history that a call repeats is now hashed once, and not up to three times.

On 2,127 real runs of six agents, both builds gave exactly the messages of each run's last call.

The folder grew from 2,296 lines to 2,732, of which the new route and the new readings are about 200. I had expected it to shrink. Turns without a model's span still need rules of their own, and the docs promise them.

Some entries are gone, as the changelog lists. The one that I doubt is the bare question before a long prompt: a reader of the first 1,000 bytes may not see it.

## What stands in the way

- Bugs 573, 607, 608 and 632 each have two histories with the same spans. No rule can tell them apart. For [632](bugs/bug-632-invented-messages-under-a-bare-root.md) I took the side that 0.4.0 had turned down.
- smolagents appends to an answer before it puts that in its history, so the answer is there twice. To hide the second would hide what the model was really told.
- Two instrumentations that name one model by a deployment and by its own name, without ids, still give two answers.
