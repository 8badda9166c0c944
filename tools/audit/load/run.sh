#!/usr/bin/env bash
# Records requests at 45,000 a second on nine local replicas under faults, and checks the record.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 BASE_PORT OUTPUT_DIRECTORY [SEED [options of 'cluster up']]" >&2
  exit 2
fi
base_port=$1
if [[ -e $2 && -n $(ls -A "$2") ]]; then
  echo "$0: OUTPUT_DIRECTORY $2 is not empty" >&2
  exit 2
fi
mkdir -p "$2"
output_directory=$(cd "$2" && pwd)
rate=${AUDIT_RATE:-45000}
seed=${3:-$RANDOM}
cd "$(dirname "${BASH_SOURCE[0]}")/../../.."

# This builds the checkout if needed, and names its JDK and jars.
./sunlog --version
properties=$(SUNLOG_JAVA_OPTIONS=-XshowSettings:properties ./sunlog --version 2>&1)
java_home=$(sed -n 's/^ *java.home = //p' <<< "$properties")
jars=$(dirname "$(sed -n 's/^ *java.class.path = //p' <<< "$properties")")
"$java_home/bin/javac" -proc:none -cp "$jars/*" -d "$output_directory/classes" tools/audit/load/*.java
java=("$java_home/bin/java" @distribution/jvm/common.options -cp "$output_directory/classes:$jars/*")

# Keeps the record, the report and the replicas' logs.
delete_clusters() {
  local directory
  for directory in "$output_directory"/{cluster,restored-*}; do
    if [[ -f $directory/state.json ]]; then
      ./sunlog cluster down --dir "$directory" > /dev/null
      rm -rf "$directory"/{data,copies}
    fi
  done
}
trap delete_clusters EXIT

# One core is left to the recorder. On so few cores, the C2 compilers of restarted replicas would
# take the CPU time that the load needs.
cluster_cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[1:], sep=",")')
export SUNLOG_REPLICA_JAVA_OPTIONS=${SUNLOG_REPLICA_JAVA_OPTIONS--XX:TieredStopAtLevel=1 -XX:+UseTransparentHugePages}

echo "commit $(git describe --always --dirty --exclude '*'), seed $seed, rate $rate, options: ${*:4}" | tee "$output_directory/report.txt"
"${java[@]}" -XX:+UseZGC -Xms3g -Xmx4g "-DclusterCores=$cluster_cores" "-DrequestsPerSecond=$rate" \
  Recorder "$base_port" "$output_directory" "$seed" "${@:4}" 2>&1 |
  tee "$output_directory/recorder.log"
"${java[@]}" -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms16g -Xmx16g Checker "$output_directory/record.zst" |
  tee -a "$output_directory/report.txt"
