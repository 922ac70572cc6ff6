"""Runs the manual's command blocks as they are printed, with a site's own values for the examples."""

import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .site import Site

DOCS = Path(__file__).parent.parent.parent / "docs"


def block(page: str, heading: str, values: Mapping[str, object]) -> str:
    """The first block after a heading. It must have every example that is to be replaced, and name no other host."""
    text = (DOCS / page).read_text().split(f"# {heading}\n")[1].split("```sh")[1].split("```")[0]
    examples = re.compile("|".join(rf"(?<!\w){re.escape(example)}(?!\w)" for example in values) or "(?!)")
    assert set(examples.findall(text)) == set(values), text
    text = examples.sub(lambda example: str(values[example[0]]), text)
    assert not re.search(r"://(?!127\.0\.0\.1:)|\.com\b", text), text
    return text


def shell(site: Site, script: str) -> list[str]:
    """The command that runs a script in the site's folder, with `tidewrack` on its path and node 0 as its default."""
    if not (link := site.dir / "tidewrack").exists():
        link.symlink_to(site.binary)
    return ["bash", "-c", f"cd {site.dir}; export PATH=$PWD:$PATH TIDEWRACK_URL={site.urls(0)}\n{script}"]


def paste(site: Site, page: str, heading: str, **values: object) -> int:
    """Runs a block to its end, stops what it left running, and returns its last exit status."""
    script = f"trap 'kill -9 $(jobs -p) 2>/dev/null; wait' EXIT\n{block(page, heading, values)}"
    return subprocess.run(shell(site, script), env=site.env, stdin=subprocess.DEVNULL, check=False).returncode
