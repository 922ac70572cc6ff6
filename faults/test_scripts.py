"""Each script in `scripts/` starts real nodes and judges one promise. `scripts/table.txt` gives its open bug.

It prints a verdict, `ok`, `FAULT` or `SLOW`, unless its trigger did not fire. CONTROL=1 leaves the triggers out.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from rig import also_speed, bug, expect, expect_in_time, missed, only_speed, takes
from rig.lane import Lane

SCRIPTS = Path(__file__).with_name("scripts")
LIMIT_SECONDS = 170
SETUPS = 3
VERDICTS = ("ok: ", "FAULT: ", "SLOW: ")


def cases():
    for line in (SCRIPTS / "table.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            number, shows, seconds, cores, speed, name = line.split()
            marks = [takes(int(seconds), int(cores), load_cores=2, ports=100)]
            marks += {"no": [], "only": [only_speed], "also": [also_speed]}[speed]
            if shows != "never":
                marks.append(bug(int(number), strict=shows == "always" and not os.environ.get("CONTROL")))
            yield pytest.param(name, shows, marks=marks)


def outcome(name):
    """The script's verdict, or else its last line."""
    lane = Lane.from_environment()
    place = {
        "PORT": str(lane.port),
        "NODE_CORES": ",".join(map(str, lane.node_cores)),
        "LOAD_CORES": ",".join(map(str, lane.load_cores)),
    }
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        # `timeout` leads a process group, and ends all of it even if this test is killed first.
        command = ["timeout", "-sKILL", str(LIMIT_SECONDS), sys.executable, "-u", SCRIPTS / f"{name}.py", lane.binary]
        script = subprocess.Popen(command, env=os.environ | place, stdout=output)
        script.wait()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)
        output.seek(0)
        said = output.read().strip()
    print(said)
    lines = said.splitlines() or [f"it ended with {script.returncode}, after at most {LIMIT_SECONDS} s"]
    return next((line for line in lines if line.startswith(VERDICTS)), lines[-1])


@pytest.mark.parametrize(("name", "shows"), list(cases()))
def test_script(name, shows):
    """The first verdict stands. Only a script that reached none, as when its setup got a 503, starts again."""
    for _ in range(SETUPS):
        said = outcome(name)
        if said.startswith(VERDICTS):
            judge = expect_in_time if said.startswith("SLOW") else expect
            judge(said.startswith("ok"), said)
            return
        if shows == "mostly":
            missed(said.removeprefix("the trigger did not fire: ")[:200])
        time.sleep(2)  # Its nodes must let go of their ports.
    pytest.fail(f"no verdict in {SETUPS} tries")
