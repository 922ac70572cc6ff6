#!/bin/bash
# Overloads the write path of six nodes that share three cores, one core to a zone. It needs six cores from FIRST_CORE on.
#
#   overload.sh SCENARIO RATE FIRST_CORE FIRST_PORT     (in a checkout with a release build)
#
#   steady   only RATE
#   flood    the largest team also sends 2,000 counts a second, from 45 s to 65 s
#   zone     one zone is frozen from 40 s to 65 s
#
# It prints a column for each 10 s. Nodes call each other by name, so they compress as they would on real links.
set -eu
scenario=$1 rate=$2 core=$3 port=$4
bin=target/release dir=$(mktemp -d -p /dev/shm) urls=() nodes=()
export TIDEWRACK_SECRET=only-for-this-experiment TIDEWRACK_ADMIN_TOKEN=also-only-for-this-one
export AWS_ACCESS_KEY_ID=local AWS_SECRET_ACCESS_KEY=not-checked-by-the-store

mkdir -p "$dir/store/bucket"
taskset -c $((core + 3)) $bin/tidewrack store --dir "$dir/store" --listen "127.0.0.1:$port" \
    --latency-ms 30-100 --fail-rate 0.005 2>/dev/null &
store=$!
trap '{ kill -9 $store "${nodes[@]}"; wait; } 2>/dev/null; rm -rf "$dir"' EXIT
for node in 0 1 2 3 4 5; do
    taskset -c $((core + node % 3)) $bin/tidewrack node --data-dir "$dir/$node" --store-url "http://127.0.0.1:$port/bucket" \
        --host localhost --port $((port + 10 + node)) --peer-port $((port + 1 + node)) --zone $((node % 3)) \
        --seeds localhost:$((port + 1)),localhost:$((port + 2)),localhost:$((port + 3)) \
        --cores 2 --memory-limit 2GiB --disk-cache 64MiB 2>/dev/null &
    nodes+=($!) urls+=("http://127.0.0.1:$((port + 10 + node))")
done
for url in "${urls[@]}"; do until curl -sf "$url/readyz" >/dev/null; do sleep 0.2; done; done
sleep 4

ticks() { for pid in "${nodes[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
more=()
[ "$scenario" = flood ] && more=(--flood-at 45 --scan 100MB)
taskset -c $((core + 3))-$((core + 5)) $bin/tidewrack-harness fleet --urls "$(IFS=,; echo "${urls[*]}")" --out "$dir/report" \
    --rate "$rate" --seconds 110 --teams 60 --connections 1800 "${more[@]}" >"$dir/out" 2>&1 &
load=$!
until grep -qs '^ready\|^Error' "$dir/out"; do sleep 0.05; done
if [ "$scenario" = zone ]; then
    (sleep 40; kill -STOP "${nodes[2]}" "${nodes[5]}"; sleep 25; kill -CONT "${nodes[2]}" "${nodes[5]}") &
fi
busy=
for _ in $(seq 11); do before=$(ticks); sleep 10; busy+=" $((($(ticks) - before) / 30))"; done
wait $load || true

echo "$scenario at $rate/s"
awk '$1 ~ /^[0-9]+$/ && $2 ~ /^[0-9]+$/ && $1 < 110 { rate = rate " " $2; p99 = p99 " " $4; refusals += $5 }
    END { print "MB/s" rate; print "p99 ms" p99; print "refusals " refusals }' "$dir/out"
echo "CPU %$busy"
grep -m1 '^every\|^Error' "$dir/out"
