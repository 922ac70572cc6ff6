"""A network namespace of a test's own, in which links can be narrowed and cut. It needs root, `ip`, `nft` and `tc`."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000
FIRST_GROUP = 7000


class Network:
    def __init__(self) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def add_address(self, address: str) -> None:
        """Gives the namespace an address outside the loopback range."""
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)

    def narrow(self, port: int, megabytes: float) -> None:
        """What this port sends shares one link of so many MB/s, with a queue of 500 packets."""
        for command in (
            "ip link set lo mtu 9000",
            "tc qdisc add dev lo root handle 1: htb",
            f"tc class add dev lo parent 1: classid 1:1 htb rate {int(megabytes * 8)}mbit burst 256k quantum 60000",
            "tc qdisc add dev lo parent 1:1 pfifo limit 500",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
        ):
            subprocess.run(command.split(), check=True)

    def machine(self, node: int, hosts: Path | None = None) -> list[object]:
        """A command under which a node's calls can be told from others', and it alone has `hosts` as /etc/hosts."""
        names = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts] if hosts else []
        return [*names, "setpriv", "--regid", FIRST_GROUP + node, "--clear-groups"]

    def drop(self, calls: Iterable[tuple[int, str, int]]) -> None:
        """Drops what each `machine` sends to an address and port."""
        rules = [f"meta skgid {FIRST_GROUP + node} ip daddr {to} tcp dport {port} drop" for node, to, port in calls]
        _add_chain("cut", "type filter hook output priority 0", rules)

    def heal(self) -> None:
        _nft("flush chain ip faults cut")

    def forward(self, addresses: dict[int, str]) -> None:
        """Calls to these ports of 127.0.0.1 go to other addresses of the loopback range."""
        rules = [f"ip daddr 127.0.0.1 tcp dport {port} dnat to {address}" for port, address in addresses.items()]
        _add_chain("clients", "type nat hook output priority -100", rules)


def _add_chain(name: str, kind: str, rules: list[str]) -> None:
    added = (f"add rule ip faults {name} {rule}" for rule in rules)
    _nft("add table ip faults", f"add chain ip faults {name} {{ {kind}; }}", *added)


def _nft(*lines: str) -> None:
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)


@contextlib.contextmanager
def own_network() -> Iterator[Network]:
    """Moves the calling thread, and so all that it starts, into a new namespace."""
    if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "nft", "tc"))):
        pytest.skip("needs root, ip, nft and tc")
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as before:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"needs a network namespace: {os.strerror(ctypes.get_errno())}")
        try:
            yield Network()
        finally:
            libc.setns(before.fileno(), CLONE_NEWNET)
