# Bug 453: Deleted teams cost CPU and memory for good

**Found by** a model tester, on real processes.

**How it showed.** After 5,000 teams had been made and deleted, an idle node took several times the CPU, also after a restart.

**Cause.** A deleted team left a whole account, which every tick changed and every look at the ledger copied. Each also took 4 KiB of the room for teams and segments.

**Fix** (`ledger/accounts.rs`). Once no tick can change such an account, it shrinks to a few bytes in a map that copies of the ledger share. It is stored and answered for as before, so no format changes.
From format 6 on it takes none of the room.

**Cost.** None.

**What is left.** Snapshots and checkpoints still have an empty view for each. Forgetting them would need another way to tell a deleted team from one whose creation was lost.

**Tests.** `deleted_teams_are_passed_over_and_no_state_or_answer_shows_it`.

`deleted_teams_take_no_room_in_a_checkpoint` shows what is left, and is expected to fail.
