#!/usr/bin/env python3
"""F2, U1, U7: after an interrupted and repeated recovery, no feed read or backup passes the first lost range while one replica is down.

--control omits the winner's restart, so one recovery suffices. The same replica stays down. REPLICA_COUNT is 9 or 3.
"""
from fault_harness import *


def run_test():
    with Cluster(topology=THREE_REPLICAS if os.environ.get("REPLICA_COUNT") == "3" else None) as cluster:
        client = Client(cluster, "tokyo-1")
        client.create_event()
        first_index = client.order_seat(1, "ada")["index"]
        time.sleep(2)
        lost, failed = cluster.ids[1:][-3:], cluster.ids[-1]
        cluster.wipe_replicas(*lost)
        cluster.kill_replicas(*cluster.ids)
        cluster.start_replicas(*cluster.ids)

        def run_command(*arguments):
            endpoints = ",".join(f"127.0.0.1:{cluster.ports[item] - 1}" for item in cluster.ids[:-1])
            result = cluster.run_cli(*arguments, "--endpoints", endpoints)
            log_step(*arguments[:2], "exit code", result.returncode, (result.stdout + result.stderr).strip())
            return result

        def confirm_recovery(timeout_s):
            wait_until(lambda: "refused" not in run_command("recover", "--confirm", "--timeout", timeout_s).stderr, 90, "an accepted confirmation")

        def find_best_survivor():
            text = wait_until(lambda: cluster.send_post("tokyo-1", "/v1/admin/recover", {"confirm": False}).get("text"), 120, "the dry run", 1)
            return text.split("log, on ")[1].split(",")[0]

        winner = find_best_survivor()
        if not IS_CONTROL:
            # Slow fsyncs stand for the transfer time of a large state.
            for replica in set(cluster.ids) - {winner}:
                cluster.set_disk_fault(replica, HANG, SYNC, "snapshot")
            confirm_recovery(6)
            wait_until(lambda: cluster.find_log_lines(winner, "INDEX_RANGE_STARTED"), 30, "the first recovery entry")
            cluster.kill_replicas(*cluster.ids)
            for replica in cluster.ids:
                cluster.set_disk_fault(replica, NONE)
            cluster.start_replicas(*cluster.ids)
            find_best_survivor()
        cluster.set_disk_fault(failed, KILL, WRITE, "snapshot")
        confirm_recovery(20)
        cluster.wait_until_ready(cluster.ids[:-1])
        require_condition(not cluster.is_running(failed), f"{failed} still runs")
        last_index = Client(cluster, "tokyo-1").order_seat(2, "bob")["index"]
        time.sleep(15)
        violations = []
        for replica in cluster.ids[:2]:
            index = first_index
            while index <= last_index:
                page = cluster.send_get(replica, f"/v1/log?from={index}")
                if page["outcome"] != "ok":
                    violations.append(f"{replica} answers from={index} with {page}")
                    break
                index = page["next_index"]
        if run_command("backup", cluster.root / "first.backup").returncode:
            violations.append(f"the backup failed; file written: {(cluster.root / 'first.backup').exists()}")
        run_command("status")
        cluster.set_disk_fault(failed, NONE)
        cluster.start_replicas(failed)
        cluster.wait_until_ready()
        run_command("backup", cluster.root / "second.backup")
        return "; ".join(violations)


run_scenario(run_test)
