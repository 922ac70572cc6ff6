# Bug 110: The commands gave up on a reply that was cut

Found by a model tester.

`search`, `export` and `trace` exited with 1 when a node was killed in the middle of a reply, with two healthy ones in `--url`. The retries ended with the
reply's head, and only whole traces had a loop of their own.

`Client::ask` now reads the body inside its loop, for every command. JSON that ends early counts as cut, since a proxy may hide the break. It gives up
after a cut for each node and two more. This costs nothing.

`test_a_command_asks_another_node_when_a_reply_is_cut` in `faults/test_commands.py` kills the node. `export::any_reply_that_breaks_off_is_asked_for_again`
in `tidewrack/tests/cli` cuts replies in both versions of HTTP/1.
