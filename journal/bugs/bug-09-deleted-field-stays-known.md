# Bug 9: `unknown_fields` never forgot a field

Found by a model tester.

## How it showed

After the only trace with a field was deleted, the node that had been asked before still vouched for the field, and the others didn't.

## Cause

Each node kept the fields that it had found, for good. The same went for a span that expired or was replaced, and for a cursor from before the field was sent.

## Fix

The cache holds a witness: the span that had the field, and its extent or its segment's record (`read/fields.rs`). It counts only while the view alone shows that this span is in the snapshot.
Keying the cache by the number of deletions and the cutoff, as the tester proposed, would have missed replacements.

## Cost

A field is looked for again after each seal or merge of its witness.

## Test

`instants::a_field_is_unknown_on_every_node_once_its_last_span_has_gone` in the contract tests.
