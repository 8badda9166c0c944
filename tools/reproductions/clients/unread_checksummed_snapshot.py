#!/usr/bin/env python3
"""A restore that leaves its snapshot unread is accepted if snapshots end in their own CRC32C (LOSS-20 again).

The control writes no trailer; the replica then refuses to start.
"""
import os
import time

from harness import BASE_PORT, IS_CONTROL, SetupError, require_condition, run_scenario, start_embedded_replicas

KEY_COUNT = 300


def run_case(environment):
    environment.compile_java("ChecksummedKeys")
    os.environ["JAVA_TOOL_OPTIONS"] = f"-Dtrailer={not IS_CONTROL}"
    replicas = start_embedded_replicas(environment, "ChecksummedKeys")
    replicas[0].send_line(str(KEY_COUNT))
    require_condition(int(replicas[0].read_until("count")) == KEY_COUNT, "a key is missing before the restart")
    time.sleep(3)
    replicas[0].popen.stdin.close()
    replicas[0].popen.wait(30)
    restarted = environment.start_java("ChecksummedKeys", environment.get_path("data-0"), 0, *range(BASE_PORT, BASE_PORT + 3))
    try:
        restarted.read_until("ready")
    except SetupError as error:
        require_condition("unread" in str(error), str(error))
        return None
    restarted.send_line("0")
    key_count = int(restarted.read_until("count"))
    return key_count != KEY_COUNT and f"after a clean restart the ready replica has {key_count} of {KEY_COUNT} keys"


run_scenario(run_case)
