#!/bin/bash
# Freezes one zone of three halfway through a burst of searches, with twelve nodes. It needs six cores from FIRST_CORE on.
#
#   zone.sh RATE AT FIRST_CORE FIRST_PORT [more options of `fleet`]     (in a checkout with a release build)
#
# One burst comes 15 s before the one at AT seconds, and one 10 s after. The zones that stay have two cores each, so they
# gain no CPU from the freeze. The nodes' logs are copied to LOGS, if that is set.
set -eu
rate=$1 at=$2 core=$3 port=$4
shift 4
bin=${BIN:-target/release} dir=$(mktemp -d -p /dev/shm) urls=() nodes=() lost=()
cores=("$core-$((core + 1))" "$((core + 2))-$((core + 3))" "$((core + 4))-$((core + 5))")
export TIDEWRACK_SECRET=only-for-this-experiment TIDEWRACK_ADMIN_TOKEN=also-only-for-this-one
export AWS_ACCESS_KEY_ID=local AWS_SECRET_ACCESS_KEY=not-checked-by-the-store

mkdir -p "$dir/store/bucket"
taskset -c "${cores[2]}" "$bin/tidewrack" store --dir "$dir/store" --listen "127.0.0.1:$port" \
    --latency-ms 30-100 --fail-rate 0.005 2>/dev/null &
store=$!
trap '{ kill -9 $store "${nodes[@]}"; wait; } 2>/dev/null; [ -z "${LOGS:-}" ] || cp "$dir"/*.log "$LOGS"; rm -rf "$dir"' EXIT
seeds=$(seq -s, -f localhost:%g $((port + 1)) $((port + 5)))
for node in $(seq 0 11); do
    taskset -c "${cores[node % 3]}" "$bin/tidewrack" node --data-dir "$dir/$node" --store-url "http://127.0.0.1:$port/bucket" \
        --host localhost --port $((port + 20 + node)) --peer-port $((port + 1 + node)) --zone $((node % 3)) \
        --seeds "$seeds" --cores 2 --memory-limit 4GiB --disk-cache 64MiB 2>"$dir/$node.log" &
    nodes+=($!) urls+=("http://127.0.0.1:$((port + 20 + node))")
    [ $((node % 3)) != 2 ] || lost+=($!)
done
for url in "${urls[@]}"; do until curl -sf "$url/readyz" >/dev/null; do sleep 0.2; done; done
sleep 4

taskset -c "${cores[2]}" "$bin/tidewrack-harness" fleet --urls "$(IFS=,; echo "${urls[*]}")" --out "$dir/report" --rate "$rate" \
    --seconds $((at + 15)) --connections 900 --burst-at $((at - 15)),"$at",$((at + 10)) "$@" >"$dir/out" 2>&1 &
load=$!
until grep -qis '^ready\|^error' "$dir/out"; do sleep 0.02; done
sleep $((at + 1)).5
kill -STOP "${lost[@]}"
date -u '+frozen at %T.%3N'
sleep 20
kill -CONT "${lost[@]}"
wait $load || true
cat "$dir/out"
