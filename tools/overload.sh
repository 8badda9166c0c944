#!/usr/bin/env bash
# Overloads three replicas, each of which has half a core after the warm-up. Their compiler threads
# stay unconfined, because a long-running replica has compiled its code. Needs Linux and 8 cores.
#
# Usage: tools/overload.sh OUTPUT_DIRECTORY [BENCH_OPTION...]
# Variables: SUNLOG (the command), BASE_PORT, and for another layout LEADER_CORE, FOLLOWER_CORE
# and OTHER_CORES (a range).
set -euo pipefail

output_directory=$(realpath -m "${1:?OUTPUT_DIRECTORY is missing}")
shift
cd "$(dirname "$0")/.."
read -ra sunlog <<<"${SUNLOG:-./sunlog}"
cluster_directory=$output_directory/cluster
leader_core=${LEADER_CORE:-0}
follower_core=${FOLLOWER_CORE:-1}
other_cores=${OTHER_CORES:-2-$(($(nproc) - 1))}
mkdir "$output_directory"

# Usage: confine_process PID CORES
confine_process() {
  python3 -c 'import contextlib, pathlib, os, sys
cores, other_cores = ([int(core) for core in argument.split("-")] for argument in sys.argv[2:])
for task in pathlib.Path("/proc", sys.argv[1], "task").iterdir():
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        allowed = other_cores if "Compiler" in (task / "comm").read_text() else cores
        os.sched_setaffinity(int(task.name), range(allowed[0], allowed[-1] + 1))' "$@" "$other_cores"
}

get_replica_pid() {
  python3 -c 'import json, sys
print(next(r for r in json.load(sys.stdin)["replicas"] if r["id"] == sys.argv[1])["pid"])' \
    "$1" <"$cluster_directory/cluster.json"
}

trap '[[ -z ${busy_loop_pid:-} ]] || kill "$busy_loop_pid"; "${sunlog[@]}" cluster down --dir "$cluster_directory"' EXIT
SUNLOG_REPLICA_JAVA_OPTIONS="-XX:ActiveProcessorCount=1 ${SUNLOG_REPLICA_JAVA_OPTIONS:-}" \
  "${sunlog[@]}" cluster up --dir "$cluster_directory" --topology "$PWD/topologies/three.yaml" \
  --set leases=true ${BASE_PORT:+--base-port "$BASE_PORT"} >/dev/null

progress_log=$output_directory/progress.log
SUNLOG_JAVA_OPTIONS="-Xms7g -Xmx10g ${SUNLOG_JAVA_OPTIONS:-}" "${sunlog[@]}" bench --dir "$cluster_directory" \
  --workload "$PWD/workloads/gateway-overload.yaml" --out "$output_directory/bench" "$@" 2>"$progress_log" &
bench_pid=$!
until grep -qs "running the load" "$progress_log" || ! kill -0 $bench_pid; do
  sleep 0.2
done
sleep 28
# A busy loop takes the other half of Tokyo's core. The kernel shares it equally between sessions.
setsid taskset --cpu-list "$leader_core" sh -c 'while :; do :; done' &
busy_loop_pid=$!
confine_process "$(get_replica_pid tokyo-1)" "$leader_core"
confine_process "$(get_replica_pid seoul-1)" "$follower_core"
confine_process "$(get_replica_pid virginia-1)" "$follower_core"
confine_process $bench_pid "$other_cores"
wait $bench_pid
