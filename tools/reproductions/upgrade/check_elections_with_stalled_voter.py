#!/usr/bin/env python3
"""B4: the leader and another replica stop while one needed voter stalls repeatedly."""
import os, sys
from mixed_cluster import *
PERIODS_MS = json.loads(os.environ.get("PERIODS_MS", "[[950,100],[950,100]]"))

def run_test():
    with MixedCluster(["leases=true"] if "--leases" in sys.argv else [], initial_build=OLD if "--old" in sys.argv else NEW) as cluster:
        client = Client(cluster, "london-1"); client.create_event()
        slow_cases = []
        for seat, (stall_ms, run_ms) in enumerate(PERIODS_MS):
            cluster.wait_until_ready(); cluster.move_leader("tokyo-1"); time.sleep(3)
            term, stop_event = cluster.get_status("london-1")["term"], threading.Event()
            def stall_voter():
                while not stop_event.is_set() and not IS_CONTROL and time.monotonic() - start < 20:
                    os.kill(cluster.pids["seoul-1"], signal.SIGSTOP); time.sleep(stall_ms / 1000)
                    os.kill(cluster.pids["seoul-1"], signal.SIGCONT); time.sleep(run_ms / 1000)
            cluster.send_signal(signal.SIGKILL, "tokyo-1", "tokyo-2"); start = time.monotonic()
            staller = threading.Thread(target=stall_voter); staller.start()
            outcome = client.order_seat(seat, "ada")["outcome"]; gap_s = time.monotonic() - start
            stop_event.set(); staller.join()
            log_step(stall_ms, run_ms, outcome, f"gap {gap_s:.1f} s, terms", cluster.get_status("london-1")["term"] - term)
            slow_cases += [(stall_ms, run_ms, round(gap_s, 1))] if gap_s > 10 else []
            cluster.start_replicas("tokyo-1", "tokyo-2")
        return slow_cases and f"gaps over 10 s: {slow_cases}"
run_scenario(run_test)
