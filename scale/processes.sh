#!/usr/bin/env bash
# Runs many nodes as processes on this machine under a light load, and prints what each uses. See docs/scale.md.
#
#   scale/processes.sh BIN_FOLDER NODES [more options for `fleet`]
#
# A thousand need about 32 idle cores and 40 GB of memory. Each takes four ports, from BASE_PORT or 10000 on.
set -euo pipefail

bin=$1 nodes=$2
shift 2
export TMPDIR=/dev/shm
exec "$bin/tidewrack-harness" fleet --nodes "$nodes" --zones 3 --base-port "${BASE_PORT:-10000}" --out "processes-$nodes.json" \
    --up-arg=--cores=2 --up-arg=--ledger-groups=16 --memory-limit 2GiB --memory-cache 70MB --disk-cache 0 \
    --rate 45MB --connections 3000 "$@"
