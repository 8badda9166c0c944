#!/usr/bin/env bash
# Loads one Tokyo gateway on four cores, and meanwhile moves the leader 168 ms away, raises the
# replication quorum to 7, and undoes both. Needs Linux.
#
# Usage: tools/distant_leader.sh OUTPUT_DIRECTORY [BENCH_OPTION...]
# Variables: SUNLOG (the command), GATEWAY_CORES (a taskset list), OTHER_CORES, BASE_PORT.
set -euo pipefail

output_directory=$(realpath -m "${1:?OUTPUT_DIRECTORY is missing}")
shift
cd "$(dirname "$0")/.."
read -ra sunlog <<<"${SUNLOG:-./sunlog}"
cluster_directory=$output_directory/cluster
mkdir "$output_directory"

get_replica_field() {
  python3 -c 'import json, sys
print(next(r for r in json.load(sys.stdin)["replicas"] if r["id"] == sys.argv[1])[sys.argv[2]])' \
    "$@" <"$cluster_directory/cluster.json"
}

if [[ -n ${OTHER_CORES:-} ]]; then
  taskset --cpu-list --pid "$OTHER_CORES" $$ >/dev/null
fi
sed 's/virginia: 148/virginia: 168/' topologies/paired.yaml >"$output_directory/topology.yaml"
trap '"${sunlog[@]}" cluster down --dir "$cluster_directory"' EXIT
"${sunlog[@]}" cluster up --dir "$cluster_directory" --topology "$output_directory/topology.yaml" \
  --set leases=true ${BASE_PORT:+--base-port "$BASE_PORT"} >/dev/null
taskset --all-tasks --cpu-list --pid "${GATEWAY_CORES:-0-3}" "$(get_replica_field tokyo-1 pid)" >/dev/null

pin_choice() {
  "${sunlog[@]}" controller pin --dir "$cluster_directory" "$@" >/dev/null
}

pin_choice --leader tokyo-1 --replication-quorum 3
progress_log=$output_directory/progress.log
"${sunlog[@]}" bench --endpoints "$(get_replica_field tokyo-1 grpc)" \
  --workload "$PWD/workloads/one-gateway.yaml" --out "$output_directory/bench" "$@" 2>"$progress_log" &
bench_pid=$!
until grep -qs "running the load" "$progress_log" || ! kill -0 $bench_pid; do
  sleep 0.2
done
sleep 9
pin_choice --leader virginia
sleep 2
pin_choice --replication-quorum 7
sleep 11
pin_choice --replication-quorum 3
sleep 2
pin_choice --leader tokyo-1
wait $bench_pid
