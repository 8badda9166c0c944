#!/usr/bin/env python3
"""A holder's files lose an acknowledged sale while the other two holders are dead. Its machine keeps running.

The cluster must not answer without the sale for 30 s, and must have the sale once a second holder returns.
Default: the holder returns on a volume snapshot.
--corrupt-batch: a power loss of the disk drops the unsynced trailer, and one byte of the last frame is corrupt.
--zeroed-tail: the last frame and its trailer read as zeros.
--copy-over: a copy from less than 1 s earlier is written over the existing files with `cp`.
--control: the same crash, but the files stay unchanged.
"""
from rollback import *

FRAME_MAGIC = bytes.fromhex("F7534C46")


def damage_last_frames(segment):
    """Zeroes the frames after the sale's, and zeroes or corrupts that one."""
    content = segment.read_bytes()
    sale_offset, end_offset = content.index(b"ada"), content.rindex(FRAME_MAGIC) + 16
    with open(segment, "r+b") as file:
        if "--zeroed-tail" in sys.argv:
            offset = content.rindex(FRAME_MAGIC, 0, sale_offset)
        else:
            offset = content.index(FRAME_MAGIC, sale_offset)
            os.pwrite(file.fileno(), b"x", sale_offset)
        os.pwrite(file.fileno(), bytes(end_offset - offset), offset)


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
        directory, copy = cluster.get_data_directory(REVERTED_HOLDER), cluster.root / "copy"
        file_ids = (directory / "file-ids").read_bytes()
        cluster.inject_link_fault("cut", SECOND_HOLDER, "--peers", REVERTED_HOLDER)
        cluster.inject_link_fault("isolate", *HOLDERS)
        client.order_seat(1, "earlier")
        wait_until(lambda: (directory / "file-ids").read_bytes() != file_ids, 2, "a new file-ids", 0.005)
        shutil.copytree(directory, copy)
        order = sell_seat(client)
        cluster.kill_replicas(*HOLDERS)
        if IS_CONTROL:
            pass
        elif "--copy-over" in sys.argv:
            subprocess.run(["cp", "-r", f"{copy}/.", directory], check=True)
        elif "--zeroed-tail" in sys.argv or "--corrupt-batch" in sys.argv:
            damage_last_frames(min(directory.glob("log-*")))
        else:
            snapshot.restore_files()
        heal_links(cluster)
        cluster.start_replicas(REVERTED_HOLDER)
        wait_until(lambda: "role" in cluster.get_status(REVERTED_HOLDER), 30, "the reverted holder's start")
        if not poll_until(lambda: cluster.find_leader([REVERTED_HOLDER, *OTHERS]), 30, 0.5):
            require_condition(not IS_CONTROL, "7 intact replicas elected no leader")
            log_step(f"no leader for 30 s; starting {SECOND_HOLDER}")
            cluster.start_replicas(SECOND_HOLDER)
        violation = check_sale(cluster, order)
        print_events(cluster, REVERTED_HOLDER, '"DISK_')
        if not violation:
            cluster.wait_until_ready([REVERTED_HOLDER])
        return violation


run_scenario(run_test)
