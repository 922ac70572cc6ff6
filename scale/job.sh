#!/usr/bin/env bash
# The main job: history, ingest and bursts at once. It prints where the time went. See "The main job" in docs/harness.md.
#
#   scale/job.sh BIN_FOLDER full  --host NAME --stores A,B --nodes C,D --loads E,F --data FOLDER --out FOLDER [--rig FOLDER] ...
#   scale/job.sh BIN_FOLDER local --data FOLDER --out FOLDER [--rig FOLDER] ...
#
# Further options go to `tidewrack-rig job`, and replace those below.
set -euo pipefail
bin=${1:?name the folder of the programs} size=${2:?name a size}
case $size in
  # One machine's part of 100 nodes of two cores and 8 GiB, 12 stores and 18 load machines. The defaults are this job's.
  full) options=(--disk-cache 16GB) ;;
  # Every part, on about 16 cores. Each node takes as much as it does at full size.
  local) options=(--stores 2 --nodes 6 --loads 2 --port 10000 --size 3TB --teams 54 --rate 90MB --connections 1800
    --memory-limit 2GiB --disk-cache 1GB --node-arg=--cores=2) ;;
  *) echo "The sizes are full and local." >&2 && exit 2 ;;
esac
exec "$bin/tidewrack-rig" job "${options[@]}" "${@:3}"
