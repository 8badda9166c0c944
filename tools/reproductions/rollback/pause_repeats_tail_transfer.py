#!/usr/bin/env python3
"""HANG-99: each short pause of the restarted voter queues the slow holder's remaining tail again.

The set-up is that of tail_fetch_silences_holder.py: seoul-1 fetches 4 MiB from tokyo-2 at 2 Mbit/s, which takes 17 s.
It is paused three times for 1.2 s. The outage is measured from the last pause. --control: no pauses.
"""
from concurrent.futures import ThreadPoolExecutor

from rollback import *

TAIL_KIB, MBIT_S = int(os.environ.get("TAIL_KIB", 4096)), os.environ.get("MBIT_S", "2")


def run_test():
    with tempfile.TemporaryDirectory() as runtime_directory:
        os.environ["SUNLOG_RUNTIME_DIRECTORY"] = runtime_directory
        with Cluster(["controller=false"]) as cluster:
            client = prepare_event(cluster)
            writers = [Client(cluster, LEADER) for _ in range(TAIL_KIB // 64)]
            time.sleep(2)
            snapshot = take_unexposed_snapshot(cluster)
            isolate_holders(cluster)
            with ThreadPoolExecutor(64) as executor:
                list(executor.map(lambda writer: writer.append_record(65536), writers))
            order = sell_seat(client)
            cluster.kill_replicas(*HOLDERS)
            heal_links(cluster)
            cluster.inject_link_fault("cap", SECOND_HOLDER, "--mbit-s", MBIT_S)
            snapshot.restore_files()
            delete_watermarks(REVERTED_HOLDER)
            cluster.start_replicas(SECOND_HOLDER, REVERTED_HOLDER)
            wait_until(lambda: any(peer["id"] == SECOND_HOLDER and peer["connected"] for peer in
                                   cluster.get_status(REVERTED_HOLDER).get("peers", [])), 30, "the holder's reply", 0.01)
            log_step(f"{REVERTED_HOLDER} is connected to {SECOND_HOLDER}")

            def print_statuses():
                while True:
                    statuses = [cluster.get_status(replica) for replica in cluster.ids[1:]]
                    log_step(*[f"{status.get('role', '-')[0]}{status.get('term')}:{status.get('last_index')}/{status.get('commit_index')}" for status in statuses])
                    time.sleep(4)
            threading.Thread(target=print_statuses, daemon=True).start()
            first_index = cluster.get_status(REVERTED_HOLDER)["last_index"]
            wait_until(lambda: cluster.get_status(REVERTED_HOLDER).get("last_index", 0) > first_index + 12, 60, "the transfer")
            for _ in range(0 if IS_CONTROL else 3):
                time.sleep(2.5)
                cluster.send_signal(signal.SIGSTOP, REVERTED_HOLDER)
                time.sleep(1.2)
                cluster.send_signal(signal.SIGCONT, REVERTED_HOLDER)
            start_time = time.monotonic()
            log_step("no further pause")
            poll_until(lambda: cluster.send_request("london-1", "/v1/clients", {})["outcome"] == "ok", 60)
            outage_s = time.monotonic() - start_time
            log_step(f"outage: {outage_s:.0f} s")
            print_events(cluster, SECOND_HOLDER, "ELECTION_WON", "dropping")
            return outage_s > 27 and f"no write for {outage_s:.0f} s after the last pause, although the whole tail takes 17 s"


run_scenario(run_test)
