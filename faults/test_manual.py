"""The manual's procedures work as printed. Those that move spans are in test_rescue.py."""

import shutil
import subprocess

import pytest

from rig import takes, wait
from rig.manual import block, paste, shell
from rig.otlp import batch


def test_the_first_command_starts_a_node(rig):
    site = rig.site(latency="0", fail=0)
    if not shutil.which("openssl"):
        pytest.skip("needs openssl")
    certificate = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=node"
    certificate += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false"
    subprocess.run(certificate.split(), cwd=site.dir, check=True)
    (site.dir / "secret").write_text(site.env.pop("TIDEWRACK_SECRET"))
    (site.dir / "admin-token").write_text(token := site.env.pop("TIDEWRACK_ADMIN_TOKEN"))
    ours = {
        "/etc/tidewrack": site.dir,
        "...": "local",
        "tidewrack node": "exec tidewrack node",
        "a.example.com,b.example.com,c.example.com": f"127.0.0.1:{site.peer_port(0)}",
        "a.example.com": f"127.0.0.1 --port {site.port(0)} --peer-port {site.peer_port(0)}",
        "/var/lib/tidewrack": f"{site.folder(0)} --memory-limit 1GiB --disk-cache 0",
        "https://s3.eu-west-1.amazonaws.com/my-bucket": site.bucket,
        "4317": site.spare_port,
    }
    site.spawn(0, site.lane.node_cores, shell(site, block("deployment.md", "Deployment", ours)))
    where = ["--url", f"https://127.0.0.1:{site.port(0)}", "--ca-cert", site.dir / "cert.pem", "--admin-token", token]
    assert wait(lambda: site.has_exited(0) or b"1 of 1 node up" in site.cli("status", *where).stdout, 120)
    assert not site.has_exited(0)


@takes(30)
def test_a_backup_is_made_and_restored_after_every_disk_is_lost(rig):
    site = rig.single(flags=["--seal-after", "10min"])
    key, backup = site.team("acme"), site.store_url("backup")
    site.put(key, batch(1, 100))
    buckets = {
        "https://a.example.com:4318": site.urls(0),
        "https://s3.eu-west-1.amazonaws.com/my-bucket/tidewrack": site.bucket,
        "https://s3.eu-north-1.amazonaws.com/my-backups/monday": backup,
    }
    assert paste(site, "backups.md", "Backups", **buckets) == 0
    site.kill(0)
    site.wipe(0)
    site.empty_bucket()
    assert paste(site, "recovery.md", "Every disk is lost", **{"URL": backup, "...": site.env["TIDEWRACK_SECRET"]}) == 0
    site.serve(0, bucket=backup)
    assert site.count(key) == 100


@takes(40)
def test_the_loss_of_a_majority_is_accepted(rig):
    site = rig.site()
    site.serve(0, 1, 2)
    key = site.team("acme")
    site.put(key, batch(1, 100))
    site.flush()
    site.kill(1, 2)
    assert paste(site, "recovery.md", "A majority is lost for good") == 0
    site.put(key, batch(101, 1))
    assert site.count(key) == 101


@takes(30)
def test_a_single_node_is_moved(rig):
    site = rig.single(flags=["--seal-after", "10min"])
    key = site.team("acme")
    site.put(key, batch(1, 100))
    site.serve(1)
    assert paste(site, "changing.md", "Moving a single node", OLD=site.urls(0), NEW=site.urls(1)) == 0
    site.kill(0)
    site.at(1).put(key, batch(101, 1))
    site.kill(1)
    site.serve(1)
    assert site.at(1).count(key) == 101
