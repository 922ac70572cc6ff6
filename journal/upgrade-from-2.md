# Opening format 2

## The problem

Format 3 adds fields to the ledger's records and changes a few of its rules, and a killed cluster of format 2 must open. Its members
replay their logs from different snapshots, so a logged command has to do exactly what it did ([upgrade.md](upgrade.md)).

## Options

| Option | Size | Why not, or why |
|---|---|---|
| Keep the old state machine, as for format 1 | About 1,200 lines more, and a chain of two former machines in Raft | Format 1 needed it, because most rules changed. Now few do, so it would be a second copy of today's code |
| Only add variants, and never a field | none | Every record that holds a segment would need a twin |
| Fields that an earlier format lacks, and commands that keep their effect | 30 lines, and a test | Chosen |

The objection to the last in `upgrade.md` was that nothing would say when a change had failed to spare an old command. So the old build
recorded its steps while its unit tests and nine groups of simulations ran: a state, a command and the digest of the next state, a few for
each command, outcome and kind of effect. A test takes each step again. It also checks that an old command leaves the new fields at their
defaults, since a member whose snapshot ends after that command can't know any other value.

The price is a thread-local for the format being read, because serde can't pass a version down to a field.
