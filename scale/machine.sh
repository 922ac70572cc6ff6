#!/bin/bash
# One machine's part in a run on many: a test store, a node or a source of load. Every machine runs it with the same
# arguments but for --host, and it needs no help after that. See "Many machines" in docs/harness.md.
set -euo pipefail

usage() {
    cat >&2 <<'END'
usage: machine.sh OPTIONS [-- OPTIONS OF `tidewrack-harness fleet`]

  --host NAME          this machine. It does nothing if it is in none of the three lists
  --stores A,B,...     the machines of the test store
  --nodes A,B,...      the nodes. They take the zones in turn, and the first five found the cluster
  --loads A,B,...      the machines that send spans and searches
  --start-at SECOND    when the load begins, in Unix seconds
  --seconds N          how long it lasts
  --bin FOLDER         holds tidewrack and tidewrack-harness
  --data FOLDER        where this machine's data goes, in a new folder that is removed at the end
  --out FOLDER         where its logs and its report go
  --fault AT:WHAT:WHO:FOR
                       AT seconds into the load, stop WHO for FOR seconds. May be repeated, in order of time.
                       WHO is a node, zone0, zone1, ... or all. WHAT is freeze, kill, or cold: a kill that also
                       empties the disk cache
  --node-arg ARGUMENT  another argument for `tidewrack node`. May be repeated
  --zones N            [3]
  --ready-by N         nodes that are not ready N seconds before the load begins get none of it [30]
  --linger N           nodes and stores run for N seconds after it, for the last checks [45]
  --port N             the first of three ports [4318]

It needs TIDEWRACK_SECRET and TIDEWRACK_ADMIN_TOKEN. The test store takes any request, so use a private network.
END
    exit 2
}

faults=() node_args=() zones=3 ready_by=30 linger=45 port=4318
while (($# > 0)) && [[ $1 != -- ]]; do
    (($# > 1)) || usage
    case $1 in
    --stores | --nodes | --loads) IFS=, read -ra "${1#--}" <<<"$2" ;;
    --host | --start-at | --seconds | --bin | --data | --out | --zones | --ready-by | --linger | --port)
        name=${1#--}
        declare "${name//-/_}=$2"
        ;;
    --fault)
        [[ $2 =~ ^[0-9]+:(freeze|kill|cold):[^:]+:[0-9]+$ ]] || usage
        faults+=("$2")
        ;;
    --node-arg) node_args+=("$2") ;;
    *) usage ;;
    esac
    shift 2
done
fleet_args=("${@:2}")
for name in host stores nodes loads start_at seconds bin data out TIDEWRACK_SECRET TIDEWRACK_ADMIN_TOKEN; do
    [[ -v $name ]] || usage
done
peer_port=$((port + 1)) store_port=$((port + 2)) end_at=$((start_at + seconds + linger))

# Prints each of the further arguments by the format, separated by commas.
list() {
    local all
    # shellcheck disable=SC2059
    printf -v all "$1," "${@:2}"
    echo "${all%,}"
}

# Sets `index` to this machine's place among the arguments, or fails.
is_among() {
    local names=("$@")
    for index in "${!names[@]}"; do
        [[ ${names[index]} == "$host" ]] && return
    done
    return 1
}

sleep_until() {
    local left=$(($1 * 1000000 - ${EPOCHREALTIME//[!0-9]/}))
    # Unlike a command in the foreground, `wait` lets a signal end the script at once.
    ((left <= 0)) || { sleep "${left}e-6" & wait $!; }
}

# The whole machine's CPU, since the network's share of it belongs to no process.
record_cpu() {
    local user nice system irq softirq steal
    while sleep_until $((EPOCHSECONDS + 1)); do
        read -r _ user nice system _ _ irq softirq steal _ </proc/stat
        printf 'cpu\t%s\t%s\t%s\t%s\t%s\n' "$host" "$1" "$EPOCHSECONDS" $((user + nice + system + irq + softirq)) "$steal"
    done >>"$log"
}

# A real node's disk cache is far larger than its spare memory, so a hit must be read from the disk.
evict_cache() {
    while sleep 0.5; do
        for file in "$data"/cache/*; do
            dd if="$file" iflag=nocache count=0 status=none 2>/dev/null || true
        done
    done
}

run_store() {
    "$bin/tidewrack" store --dir "$data" --listen "0.0.0.0:$store_port" --latency-ms 30-100 --fail-rate 0.005 \
        --seed "$index" &
    sleep_until "$end_at"
}

start_node() {
    local founders=$((${#nodes[@]} >= 5 ? 5 : ${#nodes[@]} >= 3 ? 3 : 1))
    AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test "$bin/tidewrack" node --data-dir "$data" \
        --host "$host" --bind 0.0.0.0 --port "$port" --peer-port "$peer_port" --zone "$zone" \
        --seeds "$(list "%s:$peer_port" "${nodes[@]:0:founders}")" \
        --store-url "$(list "http://%s:$store_port/traces" "${stores[@]}")" "${node_args[@]}" &
    node=$!
}

run_node() {
    local zone=zone$((index % zones)) node at what who length
    evict_cache &
    start_node
    for fault in "${faults[@]}"; do
        IFS=: read -r at what who length <<<"$fault"
        [[ $who == "$host" || $who == "$zone" || $who == all ]] || continue
        sleep_until $((start_at + at))
        printf 'down\thttp://%s:%s\t%s\t%s\n' "$host" "$port" $((start_at + at)) $((start_at + at + length)) >>"$log"
        if [[ $what == freeze ]]; then
            kill -STOP "$node"
            sleep_until $((start_at + at + length))
            kill -CONT "$node"
        else
            kill -KILL "$node"
            wait "$node" || true
            [[ $what == kill ]] || rm -rf "$data/cache"
            sleep_until $((start_at + at + length))
            start_node
        fi
    done
    sleep_until "$end_at"
    grep VmHWM "/proc/$node/status" || echo "the node has died"
}

run_load() {
    local urls=() waiting=("${nodes[@]}") late
    while :; do
        late=$(printf '%s\n' "${waiting[@]}" |
            xargs -P 64 -I{} sh -c 'curl -fs -m 2 --noproxy "*" -o /dev/null "http://$1:$2/readyz" || echo "$1"' - {} "$port")
        [[ -n $late ]] && ((EPOCHSECONDS < start_at - ready_by)) || break
        mapfile -t waiting <<<"$late"
        sleep 1
    done
    for name in "${nodes[@]}"; do
        grep -qxF "$name" <<<"$late" || urls+=("$name")
    done
    echo "${#urls[@]} of ${#nodes[@]} nodes were ready $((start_at - EPOCHSECONDS)) s before the start"
    ((${#urls[@]} > 0))
    "$bin/tidewrack-harness" fleet --urls "$(list "http://%s:$port" "${urls[@]}")" \
        --store-urls "$(list "http://%s:$store_port" "${stores[@]}")" --index "$index" --count "${#loads[@]}" \
        --start-at "$start_at" --seconds "$seconds" --out "$out/$host.json" "${fleet_args[@]}" &
    wait $!
}

if is_among "${stores[@]}"; then
    role=store
elif is_among "${nodes[@]}"; then
    role=node
elif is_among "${loads[@]}"; then
    role=load
else
    exit 0
fi
mkdir -p "$out" "$data"
log=$out/$host.tsv
data=$(mktemp -d "$data/run.XXXXXX")
exec >>"$out/$host.log" 2>&1
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$data"' EXIT
record_cpu "$role" &
"run_$role"
