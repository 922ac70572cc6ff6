#!/usr/bin/env bash
# The main job with a process for each machine, all on this one. See "Many machines" in docs/harness.md.
#
#   scale/crowd.sh BIN_FOLDER STORES NODES LOADS --data FOLDER --out FOLDER [more options for `tidewrack-rig job`]
#
# The nodes run on NODE_CORES, and all else on OTHER_CORES. Each machine takes five ports, from BASE_PORT or 10000 on.
# A store or a leader can't do with a thousandth of the cores. So all but the nodes after the first APART, by default 128, get sessions
# of their own, among which Linux shares the cores first. All end when the conductor does.
set -euo pipefail
bin=$1 stores=$2 nodes=$3 loads=$4 base=${BASE_PORT:-10000} all=0-$(($(nproc --all) - 1))
shift 4
names() { seq -s, -f '127.0.0.1:%g' $((base + 5 * $1)) 5 $((base + 5 * ($1 + $2 - 1))); }
job=("$bin/tidewrack-rig" job --conductor "$(names 0 1)" --stores "$(names 1 "$stores")"
  --loads "$(names $((1 + stores)) "$loads")" --nodes "$(names $((1 + stores + loads)) "$nodes")" "$@")
for at in $(seq $((stores + loads + nodes))); do
  if ((at > stores + loads + 5)); then cores=${NODE_CORES:-$all} threads=1; else cores=${OTHER_CORES:-$all} threads=2; fi
  if ((at > stores + loads + ${APART:-128})); then session=env; else session=setsid; fi
  TOKIO_WORKER_THREADS=$threads $session taskset -c "$cores" "${job[@]}" --host "127.0.0.1:$((base + 5 * at))" &
done
trap wait EXIT
taskset -c "${OTHER_CORES:-$all}" "${job[@]}" --host "$(names 0 1)"
