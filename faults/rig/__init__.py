"""What the fault tests share: real nodes and stores on loopback, clients for them, and ways to disturb both."""

from .site import Rig, Site
from .timing import background, now, side_by_side, sleep_until, wait
from .verdict import Fault, also_speed, bug, expect, expect_in_time, missed, only_speed, takes

__all__ = [
    "Fault",
    "Rig",
    "Site",
    "also_speed",
    "background",
    "bug",
    "expect",
    "expect_in_time",
    "missed",
    "now",
    "only_speed",
    "side_by_side",
    "sleep_until",
    "takes",
    "wait",
]
