#!/usr/bin/env python3
"""U6: empty disks keep the formation id of a stale directory after its removal, and `recover` is refused for ever.

One disk survives. One other replica starts on a directory of an earlier formation, which the operator then wipes.
Default: the survivor's cluster had one recovery. The empty disks meet the survivor first, and it then restarts.
--stale-first: they meet the stale directory first, and nothing restarts.
--lost-log: no earlier recovery. The survivor has its snapshot but no log segments, and nothing restarts.
--control: omits the survivor's restart, the earlier recovery (--stale-first) or the loss of the log (--lost-log).
REPLICA_COUNT: 9 by default, and at least 5.
"""
from serve_cluster import *

LOST_LOG, STALE_FIRST = "--lost-log" in sys.argv, "--stale-first" in sys.argv


def start_group(cluster, *replicas):
    cluster.start_replicas(*replicas)
    wait_until(lambda: all("term" in cluster.get_status(replica) for replica in replicas), 90, "the starts", 0.3)
    time.sleep(3)


def confirm_recovery(cluster, replica, timeout_s):
    results = []

    def attempt_recovery():
        results.append(cluster.run_cli("recover", "--confirm", "--timeout", 15, "--endpoints", cluster.get_endpoints(replica)))
        return results[-1].returncode == 0
    succeeded = poll_until(attempt_recovery, timeout_s, 2)
    log_step("recover:", len(results), "attempts;", results[-1].stdout.strip(), results[-1].stderr.strip())
    return succeeded


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 9)), settings={"controller": False}, heap="384m") as cluster:
        stale, survivor, *empty = cluster.ids
        Client(cluster, stale).create_event()
        cluster.kill_replicas(*cluster.ids)
        cluster.get_data_directory(stale).rename(cluster.get_volume(stale) / "stale")
        cluster.wipe_replicas(survivor, *empty)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        client = Client(cluster, survivor)
        client.create_event()
        order_id = client.order_seat(1, "ada")["order_id"]
        time.sleep(2)
        if LOST_LOG:
            while not cluster.find_log_lines(survivor, "SNAPSHOT_SAVED"):
                append_padding(cluster, survivor, 4, 4)
        elif not (STALE_FIRST and IS_CONTROL):
            cluster.kill_replicas(*cluster.ids)
            cluster.wipe_replicas(*empty)
            start_group(cluster, *cluster.ids)
            require_condition(confirm_recovery(cluster, survivor, 60), "the first recovery")
            cluster.wait_until_ready()
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(stale, *empty)
        (cluster.get_volume(stale) / "stale").rename(cluster.get_data_directory(stale))
        for path in list(cluster.get_data_directory(survivor).glob("log-*")) if LOST_LOG and not IS_CONTROL else ():
            path.unlink()
        first, last = (stale, survivor) if STALE_FIRST else (survivor, stale)
        start_group(cluster, first, *empty)
        start_group(cluster, last)
        if not (STALE_FIRST or LOST_LOG or IS_CONTROL):
            cluster.kill_replicas(survivor, signal_number=signal.SIGTERM)
            time.sleep(1)
            start_group(cluster, survivor)
        log_step("wiping the stale directory")
        cluster.wipe_replicas(stale)
        start_group(cluster, stale)
        if not confirm_recovery(cluster, survivor, 25):
            for replica in cluster.ids[:3]:
                log_step(replica, cluster.get_status(replica).get("diagnosis"), cluster.find_log_lines(replica, "OTHER_FORMATION")[-1:])
            require_condition(all(map(cluster.is_running, cluster.ids)), "a replica has exited")
            return "all replicas run, on one survivor and otherwise empty disks, but the recovery is refused"
        cluster.wait_until_ready()
        order = cluster.read_with_retries(stale, f"/v1/events/gig/orders/{order_id}")
        return order["outcome"] != "ok" and f"the sale is lost: {order}"


run_scenario(run_test)
