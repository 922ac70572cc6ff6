# Drains the members that are pod $NODES or later. Helm removes no pod unless this succeeds.
set -eu

if [ -n "${TLS_FOLDER:-}" ]; then
  export TIDEWRACK_CA_CERT="$(mktemp)"
  awk 1 "$TLS_FOLDER"/*.crt /etc/ssl/certs/ca-certificates.crt >"$TIDEWRACK_CA_CERT"
fi

if ! status=$(tidewrack status --json --retry-for 10s); then
  # An upgrade may be what mends a cluster that is down, so it goes on if DNS works and knows no pod that would be removed.
  getent hosts "$SERVICE"
  for pod in $(seq "$NODES" $((NODES + 9))); do
    if getent hosts "$POD_PREFIX$pod$POD_SUFFIX"; then
      echo "Pod $pod would be removed, and can't be drained while $TIDEWRACK_URL does not answer." >&2
      exit 1
    fi
  done
  exit 0
fi

# A drained pod that restarts is a member again, so each turn has a new status.
while true; do
  last=$(echo "$status" | grep -o "\"$POD_PREFIX[0-9]*$POD_SUFFIX:[0-9]*\"" | tr -d '"' | sort -V | tail -n 1)
  pod=${last#"$POD_PREFIX"}
  [ -n "$last" ] && [ "${pod%%[.:]*}" -ge "$NODES" ] || exit 0
  tidewrack drain "$last"
  status=$(tidewrack status --json)
done
