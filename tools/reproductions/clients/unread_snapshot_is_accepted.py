#!/usr/bin/env python3
"""restoreSnapshot's stream always has available() == 0, and the node accepts a restore that left bytes unread (J10).

The control reads until EOFException.
"""
import os
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario, start_embedded_replicas

KEY_COUNT = 300


def run_case(environment):
    environment.compile_java("SnapshotStreams")
    os.environ["JAVA_TOOL_OPTIONS"] = "-Drestore=" + ("eof" if IS_CONTROL else "available")
    replicas = start_embedded_replicas(environment, "SnapshotStreams")
    replicas[0].send_line(str(KEY_COUNT))
    require_condition(int(replicas[0].read_until("count")) == KEY_COUNT, "a key is missing before the restart")
    time.sleep(3)
    replicas[0].popen.stdin.close()
    replicas[0].popen.wait(30)
    restarted = environment.start_java("SnapshotStreams", environment.get_path("data-0"), 0,
                                       *range(BASE_PORT, BASE_PORT + 3))
    restarted.read_until("ready")
    restarted.send_line("0")
    key_count = int(restarted.read_until("count"))
    return key_count != KEY_COUNT and f"after a clean restart the ready replica has {key_count} of {KEY_COUNT} keys"


run_scenario(run_case)
