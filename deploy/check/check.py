"""Validates the chart and the unit, starts one cluster with the commands of both, kills its nodes, and runs the dashboard."""

import contextlib
import json
import os
import re
import shlex
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.parse
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import yaml

DEPLOY = Path(__file__).resolve().parent.parent
CHART, UNIT = DEPLOY / "chart", DEPLOY / "systemd/tidewrack.service"
BINARY = sys.argv[1]
API, PEERS, STORE, PROMETHEUS = range(int(sys.argv[2]), int(sys.argv[2]) + 4)
# Three pods, and then the unit's machine.
HOSTS = [f"127.0.0.{last}" for last in range(1, 5)]
BUCKET = f"http://127.0.0.1:{STORE}/traces"
OPTIONS = [f"--port={API}", f"--peer-port={PEERS}", "--memory-limit=1GiB", "--disk-cache=16MiB", "--cores=1"]
SECRETS = {"secret": "ab" * 32, "admin-token": "cd" * 32, "access-key-id": "local", "secret-access-key": "localsecret"}
KEYS = {"AWS_ACCESS_KEY_ID": SECRETS["access-key-id"], "AWS_SECRET_ACCESS_KEY": SECRETS["secret-access-key"]}
VALUES = {"image": "tidewrack:test", "store": {"urls": [BUCKET]}, "tlsSecretName": "tls"}


def run(*argv: object, stdin: str = "") -> str:
    done = subprocess.run(list(map(str, argv)), input=stdin, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{argv[0]} failed: {done.stdout}{done.stderr}")
    return done.stdout


def render(kubernetes: str = "1.35", **values: object) -> str:
    options = ["--namespace", "traces", "--kube-version", kubernetes, "--values", "-"]
    return run("helm", "template", "tw", CHART, *options, stdin=json.dumps(VALUES | values))


def check_chart(folder: Path) -> None:
    run("helm", "lint", "--strict", "--kube-version", "1.35", "--values", "-", CHART, stdin=json.dumps(VALUES))
    other = {"urls": [BUCKET], "credentials": "web-identity"}
    charts = [
        ("1.35", 3, render()),
        ("1.37", 5, render(nodes=100, store=other, extraEnv=[{"name": "A", "value": "b"}], storage={"className": "x"})),
        ("1.30", 1, render("1.30", nodes=2, zones=0, tlsSecretName="", allowPlaintext=True, bind="::")),
    ]
    for version, seeds, chart in charts:
        assert re.findall("--seeds=.*", chart)[0].count(".svc") == seeds
        (folder / "chart.yaml").write_text(chart)
        run("kubernetes-validate", "--strict", "-k", version, folder / "chart.yaml")
    unsafe: list[tuple[dict[str, Any], str]] = [
        ({"tlsSecretName": ""}, "allowPlaintext"),
        ({"kubernetes": "1.34"}, "zone"),
        ({"store": {"urls": []}}, "store.urls"),
    ]
    for values, advice in unsafe:
        try:
            render(**values)
        except RuntimeError as refusal:
            assert advice in str(refusal), refusal
        else:
            raise AssertionError(f"the chart takes {values}")


def check_containerfile() -> None:
    text = (DEPLOY / "Containerfile").read_text()
    rust = tomllib.loads((DEPLOY.parent / "Cargo.toml").read_text())["workspace"]["package"]["rust-version"]
    assert f"rust:{rust}-" in text, "the Containerfile has another Rust than the workspace"
    kept = (DEPLOY.parent / ".dockerignore").read_text().split()
    for source in " ".join(re.findall(r"^COPY (?!--)(.*) \S+$", text, re.MULTILINE)).split():
        assert (DEPLOY.parent / source).exists() and f"!{source}" in kept, source


Command = tuple[list[str], dict[str, str]]
Process = subprocess.Popen[bytes]


def container_of(pod: int) -> Any:
    objects = yaml.safe_load_all(render(extraArgs=OPTIONS, bind=HOSTS[pod]))
    return next(it for it in objects if it["kind"] == "StatefulSet")["spec"]["template"]["spec"]["containers"][0]


def pod_command(pod: int, folder: Path) -> Command:
    """What Kubernetes would run, with folders for its volumes and loopback addresses for the pods' names."""
    container = container_of(pod)
    fields = {"metadata.name": f"tw-{pod}", "metadata.labels['topology.kubernetes.io/zone']": "abc"[pod]}

    def local(text: str) -> str:
        for mount in container["volumeMounts"]:
            text = text.replace(mount["mountPath"], str(folder / f"pod-{pod}" if mount["name"] == "data" else folder))
        return re.sub(r"tw-(\d)\.tw-peers\.traces\.svc", lambda name: HOSTS[int(name[1])], text)

    given = {it["name"]: it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in container["env"]}
    args = [re.sub(r"\$\((\w+)\)", lambda name: given[name[1]], arg) for arg in container["args"]]
    return [BINARY, *map(local, args)], {name: local(value) for name, value in given.items()}


def unit_command(folder: Path) -> Command:
    """What systemd would run, once it has verified the unit."""
    text = UNIT.read_text().replace("/usr/local/bin/tidewrack", BINARY)
    (folder / UNIT.name).write_text(text)
    verified = subprocess.run(["systemd-analyze", "verify", folder / UNIT.name], capture_output=True, check=False)
    # It only warns of a misspelt setting.
    assert verified.returncode == 0 and UNIT.name.encode() not in verified.stderr, verified.stderr
    text = text.replace("%d", str(folder)).replace("%S", str(folder))
    example = dict(re.findall(r"^(\w+)=(.*)", (UNIT.parent / "node.env").read_text(), re.MULTILINE))
    own = KEYS | {"TIDEWRACK_HOST": HOSTS[3], "TIDEWRACK_SEEDS": ",".join(HOSTS[:3]), "TIDEWRACK_STORE_URL": BUCKET}
    assert own.keys() <= example.keys()
    [line] = re.findall("^ExecStart=(.*)", text, re.MULTILINE)
    variables = dict(re.findall(r"^Environment=(\w+)=(.*)", text, re.MULTILINE))
    return shlex.split(line.replace("$OPTIONS", " ".join(OPTIONS))), example | own | variables


def start(stack: contextlib.ExitStack, log: Path, argv: Sequence[object], env: Mapping[str, str] | None) -> Process:
    with log.open("a") as output:
        process = stack.enter_context(subprocess.Popen(list(map(str, argv)), env=env, stdout=output, stderr=output))
    stack.callback(process.kill)
    return process


def until(lacking: Callable[[], object]) -> None:
    """Waits until nothing is lacking. The limit is only there to end a check that has failed."""
    end = time.monotonic() + 180
    while True:
        try:
            if not (cause := lacking()):
                return
        except OSError as error:
            cause = error
        assert time.monotonic() < end, cause
        time.sleep(0.25)


def get(url: str, folder: Path) -> bytes:
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "tls.crt"))
    with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(url, timeout=60) as reply:
        return bytes(reply.read())


