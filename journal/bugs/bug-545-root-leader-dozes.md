# Bug 545: the root leader dozed off before it had removed itself

**Found by** the simulation, in a staged scenario and in random seeds. Release 0.3.0 has the same code.

**How it showed.** New nodes stayed at "waiting for group 1 to get its voters", or a drain at "the node's groups have not moved yet", for good. The group was always the root group.

**Cause.** A node dozed if the roster listed it as no voter and it hosted no team group. Nothing asked whether it hosted the root group. So an idle root leader
that the roster had dropped could doze before it had changed the group's voters. That stopped the loop that changes them, and the one that keeps the roster, so no
node would have been listed as up or down either. Raft's heartbeats went on, so no other voter took over.

A first guess was that a leader which gets no replies to its heartbeats keeps an old roster. It does not: `members/touch.rs` asks for the roster then. Lost replies only widen the window.

**Fix** (`members/dozing.rs`). A node that hosts the root group does not doze.

**Cost.** None: a removed voter deletes its copy, and may doze then.

**Test.** `a_root_leader_that_has_no_other_duty_left_still_moves_its_group` in the simulation's `shapes.rs`.
