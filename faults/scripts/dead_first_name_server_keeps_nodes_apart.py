"""Promised (docs/promises.md): of three nodes any one may pause. Most failures need no operator (docs/failures.md).

Three nodes go by names, as in docs/deployment.md, and their machines have two name servers. The first falls silent, so
each lookup succeeds after 5 s, which is glibc's default. One node is paused for a second, and later another.

What goes wrong: a dial has 3 s, its lookup included, and no address is remembered. So no connection is ever made again.
The first node stays out, and after the second pause two nodes refuse searches. CONTROL=1 lets both name servers answer.
"""

import asyncio
import signal
import socket

from rigs.record import CONTROL, HTTP, HUB, NET, PEER, Lab, enter, sh, sleep, untested, verdict

enter()
SERVERS = [HUB, f"{NET}.2"]


class Names(asyncio.DatagramProtocol):
    silent = False

    def connection_made(s, transport):
        s.transport = transport

    def datagram_received(s, query, sender):
        end, label = query.index(0, 12) + 5, query[13 : 13 + query[12]]
        known = query[end - 3] == 1 and label[1:].isdigit()
        reply = query[:2] + b"\x81\x80\0\1\0" + bytes([known]) + bytes(4) + query[12:end]
        if known:
            reply += b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton(f"{NET}.{10 + int(label[1:])}")
        if not s.silent:
            s.transport.sendto(reply, sender)


class Named(Lab):
    def start(s, n):
        s.seeds = ",".join(f"n{i}.test:{PEER}" for i in range(3))
        ip, n.ip = n.ip, f"n{n.i}.test"
        super().start(n)
        n.ip = ip

    def start_store(s):
        super().start_store()
        sh("ip", "addr", "add", f"{SERVERS[1]}/24", "dev", "br0")
        files = {"resolv.conf": "".join(f"nameserver {ip}\n" for ip in SERVERS), "nsswitch.conf": "hosts: dns\n"}
        for name, text in files.items():
            with open(f"{s.dir}/{name}", "w") as file:
                file.write(text)
            sh("mount", "--bind", f"{s.dir}/{name}", f"/etc/{name}")
        chain = f"chain p {{ type nat hook prerouting priority 0; udp dport 53 dnat to :{HTTP + 2}; }}"
        sh("nft", "-f", "-", stdin=f"table ip n {{\n{chain}\n}}\n")
        s.servers, listen = [Names(), Names()], asyncio.get_running_loop().create_datagram_endpoint
        sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in SERVERS]
        for sock, ip in zip(sockets, SERVERS):
            sock.bind((ip, HTTP + 2))
        s.listening = asyncio.gather(*(listen(lambda d=d: d, sock=sock) for d, sock in zip(s.servers, sockets)))


async def pause(node):
    node.signal(signal.SIGSTOP)
    await sleep(1)
    node.signal(signal.SIGCONT)
    await sleep(3)


async def main():
    async with Named(3) as lab:
        key, (a, b, c) = await lab.team("acme"), lab.nodes
        lab.servers[0].silent = not CONTROL
        await pause(c)
        look = await asyncio.create_subprocess_exec("nsenter", f"--net={a.ns}", "getent", "ahostsv4", "n2.test")
        if await look.wait():
            untested("the second name server did not answer")
        back = await lab.ready(patience=20)
        await pause(b)
        await lab.ready(patience=20)
        replies = [status for status, _ in await asyncio.gather(*(lab.search(n, key) for n in lab.nodes))]
    verdict(not back or replies != [200] * 3, f"ready after the first pause: {back}; searches at the end: {replies}")


asyncio.run(main())
