#!/usr/bin/env python3
"""CRASH-28 under a translated locale: the retention deletes nothing on a full disk, and stops the replica. Needs `unshare -m`.

The idle replica's volume is a full tmpfs when a feed segment expires. --control: LANG=C.UTF-8.
"""
from fault_cluster import *

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})


def run_test():
    cluster = FaultCluster(3, settings={"log_retention": "10MiB", "leader": "tokyo-1"}, volume_mib=96)
    # disk_faults.c hard-links deleted files into that directory, so it must be on another volume.
    cluster.get_fault_directory = lambda _: cluster.root
    subprocess.run(["localedef", "-i", "de_DE", "-f", "UTF-8", cluster.root / "de_DE.UTF-8"], check=True)
    cluster.environment.pop("LC_ALL", None)
    cluster.environment.update(LOCPATH=str(cluster.root), LANG="C.UTF-8" if IS_CONTROL else "de_DE.UTF-8")
    with cluster:
        victim = "seoul-1"
        directory, client = cluster.get_data_directory(victim), Client(cluster, "tokyo-1")
        # The first write of retained-index waits until the volume is full.
        cluster.set_disk_fault(victim, HANG, WRITE, "retained-index")
        append_padding(cluster, "tokyo-1", 9, 4)
        while not (directory / "retained-index.tmp").exists():
            client.append_record(65536)
            time.sleep(0.2)
        time.sleep(1)
        oldest = min(directory.glob("feed-0*"))
        cluster.fill_volume(victim)
        cluster.set_disk_fault(victim, NONE)
        stopped = poll_until(lambda: not cluster.is_running(victim), 8)
        log_step("stopped", stopped, "deleted", not oldest.exists(), cluster.read_process_log(victim).splitlines()[-1][:400])
        return stopped and f"the replica stopped; the expired segment was {'kept' if oldest.exists() else 'deleted'}"


run_scenario(run_test)
