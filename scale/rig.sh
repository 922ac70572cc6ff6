#!/usr/bin/env bash
# The rig's runs for docs/scale.md, on a machine with 32 cores and 128 GB.
#
#   scale/rig.sh FOLDER 0.5TB|5TB|54TB|400TB|thousand [OPTION...]
#
# FOLDER is from `tidewrack-rig build`, and options go to `tidewrack-rig burst`.
set -euo pipefail
folder=${1:?name the folder of a rig} run=${2:?name a run}
twelve=(--nodes 12 --node-cores 0-23 --load-cores 24-31 --memory-limit 12GiB --ingest-rate 100MB)
one_team=("${twelve[@]}" --size "$run" --cold --bursts 5 --no-counts=3)
case $run in
  # All caches together hold 0.1% of the input and 64 MB a node in memory, and 1% on disk.
  0.5TB) options=("${one_team[@]}" --memory-cache 106MB --disk-cache 420MB) ;;
  # The same share, all in memory.
  5TB) options=("${one_team[@]}" --memory-cache 4.6GB --disk-cache 0) ;;
  # This is 0.14%, and all that the machine has.
  54TB) options=("${one_team[@]}" --memory-cache 6.4GB --disk-cache 0) ;;
  400TB) options=("${twelve[@]}" --size 54TB --teams 900 --ledger-groups 16 --bursts 3 --no-counts=2 --rest 90 --memory-cache 3.5GB --disk-cache 0) ;;
  # Only the 128 nodes of the team's home fill their caches.
  thousand) options=(--nodes 1000 --zones 3 --real-links --ledger-groups 16 --memory-limit 2GiB --ingest-rate 45MB --size 54TB
    --bursts 3 --no-counts --lose-zone --memory-cache 500MB --disk-cache 0 --dir /dev/shm) ;;
  *) echo "The runs are 0.5TB, 5TB, 54TB, 400TB and thousand." >&2 && exit 2 ;;
esac
exec "$(dirname "$0")/../target/release/tidewrack-rig" burst "$folder" "${options[@]}" "${@:3}"
