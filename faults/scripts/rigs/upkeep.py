"""For scripts about erasure and garbage: `backups`, and a scan of files for text that also looks inside zstd frames.
Needs zstandard.
"""

import collections
import os
import random
import shutil
import urllib.parse

import zstandard

from rigs.backups import Proxy, Store
from rigs.base import LOAD, E

PAGE, MAGIC, SECOND = 8192, b"\x28\xb5\x2f\xfd", 10**9


def canary(r=random):
    return "zq" + "".join(r.choices("abcdefghijklmnopqrstuvwxyz", k=22))


def readings(data):
    """The bytes as they are, without the checksums of pages, and the content of each zstd frame in those."""
    for d in (data, b"".join(data[at : at + PAGE] for at in range(0, len(data), PAGE + 4))):
        yield d
        at, view = d.find(MAGIC), memoryview(d)
        while at >= 0:
            try:
                yield zstandard.ZstdDecompressor().decompressobj().decompress(view[at : at + (1 << 20)])
            except zstandard.ZstdError:
                pass
            at = d.find(MAGIC, at + 4)


def holding(folder, words):
    """{word: the files under the folder that have it}. An index may share the first letters of a word with its neighbour."""
    found, ends = collections.defaultdict(set), {w: w[8:].encode() for w in words}
    for root, _, names in os.walk(folder):
        for name in names:
            try:
                data = open(f"{root}/{name}", "rb").read()
            except OSError:
                continue
            text = b"\0".join(readings(data))
            for w, end in ends.items():
                if end in text:
                    found[w].add(urllib.parse.unquote(os.path.relpath(f"{root}/{name}", folder)))
    return dict(found)


def delete(c, key, trace):
    return c.must("DELETE", "/v1/traces/%032x" % trace, key)


def info(c, team):
    return c.admin("GET", "/status")["teams"][team]


class Rotting:
    """A store that notices decay. Such a MinIO answers 206 and ends the connection, and so does this proxy, unless it is given another
    `reply`. With MINIO=path/to/minio the real one is used, and a bit is flipped in its file."""

    def __init__(s, lab, reply=None):
        s.rotten, s.asked, s.minio = {}, 0, E("MINIO")

        def hook(method, path, headers, _):
            if method == "GET" and path in s.rotten:
                size = s.rotten[path]
                first, last = map(int, headers.get("Range", f"=0-{size}").split("=")[1].split("-"))
                last = min(last, size - 1)
                s.asked += 1
                return reply or (
                    206,
                    {"Content-Range": f"bytes {first}-{last}/{size}", "Content-Length": last - first + 1},
                    None,
                )

        if s.minio:
            port = lab.ports()
            s.url, s.dir = f"http://127.0.0.1:{port}/live", lab.dir + "/minio/live"
            os.makedirs(s.dir)
            lab.spawn(
                "minio",
                [s.minio, "server", lab.dir + "/minio", "--address", f"127.0.0.1:{port}"],
                LOAD,
                {
                    "HOME": lab.dir,
                    "MINIO_UPDATE": "off",
                    "MINIO_BROWSER": "off",
                    "MINIO_ROOT_USER": "local",
                    "MINIO_ROOT_PASSWORD": "localsecret",
                },
            )
        else:
            store = Store(lab)
            s.url, s.dir = Proxy(lab, store.port, hook).url + "/live", store.dir + "/live"

    def objects(s):
        """{key: file}"""
        import glob

        files = (
            glob.glob(s.dir + "/data/*/*/xl.meta") + glob.glob(s.dir + "/data/*/*/*/part.1")
            if s.minio
            else glob.glob(s.dir + "/data*")
        )
        return {"/".join(urllib.parse.unquote(f[len(s.dir) + 1 :]).split("/")[:3]): f for f in files}

    def seal(s, c, key, spans):
        """Returns the keys of the new segment and of its directory."""
        before = s.objects()
        c.put(key, spans)
        c.flush()
        new = sorted(set(s.objects()) - set(before), key=lambda k: k[-32:])
        assert len(new) == 2, new
        return new

    def rot(s, key, is_noticed=True):
        file = s.objects()[key]
        if is_noticed and not s.minio:
            s.rotten["/live/" + key] = os.path.getsize(file)
            return
        with open(file, "r+b") as f:
            f.seek(-20, 2)
            b = f.read(1)
            f.seek(-1, 1)
            f.write(bytes([b[0] ^ 1]))


def restart_cold(c):
    """Starts stopped nodes with empty caches."""
    for i in range(len(c.ports)):
        shutil.rmtree(f"{c.dir}/n{i}/cache")
    c.start()
    assert c.ready(), "the cluster did not start: " + c.logs()