def until_probes_pass(folder: Path) -> None:
    container = container_of(0)
    probes = [container[probe]["httpGet"] for probe in ("livenessProbe", "readinessProbe")]
    urls = [f"{probe['scheme'].lower()}://{host}:{API}{probe['path']}" for probe in probes for host in HOSTS]
    until(lambda: not all(get(url, folder) for url in urls))


def target(folder: Path, hosts: Sequence[str] = HOSTS) -> list[object]:
    return ["--url", ",".join(f"https://{host}:{API}" for host in hosts), "--ca-cert", folder / "tls.crt"]


def admin(folder: Path, *args: str) -> str:
    return run(BINARY, *args, *target(folder), "--admin-token", SECRETS["admin-token"]).strip()


def save_span(number: int, team: Sequence[object]) -> None:
    span = {"traceId": "1" * 32, "spanId": f"{number:016x}", "name": "a"}
    run(BINARY, "import", "-", *team, stdin=json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}))


def found_spans(team: Sequence[object]) -> list[int]:
    hits = json.loads(run(BINARY, "search", "--json", "-n", 10_000, *team))["hits"]
    return sorted(int(hit["span_id"], 16) for hit in hits)


def start_cluster(stack: contextlib.ExitStack, folder: Path) -> list[tuple[Command, Process]]:
    for name, secret in SECRETS.items():
        (folder / name).write_text(secret)
    names = "subjectAltName=" + ",".join(f"IP:{host}" for host in HOSTS)
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext basicConstraints=CA:FALSE"
    run(*request.split(), "-addext", names, "-keyout", folder / "tls.key", "-out", folder / "tls.crt")
    (folder / "key.pem").symlink_to("tls.key")
    (folder / "cert.pem").symlink_to("tls.crt")
    start(stack, folder / "log", [BINARY, "store", "--dir", folder / "store", "--listen", f"127.0.0.1:{STORE}"], KEYS)
    until(lambda: not get(f"http://127.0.0.1:{STORE}/_stats", folder))
    commands = [*(pod_command(pod, folder) for pod in range(3)), unit_command(folder)]
    nodes = [(command, start(stack, folder / "log", *command)) for command in commands]
    until_probes_pass(folder)
    return nodes


def check_failures(stack: contextlib.ExitStack, folder: Path, nodes: Sequence[tuple[Command, Process]]) -> None:
    """Kills a pod and then the unit's node, and starts each as its supervisor would, beside a client that keeps on."""
    key, saved = ["--key", admin(folder, "team", "create", "globex")], list[int]()
    first, is_over = 0, False

    def write_and_search() -> None:
        while not is_over:
            team, number = [*target(folder, HOSTS[first:] + HOSTS[:first]), *key], len(saved) + 1
            save_span(number, team)
            assert (found := found_spans(team)) == [*saved, number], found
            saved.append(number)

    def until_served() -> None:
        """Waits for a write and a search that began after this call."""
        enough = len(saved) + 2
        until(lambda: client.result() if client.done() else len(saved) < enough)

    with ThreadPoolExecutor() as pool:
        client = pool.submit(write_and_search)
        try:
            for first in (0, 3):
                command, process = nodes[first]
                until_served()
                process.kill()
                process.wait()
                until_served()
                start(stack, folder / "log", *command)
                until_probes_pass(folder)
        finally:
            is_over = True
    client.result()
    assert all(found_spans([*target(folder, [host]), *key]) == saved for host in HOSTS)
    print(f"A client saved and found {len(saved)} spans while a pod and the unit's node were killed and restarted.")


