# Bug 363: a computed field hid an attribute in silence

A model tester found it. A query of 0.2.0 on the attribute `note.text` found nothing after the upgrade, with no hint.

**Cause.** The name has meant a computed field since 0.3.0, as the contract says.

**Fix.** A first page that names a computed field or a path looks whether the team has an attribute of that name. If so, its hint has the query with the name in quotes (`api/hints/shadowed.rs`).

**Cost.** One more search for each such first page, unless `hint` is false. Directories answer it.

**Test.** `an_attribute_with_the_name_of_a_computed_field_gets_a_hint` in `crates/tidewrack/tests/contract/calls.rs`.
