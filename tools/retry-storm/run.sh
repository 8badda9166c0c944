#!/usr/bin/env bash
# Runs RetryStorm against one replica that has one core, or half of it with SHARE_CORE=1. Its compiler
# threads stay unconfined, because a long-running replica has compiled its code. Needs Linux.
#
# Usage: tools/retry-storm/run.sh JAR_DIRECTORY frames|stub|pool SENDER_COUNT RATExSECONDS...
# "pool" uses TLS. Variables: SUNLOG (the command), BASE_PORT, REPLICA_CORE, OTHER_CORES (a range),
# and CONNECTIONS (of all pools together).
set -euo pipefail

jars=${1:?JAR_DIRECTORY is missing} kind=${2:?the kind of caller is missing} sender_count=${3:?SENDER_COUNT is missing}
shift 3
source_directory=$(dirname "$0")
sunlog=${SUNLOG:-$source_directory/../../sunlog}
replica_core=${REPLICA_CORE:-0}
other_cores=${OTHER_CORES:-1-$(($(nproc) - 1))}
directory=$(mktemp -d)
trap '[[ -z ${busy_loop_pid:-} ]] || kill "$busy_loop_pid"; "$sunlog" cluster down --dir "$directory/cluster" > /dev/null; rm -r "$directory"' EXIT

options=(--dir "$directory/cluster" --topology "$directory/one.yaml" ${BASE_PORT:+--base-port "$BASE_PORT"})
address_field=grpc
if [[ $kind == pool ]]; then
  options+=(--secure)
  address_field=http
fi
printf 'regions: {tokyo: 1}\nrtt_ms: {}\n' > "$directory/one.yaml"
SUNLOG_REPLICA_JAVA_OPTIONS="-XX:ActiveProcessorCount=1 -Xmx2g ${SUNLOG_REPLICA_JAVA_OPTIONS:-}" \
  taskset --cpu-list "$other_cores" "$sunlog" cluster up "${options[@]}" > /dev/null
if [[ $kind == pool ]]; then
  export SUNLOG_CA_FILE=$directory/cluster/credentials/client/ca.crt SUNLOG_TOKEN_FILE=$directory/cluster/credentials/client/write.token
fi
read -r pid address < <(python3 -c 'import json, sys
replica = json.load(sys.stdin)["replicas"][0]
print(replica["pid"], replica[sys.argv[1]].split("//")[-1])' "$address_field" < "$directory/cluster/cluster.json")

for task in /proc/"$pid"/task/*; do
  grep -qs Compiler "$task/comm" || taskset --cpu-list --pid "$replica_core" "${task##*/}" > /dev/null || true
done
if [[ -n ${SHARE_CORE:-} ]]; then
  setsid taskset --cpu-list "$replica_core" sh -c 'while :; do :; done' &
  busy_loop_pid=$!
fi
taskset --cpu-list "$other_cores" "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xmx2g -XX:+UseParallelGC \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Dio.netty.leakDetection.level=disabled \
  "-Dsenders=$sender_count" "-Dconnections=$((${CONNECTIONS:-10000} / sender_count))" \
  -cp "$jars/*" "$source_directory/RetryStorm.java" "$kind" "$address" 300 "$@"
