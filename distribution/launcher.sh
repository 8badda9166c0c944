# shellcheck shell=bash
# The JVM options of every command. The checkout's sunlog and the tarball's bin/sunlog source this.
# SUNLOG_JAVA_OPTIONS adds to them.

option_files=${BASH_SOURCE[0]%/*}/jvm

# Writes the classes of a replica's start into the archive $3, which halves the time of later starts.
# A failure leaves the output in $3.log, and the training is not repeated while that file exists.
# Usage: create_class_archive JAVA_HOME CLASS_PATH ARCHIVE
create_class_archive() {
  local archive=$3 work_directory=$3.tmp exit_code=0
  local java=(nice "$1/bin/java" "@$option_files/common.options" "@$option_files/replica.options"
    -XX:TieredStopAtLevel=1 -Xms32m -Xmx512m -cp "$2")
  # The directory is also the lock. One of this age belongs to a process that was killed.
  find "$work_directory" -maxdepth 0 -mmin +10 -exec rm -rf {} + || true
  mkdir "$work_directory" || return
  {
    "${java[@]}" "-XX:DumpLoadedClassList=$work_directory/classes" io.sunlog.cli.StartTraining "$work_directory" &&
      "${java[@]}" -Xshare:dump "-XX:SharedClassListFile=$work_directory/classes" "-XX:SharedArchiveFile=$work_directory/archive" &&
      sync "$work_directory/archive" && rm -f "${archive%/*}"/replica-*.jsa{,.log} && mv "$work_directory/archive" "$archive"
  } &> "$work_directory/log" || exit_code=$?
  # SIGHUP, SIGINT and SIGTERM come from a stop of the replica, and are no failure of the training.
  if [[ ! $exit_code =~ ^(0|129|130|143)$ ]]; then
    echo "The training ended with exit code $exit_code. Delete this file to repeat it." >> "$work_directory/log" || true
    mv "$work_directory/log" "$archive.log" || true
  fi
  rm -rf "$work_directory"
}

# Sets class_path, and divides the jars in the directory $1 into replica_jars, which form
# replica_class_path, and tooling_class_path.
find_jars() {
  local jar jar_files=("$1"/*.jar) IFS=:
  replica_jars=()
  tooling_class_path=
  for jar in "${jar_files[@]}"; do
    if [[ ${jar##*/} =~ sunlog-(bench|checker|simulator)[-.]|^software\.amazon\. ]]; then
      tooling_class_path+=${tooling_class_path:+:}$jar
    else
      replica_jars+=("$jar")
    fi
  done
  class_path="${jar_files[*]}"
  replica_class_path="${replica_jars[*]}"
}

# Prints the option for a replica's maximum heap. The file $1 has a container's memory limit in bytes.
# A small container has no other process, and the JVM needs about 250 MiB besides its heap.
choose_replica_heap() {
  local limit heap_mib
  if { read -r limit < "$1"; } 2> /dev/null && [[ $limit =~ ^[0-9]{1,15}$ ]]; then
    heap_mib=$(((limit >> 20) - 304))
    heap_mib=$((heap_mib > 1536 ? 1536 : heap_mib))
    if ((heap_mib > (limit >> 20) * 2 / 5)); then
      echo "-XX:MaxRAMPercentage=$((heap_mib * 100 / (limit >> 20)))"
      return
    fi
  fi
  echo -XX:MaxRAMPercentage=40
}

