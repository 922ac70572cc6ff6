"""Named child processes with a folder for their data and logs. Closing ends them all and removes it."""

import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from .api import ADMIN

Name = int | str


class Processes:
    def __init__(self) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="site-"))
        self.running: dict[Name, subprocess.Popen[bytes]] = {}
        self.env = {
            "PATH": "/usr/sbin:/usr/bin:/sbin:/bin",
            "TMPDIR": str(self.dir),
            "TIDEWRACK_SECRET": "ab" * 32,
            "TIDEWRACK_ADMIN_TOKEN": ADMIN,
            "AWS_ACCESS_KEY_ID": "local",
            "AWS_SECRET_ACCESS_KEY": "localsecret",
        }

    def spawn(
        self, name: Name, cores: Iterable[int], argv: Sequence[object], stdout: Path | None = None
    ) -> subprocess.Popen[bytes]:
        assert name not in self.running, f"{name} is running"
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, argv)]
        log = self.dir / f"{name}.log"
        with log.open("a") as errors, (stdout or log).open("a") as output:
            self.running[name] = subprocess.Popen(
                pinned, env=self.env, stdin=subprocess.DEVNULL, stdout=output, stderr=errors
            )
        return self.running[name]

    def send(self, sent: signal.Signals, *names: Name) -> None:
        for name in names:
            self.running[name].send_signal(sent)

    def pause(self, *names: Name) -> None:
        self.send(signal.SIGSTOP, *names)

    def resume(self, *names: Name) -> None:
        self.send(signal.SIGCONT, *names)

    def kill(self, *names: Name, sent: signal.Signals = signal.SIGKILL) -> None:
        self.send(sent, *names)
        for name in names:
            self.running.pop(name).wait()

    def stop(self, *names: Name) -> None:
        self.kill(*names, sent=signal.SIGTERM)

    def has_exited(self, name: Name) -> bool:
        return self.running[name].poll() is not None

    def log(self, name: Name) -> str:
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def peak_mib(self, name: Name) -> float:
        """Infinite for a process that has died."""
        status = "" if self.has_exited(name) else Path(f"/proc/{self.running[name].pid}/status").read_text()
        peak = re.search(r"VmHWM:\s+(\d+)", status)
        return int(peak[1]) >> 10 if peak else float("inf")

    def close(self) -> None:
        self.kill(*self.running)
        print()
        for log in sorted(self.dir.glob("*.log")):
            for line in [line for line in self.log(log.stem).splitlines() if "INFO" not in line][-4:]:
                print(f"  {log.stem}: {line[:300]}")
        shutil.rmtree(self.dir)
