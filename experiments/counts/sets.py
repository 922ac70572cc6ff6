"""Mean bytes of a set under several codings of what a mask of followers fails to foretell, by density."""
import os
import sys

import numpy as np
import zstandard


def entropy(ones, size):
    p = np.clip(ones / size, 1e-9, 1 - 1e-9)
    return -size * (p * np.log2(p) + (1 - p) * np.log2(1 - p)) / 8


def frames(gaps):
    return (gaps[at:at + 128] for at in range(0, len(gaps), 128))


def rice(places):
    gaps = np.diff(places, prepend=-1) - 1
    return sum(8 + min(((frame >> k) + 1 + k).sum() for k in range(16)) for frame in frames(gaps)) / 8


def patched(places):
    bits = 0
    for frame in frames(np.diff(places, prepend=0)):
        width = int(frame.max() | 1).bit_length()
        bits += 16 + min([128 * width] + [128 * (b + 1) + ((frame >> b) > 0).sum() * (width - b) for b in range(width)])
    return bits / 8


folder = sys.argv[1]
read = lambda name: np.unpackbits(np.fromfile(f"{folder}/{name}", np.uint8), bitorder="little").astype(bool)
sets = [(int(name.split(".")[1]), read(name)) for name in os.listdir(folder)]
sparse = [(slots, np.roll(slots, 1)) for _, slots in sets if slots.mean() < 0.3]
follows = sum((before & slots).astype(int) - (before & ~slots) for slots, before in sparse) > 0

rows = []
for stored, slots in sets:
    before = np.roll(slots, 1)
    rest, context = slots ^ (before & follows), 2 * before + follows
    places = np.flatnonzero(rest)
    least = sum(entropy(slots[context == c].sum(), max((context == c).sum(), 1)) for c in range(4))
    packed = len(zstandard.compress(np.packbits(rest).tobytes(), 1))
    rows.append((slots.mean(), stored, patched(places), rice(places), packed, least))
rows = np.array(sorted(rows))
np.set_printoptions(suppress=True, precision=2)
print("density, as stored, patched frames, Rice, zstd, least")
for some in np.array_split(rows, 8) + [rows]:
    print(some.mean(0))