# Usage: launch_sunlog JAVA_HOME JAR_DIRECTORY MAIN_CLASS [ARGUMENT]...
launch_sunlog() {
  local java_home=$1 jars=$2 main_class=$3 java_options=("@$option_files/common.options")
  shift 3
  huge_page_mode=$(cat /sys/kernel/mm/transparent_hugepage/enabled 2> /dev/null || true)
  if [[ $huge_page_mode == *'[madvise]'* || $huge_page_mode == *'[always]'* ]]; then
    huge_pages=-XX:+UseTransparentHugePages
  else
    huge_pages=-XX:-UseLargePages
  fi
  # The benchmark's heap: from 2 GiB, which the checker needs for the main job, to 6 GiB.
  # A high rate, a backlog or the check of a longer history may grow it to a quarter of the memory.
  memory_mib=$(($(getconf _PHYS_PAGES 2> /dev/null || echo 0) * $(getconf PAGESIZE) >> 20))
  heap_mib=$((memory_mib / 8 < 2048 ? 2048 : memory_mib / 8 > 6144 ? 6144 : memory_mib / 8))
  bench_heap=("-Xms${heap_mib}m" "-Xmx$((memory_mib / 4 > heap_mib ? memory_mib / 4 : heap_mib))m")
  # The percentage follows a container's memory limit. The JVM commits the initial heap before it
  # runs any code, which can take seconds for each GiB.
  replica_heap=("$(choose_replica_heap /sys/fs/cgroup/memory.max)" -Xms32m)
  # A command that loads a replica's state may use the largest share that a replica gets.
  state_heap=-XX:MaxRAMPercentage=83
  replica_options=replica.options
  if [[ $main_class == io.sunlog.baselines.* ]]; then
    replica_options=baseline.options
  fi
  find_jars "$jars"
  if [[ $main_class == io.sunlog.cli.SunlogCommand && ${1:-} =~ ^(serve|gateway)$ ]]; then
    class_path=$replica_class_path
  else
    # The local cluster starts its replicas without these jars.
    java_options+=("-Dsunlog.toolingClassPath=$tooling_class_path")
  fi
  # An archive fits only the same runtime and jars, in the same order. systemd sets CACHE_DIRECTORY.
  if [[ $main_class == io.sunlog.cli.SunlogCommand && ${1:-} =~ ^(serve|cluster|bench)$ ]]; then
    class_archive=${CACHE_DIRECTORY:-$jars}/replica-$(
      date -ur "$java_home/lib/modules" +%s | cat - <(wc -c "${replica_jars[@]}") | cksum | cut -d ' ' -f 1).jsa
    java_options+=("-Dsunlog.classArchive=$class_archive")
    if [[ -f $class_archive ]]; then
      [[ $1 != serve ]] || java_options+=("-XX:SharedArchiveFile=$class_archive")
    elif [[ -f $class_archive.log ]]; then
      java_options+=("-Dsunlog.failedTrainingLog=$class_archive.log")
    else
      (create_class_archive "$java_home" "$replica_class_path" "$class_archive" < /dev/null &> /dev/null &)
    fi
  fi
  case ${1:-} in
    # ZGC gets no huge page option: its heap is shared memory, where they are usually disabled.
    # A heap that grows under load stalls on page faults, so it is touched at the start.
    bench) java_options+=("@$option_files/replica.options" -XX:+AlwaysPreTouch "${bench_heap[@]}") ;;
    # A replica touches its heap in the background, and grows it only with its live data.
    # Its compiled code gets huge pages, even where the JVM warns that ZGC's heap does not.
    serve | gateway) java_options+=("@$option_files/$replica_options" -XX:+ExitOnOutOfMemoryError "${replica_heap[@]}" "$huge_pages") ;;
    # The demo's load is light, and on a small machine the C2 compiler would compete with the replicas.
    demo) java_options+=(-XX:+UseZGC -XX:TieredStopAtLevel=1) ;;
    restore) java_options+=(-XX:+UseParallelGC "$state_heap" "$huge_pages") ;;
    bench-merge | check | simulate) java_options+=(-XX:+UseParallelGC -XX:MaxRAMPercentage=50 "$huge_pages") ;;
    *)
      java_options+=(-XX:+UseSerialGC -XX:-UsePerfData)
      if [[ " $* " =~ ^\ backup\ (.*\ )?--follow\  ]]; then
        # It holds no state, and may share a replica's machine.
        java_options+=(-Xms64m -Xmx768m)
      elif [[ " $* " =~ ^\ backup\ |\ --restore[\ =] ]]; then
        java_options+=("$state_heap")
      fi
      # Only the C2 compiler uses the CPU's SHA-256 instructions, which verify a backup.
      if [[ ! " $* " =~ ^\ backup\ |\ --(backup|restore)[\ =] ]]; then
        java_options+=(-XX:TieredStopAtLevel=1)
      fi
      ;;
  esac
  if [[ ${1:-} == gateway || " $* " =~ ^\ bench\ (.*\ )?--api[\ =](http|grpc)\  ]]; then
    java_options+=("@$option_files/single-request.options")
  fi
  # The JVM logs to standard output by default, which would corrupt --json. ZGC's warning about
  # vm.max_map_count concerns only the maximum heap of a large machine, which no command reaches.
  java_options+=(-Xlog:disable '-Xlog:all=warning,gc=error,pagesize=error:stderr')
  # The demo prints commands as the user would type them.
  java_options+=("-Dsunlog.command=$0")
  read -r -a extra_options <<< "${SUNLOG_JAVA_OPTIONS:-}"

  # In an ASCII locale, Java would replace each non-ASCII byte of an argument with U+FFFD.
  if [[ $(locale charmap 2> /dev/null) == ANSI_X3.4-1968 ]]; then
    export LC_ALL=C.UTF-8
  fi

  exec "$java_home/bin/java" "${java_options[@]}" ${extra_options[@]+"${extra_options[@]}"} \
    -cp "$class_path" "$main_class" "$@"
}
