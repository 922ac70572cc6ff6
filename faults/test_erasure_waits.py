"""A deletion waits for all that may hold its trace, and for nothing that was written without it."""

import os
from contextlib import closing

from rig import bug, expect, takes, wait
from rig.files import holding
from rig.otlp import blob, span
from rig.proxies import HOLD, StoreProxy

SECRET = b"zqcanaryofthedeletedtrace"
DENIED = (403, b"<Error><Code>AccessDenied</Code></Error>")


def behind_proxy(rig, **faults):
    site = rig.site(seeds=1, flags=["--ledger-groups", 1, "--seal-after", "3s"], fail=0)
    site.set_faults(**faults)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    return site, proxy, site.team("acme")


@takes(75)
def test_bug386_an_upload_that_may_not_be_listed_is_aborted_before_a_deletion_ends(rig):
    site, proxy, key = behind_proxy(rig)

    def deny_listing(method, target):
        return DENIED if method == "GET" and "?uploads" in target else None

    proxy.rule = lambda method, target: HOLD if "partNumber=2" in target else deny_listing(method, target)
    site.put(key, [span(1, n, blob("b", os.urandom(200_000) + SECRET + os.urandom(200_000))) for n in range(1, 20)])
    assert wait(lambda: proxy.held and holding(site.store_folder(), SECRET), 60)
    site.kill(0)
    proxy.rule = deny_listing
    site.serve(0, bucket=proxy.url("/live"))
    site.flush()
    site.delete(key, 1)
    assert site.erased("acme", 120)
    left = holding(site.store_folder(), SECRET)
    expect(not left, f"no deletion is pending, and the text is in {left}")
    expect(not site.objects(containing="uploads/"), "notes of uploads are left")


@takes(90)
def test_bug411_locks_on_later_versions_keep_no_deletion_pending(rig):
    """Locks run out in the order in which their versions were written, as under a default retention."""
    site, proxy, key = behind_proxy(rig, versioning=True)
    free = []

    def lock(method, target):
        if method == "DELETE" and "/data/" in target and "versionId" in target:
            return None if any(name in target for name in free) else DENIED

    proxy.rule = lock
    site.put(key, [span(1, 1, name=SECRET)])
    site.flush()
    own = [str(name)[-32:] for name in site.objects(containing="data/")]
    site.delete(key, 1)
    assert wait(lambda: not site.objects(containing="data/"), 60)
    site.put(key, [span(2, 1)])
    site.flush()
    site.delete(key, 2)
    assert wait(lambda: not site.objects(containing="data/"), 60)
    assert site.status("acme")["deletions_pending"] == 2
    free += own
    expect(wait(lambda: site.status("acme")["deletions_pending"] == 1, 90), "the first deletion stays pending")
    assert not holding(site.store_folder(), SECRET)


@bug(386)
@takes(45)
def test_bug386_no_upload_lands_after_its_deletion_is_done(rig):
    site, proxy, key = behind_proxy(rig)
    seen = set()

    def hold_first_copies(method, target):
        if method == "PUT" and "/data/" in target and target not in seen:
            seen.add(target)
            return HOLD

    proxy.rule = hold_first_copies
    site.put(key, [span(1, 1, name=SECRET)])
    site.flush()
    site.delete(key, 1)
    is_done = site.erased("acme", 90)
    assert proxy.release(), "no upload was held"
    is_back = wait(lambda: holding(site.store_folder(), SECRET), 3)
    expect(not (is_done and is_back), "no deletion is pending, and the text is in the bucket again")
