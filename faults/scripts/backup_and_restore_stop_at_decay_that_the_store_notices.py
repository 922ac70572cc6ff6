"""Promised: if a segment is corrupt, `restore` names it, and `--without-damaged` gives up what it held
(docs/recovery.md). `backup --recheck all` finds a decayed copy and replaces it, and `backup --without-damaged` goes
on without a corrupt segment (docs/backups.md).

Does: backs up two teams, and lets one bit of one segment decay in the backup. MinIO 2025-01 checks its own bytes,
and does not send decayed ones: it answers 206 and then ends the connection, each time and for that range alone. A
proxy does just that here. With MINIO=path/to/minio the real one is used, and the bit is flipped in its file.
CONTROL=1 has the test store send the decayed bytes.

Goes wrong: only bytes that arrive and fail their checksum count as damage. So each command tries for 30 s and fails
with "a reply was cut short". None names the object. `--without-damaged` does not get past it, for any team, and
`--recheck` can't mend it, though the source is whole.
"""

import glob
import os
import urllib.parse

from rigs.backups import Lab, Nodes, Proxy, Store, bulky, decay, plain
from rigs.base import CONTROL, LOAD, E, untested, verdict

with Lab() as lab:
    minio, rotten, cuts = E("MINIO") if not CONTROL else None, {}, []

    def hook(method, path, headers, _):
        if path.split("?")[0] in rotten and (
            method == "PUT" and "?" not in path or method == "POST" and "uploadId" in path
        ):
            del rotten[path.split("?")[0]]
        if method == "GET" and path in rotten:
            at, size = rotten[path]
            first, last = map(int, headers.get("Range", f"={0}-{size}").split("=")[1].split("-"))
            last = min(last, size - 1)
            if first <= at <= last:
                cuts.append(path)
                return 206, {"Content-Range": f"bytes {first}-{last}/{size}", "Content-Length": last - first + 1}, None

    if minio:
        port = lab.ports()
        url = f"http://127.0.0.1:{port}"
        [os.makedirs(f"{lab.dir}/minio/{bucket}") for bucket in ("live", "monday", "tuesday", "copy")]
        lab.spawn(
            "minio",
            [minio, "server", lab.dir + "/minio", "--address", f"127.0.0.1:{port}"],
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
        url = Proxy(lab, store.port, None if CONTROL else hook).url
    c = Nodes(lab, url + "/live", 1)
    bulky(c, c.team("acme"), 8)
    c.put(c.team("other"), plain(0, 500))
    c.compact()
    c.flush()
    c.stop()
    for bucket in "monday", "tuesday":
        assert lab.cli("backup", "--store-url", url + "/live", "--to", f"{url}/{bucket}")[0] == 0
        file = max(
            glob.glob(f"{lab.dir}/minio/{bucket}/data/*/*/*/part.*") if minio else store.files(bucket),
            key=os.path.getsize,
        )
        decay(file)
        name = "/".join(urllib.parse.unquote(file).split(f"/{bucket}/")[1].split("/")[:3])
        rotten[f"/{bucket}/{name}"] = os.path.getsize(file) // 2, os.path.getsize(file)
    runs = [
        lab.begin("restore", "--store-url", url + "/monday"),
        lab.begin("backup", "--store-url", url + "/monday", "--to", url + "/copy", "--without-damaged"),
        lab.begin("backup", "--store-url", url + "/live", "--to", url + "/tuesday", "--recheck", "all"),
    ]
    said = [run.communicate(timeout=100)[0].strip() for run in runs]
    restored = lab.cli("restore", "--store-url", url + "/monday", "--yes", "--without-damaged", timeout=70)
    print("\n".join(text.splitlines()[0][:170] for text in said + [restored[1]]))
    if not (cuts or minio or CONTROL):
        untested("the decayed range was never read")
    is_named, statuses = name[-32:] in said[0], (restored[0], runs[1].returncode, runs[2].returncode)
    verdict(
        not is_named or any(statuses),
        f"the check {'named' if is_named else 'did not name'} the object; `restore --without-damaged`, `backup --without-damaged` and `backup --recheck all` exited with {statuses}",
    )
