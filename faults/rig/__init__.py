"""What the fault tests share: real nodes and stores on loopback, clients for them, and ways to disturb both."""

from .site import Rig, Site
from .timing import background, now, side_by_side, sleep_until, wait
from .verdict import Fault, bug, expect, missed, takes

__all__ = [
    "Fault",
    "Rig",
    "Site",
    "background",
    "bug",
    "expect",
    "missed",
    "now",
    "side_by_side",
    "sleep_until",
    "takes",
    "wait",
]
