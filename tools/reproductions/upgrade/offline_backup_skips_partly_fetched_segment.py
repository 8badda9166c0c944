#!/usr/bin/env python3
"""U3: the offline backup omits an intact detached segment, and all earlier records, if a few of its records were fetched again.

Under writes, the newest segments become unopenable on all replicas. Each detaches at its own index, so peers supply a few records.
The operator stops all replicas, repairs the file modes and takes an offline backup of seoul-1.
--control: all replicas detach the segment at the same index, so seoul-1 fetches no record.
"""
import contextlib
import re
from fault_cluster import *

if os.geteuid() == 0 and "WITHOUT_DAC_OVERRIDE" not in os.environ:  # File modes must apply to root too.
    os.execvpe("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, *sys.argv],
               {**os.environ, "WITHOUT_DAC_OVERRIDE": "1"})


def run_test():
    with ServeCluster(3, settings={"controller": False}) as cluster:
        victim = cluster.ids[-1]
        client = Client(cluster, victim)
        client.create_event()
        for seat in range(50):
            client.order_seat(seat, "ada")

        def list_files(replica, pattern):
            return sorted(cluster.get_data_directory(replica).glob(pattern))

        def detach_segments(*replicas):
            for replica in replicas:
                list_files(replica, "feed-0*")[0].chmod(0)
            while not all(list_files(replica, "detached-feed-*") for replica in replicas):
                client.append_record(65536)
                time.sleep(0.5)

        if IS_CONTROL:
            detach_segments(*cluster.ids)
        else:
            writer = threading.Thread(target=append_padding, args=(cluster, victim, 50, 8), daemon=True)
            writer.start()
            while writer.is_alive():
                time.sleep(0.5)
                for replica in cluster.ids:
                    with contextlib.suppress(FileNotFoundError, IndexError):
                        list_files(replica, "feed-0*")[-1].chmod(0)
        append_padding(cluster, victim, 60, 4)
        wait_until(lambda: list_files(victim, "snapshot-0*"), 20, "a snapshot")
        cluster.kill_replicas(*cluster.ids)
        for path in list_files(victim, "*feed-*"):
            path.chmod(0o600)
            log_step(path.name)
        result = cluster.run_cli("backup", cluster.root / "backup", "--config", cluster.get_configuration_path(victim))
        log_step(result.returncode, result.stdout, result.stderr)
        first_index = int(re.search(r"change feed from index (\d+)", result.stdout)[1])
        return first_index > 1 and f"the backup's feed starts at {first_index}, although the directory has every record from 1"


run_scenario(run_test)
