# Where to cut a value

Every model call sends the conversation again, so the index keeps each distinct piece of text once. That makes the
cutter the one loop that sees every ingested byte. It has to find the repeats, be much faster than the tokenizer, and
never change a token: the tokens of the pieces must add up to the tokens of the value, through four levels of JSON
escapes, colour codes and normalisation.

Figures are from `experiments/cutting`: all string values of four sets of real traces and of 300 MB of generated
ones, each file taken as one segment; one thread of a 32-core EPYC shared with other builds, best of five passes, so
speeds moved by up to a third between runs. Three of the real sets were rebuilt from message lists, which is what
creates most of their repetition.

## The options

Share of the bytes that is distinct, and cutting speed in GB/s:

| | agent-prism | aider | livemcpbench | tau-bench | generated | speed |
|---|---|---|---|---|---|---|
| whole values | 65.5% | 97.7% | 98.1% | 97.7% | 71.2% | |
| gear hash (FastCDC, 1 KB) | 24.2% | 43.9% | 25.5% | 14.3% | 28.4% | 2.8-3.4 |
| both ends of long JSON strings | 27.3% | 60.1% | 21.2% | 6.8% | 28.0% | 0.9-1.6 |
| strings, and gear hash inside them | 21.9% | 36.1% | 19.6% | 6.8% | 27.2% | 0.7-1.1 |
| **chosen:** strings, and best line end inside them | 21.9% | 29.0% | 19.9% | 6.8% | 27.6% | 2.8-5.5 |
| the same, identified with the three tokens before | 22.7% | 29.3% | 20.6% | 8.4% | 27.7% | |

The gear rows flatter it: they cut through tokens and escapes, and would need a second step to be usable. The string
rows scan a byte at a time. The tokenizer, which sees only the distinct pieces, runs at 0.7-1.1 GB/s, decoding included.

## Why it is fast

**It never decodes.** The obvious cutter unescapes each nested string to find the strings inside it, and then maps
offsets back. But escaping turns a run of `k` backslashes before a quote into `2k + 1`, so the number of trailing one
bits in the run's length is the quote's level. Masks over 64-byte blocks find the quotes, and only strings over 1 KB
are looked into. This fails when an encoder writes a quote or a backslash in hex (`\u0022`, as .NET does). Such a nested
string is detected and left as one piece: it is still shared when it recurs whole, and its tokens are still right.

**It hashes places, not bytes.** Within 256 to 1,024 bytes after the last cut, it takes the safe place whose 16
preceding bytes hash highest. Line ends are tried first, then spaces and `+,-./` (which cuts base64), then any safe
separator or the start of a CJK letter. A threshold on the hash would need to know the density of safe places, which
runs from one in three bytes to one in hundreds. A maximum does not.

## A wrong guess

I first cut only after a long string, leaving the JSON before it (`},{"role":"user","content":`) attached, to avoid tiny
pieces. But a reply is first sent as an output, wrapped in other JSON than when it comes back as history, so its first
piece was stored twice. Distinct share (with context), and thousands of piece references:

| string cut after / before, from this length | window | aider | tau-bench | generated |
|---|---|---|---|---|
| 128 / never | 512-1536 | 32.6%, 114 | 9.9%, 55 | 28.0%, 361 |
| **128 / 128** | 512-1536 | 29.3%, 136 | 8.4%, 77 | 27.7%, 399 |
| 128 / 512 | 512-1536 | 29.8%, 127 | 9.4%, 65 | 27.8%, 378 |
| 256 / 256 | 512-1536 | 29.6%, 131 | 9.8%, 63 | 27.7%, 369 |
| 128 / 256 | 512-1536 | 29.4%, 133 | 8.8%, 69 | 27.7%, 383 |
| 128 / 256 | 256-1024 | 26.3%, 169 | 8.4%, 82 | 27.7%, 542 |
| 128 / 256 | 1024-3072 | 35.2%, 101 | 9.0%, 60 | 27.7%, 246 |

Each reference that cutting both ends adds saves about 20 bytes of distinct text on tau-bench and
120 on aider; a distinct byte is tokenized, indexed and compressed, while a reference is one hash
look-up. The smaller window helps only aider, and adds 40% more references, and so seams, on generated traces. We took
it later all the same, for what real traces store ([ingest-cost.md](ingest-cost.md)).

## How a piece decodes alone

A string that is one quoted string "starts like JSON" only if nothing follows its closing quote, which may be megabytes
away. So a piece's mode holds the levels open at its end as well as at its start. Everything else is decided inside the
piece.

## Checks

`crates/spans/tests/text` compares pieces with a whole-value model, and asserts that pieces started in all nine decoding
states. Once, against the Python reference scan, there was no difference on 23,560 distinct real values (132 million
characters), 420,000 generated ones, every character assigned in Unicode 14, and a million random queries.
