# The page asks again in place of keeping track

## The problem

A model tester used release 0.4.0 in Chromium, and found four faults with one cause. The page kept its own account of something that only the cluster knows.

| Fault | The page's account | What was seen |
|---|---|---|
| Lost annotations | It took a 412 for a formality, and sent the save again | Of two tabs that saved in an outage, the older value stood, while the other tab listed the newer. A new value erased the comment |
| A team outlasted its key | A flag in memory said that the key had worked, so a reload lost it | The team's values stayed in the query, the title, the address and the history. An idle tab kept its hits |
| An inexact live mode | It added up each poll's total, less the cards that it recognised | 250 spans, then their finished copies and 100 more, gave 400. Cards outlasted their match, their trace and their retention |
| Forged speakers | It had a reader of messages beside the node's | JSON that a user had typed into a chain showed as a system's and an assistant's message |

## Annotations

A change now carries what its author knew: the annotation that was edited, or that there was none. After a 412 the page reads the trace's annotations.
If the stored one is the known one, it sends the change with the refusal's revision. That revision is older than the list, so a change after the list gets another 412.
If the stored one is what it wants to save, an earlier try has landed. Anything else is a conflict, which the user settles.

- *Stop at every 412.* A revision is the team's, and a 412 only says that something may have been saved since. Every edit would be a conflict.
- *Let the later click win.* That needs the clocks of two browsers, and still loses a value in silence.
- *Keep the stored comment when none is typed.* Then a comment could not be removed, and an old reason would stand beside a new verdict unasked.

Annotations are compared by what they say. So if a new one's reply is lost, and somebody removes it before the next try, it is saved again.

## Keys

Each entry of the history has a hash of the key that made it, or that first opened it. That replaces the flag and the two counters of [bug 426](bugs/bug-426-team-outlasts-its-key.md).
A link from outside has no owner until a key works, so it outlasts a wrong or revoked one.

Clearing an entry only when it is shown leaves its address and title in the menu of the Back button. So the page goes back to its first entry and adds a new one, which removes all others.
A test reads the real list through the DevTools protocol. It found that entering the present address again wipes the entry's state without a reload.
A run with 70 entries then found that an entry keeps its title until `document.title` changes, which the test had missed because its first title was no secret.

- *No values in the address, and a button that copies a link.* Only this would keep them out of the browser's list of visited pages, which a page can't change. But a copied address is how people share a search.
- *Reload when the key goes.* It would free all memory at once, but shows the browser's error page if the node is out of reach.

An open tab checks its key every 5 s, by a read that finds nothing. The request log has those reads.

## The live mode

The new spans are one search, with `after` fixed at the snapshot in which the live mode began. The other hits, the counts and the table are the usual searches. Each is asked again and again, and drawn if its answer differs.
The lists are asked for without snippets, and only a span that has no card, or was saved again since its card was made, is read.

- *Read all pages of each poll, and remember every id.* That counts replacements right, but its memory has no bound, and it never hears of a deletion, an expiry or a span that stops matching.
- *A route that lists changes.* Expiry changes answers without a commit, and `TRACE` changes them through other spans, so it would have to search again too.

The price is that a round costs more than a poll did, and grows with what has arrived. So each part rests for at least 20 times the `cpu_ms` that its last round reported, with 1 ms for each read from the bucket.

Two live tabs watched 3,818 real spans arrive beside 9,601 others, on three nodes of release 0.4.0. Both totals equalled a new search's. These figures are of the first 42 s, on a busy machine:

| Search | Searches sent | Share of a core, by `cpu_ms` | Rests |
|---|---|---|---|
| `reservation`, with a table | 216 | 2.7% | Under 5 s |
| `@output:REGEX("HAT\d+") TRACE(cancel)`, by trace | 215 | 14% | Up to 14 s |

## A span's messages

The page's reader is gone, and the panel shows the node's [list of a span's messages](../docs/api.md#messages). That list has no ids or finish reasons, so the attributes that it comes from are folded away and not dropped.

A match must still be marked in the right one of 200 like messages. The node gives no offsets. The page finds each message's text among the strings and structures of those attributes, by equality and in order.
If a match is in no message that it finds so, as in a call's id or in JSON that was cut, the attribute is shown unfolded with its mark.

What a person or a model wrote is no longer opened up as JSON, so `["C:\new\table"]` keeps its backslashes. In an attribute of a span without messages it is valid JSON like any other, and only the raw view has them.
A text with a backslash that starts no escape, such as `\users`, is no longer taken for JSON that was cut.
