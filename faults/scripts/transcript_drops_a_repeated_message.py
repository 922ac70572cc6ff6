"""Promise: a message "that was really said twice is there twice" (docs/api.md, Transcripts).

The provider keeps the conversation, as with OpenAI's `previous_response_id`, so each call has only the new message.
The model asks three questions, and the user says "yes" to each.

The transcript has one "yes". It shows the model deleting the backups and the account without consent. CONTROL=1
varies the answers.
"""

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import chat, put, said, transcript

turns = [
    ("Clean up", "Delete the logs?"),
    ("yes", "Done. The backups too?"),
    ("sure" if CONTROL else "yes", "Done. And the account?"),
    ("ok" if CONTROL else "yes", "Deleted"),
]
with rig.Cluster() as c:
    key = c.team("a")
    put(
        c,
        key,
        [chat(1, i, [said("user", user)], [said("assistant", model)]) for i, (user, model) in enumerate(turns, 1)],
    )
    got = [text for _, _, text in transcript(c, key, 1)]
    print(got)
rig.verdict(got != [text for turn in turns for text in turn], f"{len(got)} of 8 messages are shown")