def check_dashboard(stack: contextlib.ExitStack, folder: Path) -> None:
    zones = [node["zone"] for node in json.loads(admin(folder, "status", "--json"))["nodes"]]
    assert zones == ["a", "b", "c", "a"], zones
    team = [*target(folder), "--key", admin(folder, "team", "create", "acme")]

    job = {"job_name": "traces", "scheme": "https", "tls_config": {"ca_file": str(folder / "tls.crt")}}
    nodes = {"static_configs": [{"targets": [f"{host}:{API}" for host in HOSTS]}], "scrape_interval": "1s"}
    settings = folder / "prometheus.yml"
    rules = [str(DEPLOY.parent / "docs/alerts.yml")]
    settings.write_text(json.dumps({"scrape_configs": [{**job, **nodes}], "rule_files": rules}))
    run("promtool", "check", "config", settings)
    options = [f"--config.file={settings}", f"--storage.tsdb.path={folder}/series"]
    start(stack, folder / "log", ["prometheus", *options, f"--web.listen-address=127.0.0.1:{PROMETHEUS}"], None)

    def has_numbers(expression: str) -> bool:
        query = urllib.parse.quote(expression.replace("$job", "traces").replace("$__rate_interval", "5m"))
        series = json.loads(get(f"http://127.0.0.1:{PROMETHEUS}/api/v1/query?query={query}", folder))["data"]["result"]
        return any(one["value"][1] != "NaN" for one in series)

    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    queries = [query["expr"] for panel in panels for query in panel["targets"]]

    def empty_queries() -> list[str]:
        save_span(1, team)
        assert found_spans(team) == [1]
        return [query for query in queries if not has_numbers(query)]

    until(empty_queries)
    print(f"The chart's three nodes and the unit's serve, and all {len(queries)} queries of the dashboard have data.")


def run_drain_job(folder: Path, nodes: int, url: str = f"https://{HOSTS[0]}:{API}") -> bool:
    """Whether Helm would go on to so many nodes. Here pod N is 127.0.0.N, and a stand-in for DNS knows those up to 4."""
    [job] = [it for it in yaml.safe_load_all(render(nodes=nodes, drainUrl=url)) if it["kind"] == "Job"]
    assert job["metadata"]["annotations"]["helm.sh/hook"] == "pre-upgrade,pre-rollback"
    [container] = job["spec"]["template"]["spec"]["containers"]
    (tools := folder / "bin").mkdir(exist_ok=True)
    # The first drain has no lasting effect, as when its pod restarts and joins again.
    command = f'[ "$1" = drain ] && mkdir {folder}/rejoined 2>/dev/null || exec {BINARY} "$@"'
    scripts = {"tidewrack": command, "getent": "case $2 in 127.0.0.[1-4] | *.svc) ;; *) exit 2 ;; esac"}
    for name, script in scripts.items():
        (tools / name).write_text(f"#!/bin/sh\n{script}\n")
        (tools / name).chmod(0o755)
    env = {it["name"]: re.sub(r"/etc/tidewrack/\w+", str(folder), it["value"]) for it in container["env"]}
    env |= {"POD_PREFIX": "127.0.0.", "POD_SUFFIX": "", "TMPDIR": str(folder), "PATH": f"{tools}:{os.defpath}"}
    return subprocess.run(container["command"], env=env, check=False).returncode == 0


def check_fewer_nodes(folder: Path) -> None:
    def members() -> int:
        return len(json.loads(admin(folder, "status", "--json"))["nodes"])

    no_node = f"https://127.0.0.5:{API}"
    passed = [run_drain_job(folder, nodes, no_node) for nodes in (4, 5)]
    assert passed == [False, True], "a cluster that is down must take any upgrade but one that removes a pod"
    assert run_drain_job(folder, 5) and members() == 4
    assert run_drain_job(folder, 4) and members() == 3
    assert not run_drain_job(folder, 3) and members() == 3
    print("The chart's job drains a pod before it is removed, and fails if it can't.")


def main() -> None:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        folder = Path(name)
        check_containerfile()
        check_chart(folder)
        (folder / "log").touch()
        try:
            check_failures(stack, folder, start_cluster(stack, folder))
            check_dashboard(stack, folder)
            check_fewer_nodes(folder)
        except BaseException:
            print((folder / "log").read_text()[-5000:])
            raise


main()
