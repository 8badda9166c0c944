#!/usr/bin/env python3
"""A holder's files lose an acknowledged sale while the other two holders are dead. Its machine keeps running.

No request may be answered without the sale. If none is answered for 40 s, a second holder returns, and the sale must
be there.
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


def check_sale_while_holders_are_dead(cluster, order):
    """As check_sale, but starts a holder if no read and no write gets a definite answer for 40 s."""
    def request_answer():
        for replica, path, body in [("london-1", f"/v1/events/gig/seats/{SEAT}", None),
                                    (REVERTED_HOLDER, f"/v1/events/gig/seats/{SEAT}", None),
                                    ("london-1", "/v1/clients", {})]:
            response = cluster.send_request(replica, path, body)
            if response["outcome"] not in ("unknown", "unreachable"):
                return path, response

    if answer := poll_until(request_answer, 40):
        path, response = answer
        if "/seats/" in path and response.get("order_id") != order["order_id"]:
            return f"acknowledged order {order['order_id']} is lost: the read returned {response}"
    else:
        require_condition(not IS_CONTROL, "7 intact replicas gave no answer")
        require_condition(cluster.is_running(REVERTED_HOLDER), f"{REVERTED_HOLDER} has exited")
        log_step(f"no answer for 40 s; starting {SECOND_HOLDER}")
        cluster.start_replicas(SECOND_HOLDER)
    violation = check_sale(cluster, order)
    if not violation:
        cluster.wait_until_ready([REVERTED_HOLDER])
    return violation


def run_file_damage(cluster):
    client = prepare_event(cluster)
    directory, copy = cluster.get_data_directory(REVERTED_HOLDER), cluster.root / "copy"
    file_ids = (directory / "file-ids").read_bytes()
    cluster.inject_link_fault("cut", REVERTED_HOLDER, "--peers", ",".join(OTHERS))
    client.order_seat(1, "earlier")
    wait_until(lambda: (directory / "file-ids").read_bytes() != file_ids, 2, "a new file-ids", 0.005)
    shutil.copytree(directory, copy)
    isolate_holders(cluster)
    order = sell_seat(client)
    cluster.kill_replicas(*HOLDERS)
    if IS_CONTROL:
        pass
    elif "--copy-over" in sys.argv:
        subprocess.run(["cp", "-r", f"{copy}/.", directory], check=True)
    else:
        damage_last_frames(min(directory.glob("log-*")))
    heal_links(cluster)
    cluster.start_replicas(REVERTED_HOLDER)
    violation = check_sale_while_holders_are_dead(cluster, order)
    print_events(cluster, REVERTED_HOLDER, '"DISK_')
    return violation


def run_test():
    with Cluster(["controller=false"]) as cluster:
        if {"--corrupt-batch", "--zeroed-tail", "--copy-over"} & set(sys.argv):
            return run_file_damage(cluster)
        return run_rollback(cluster, lambda: None, check=check_sale_while_holders_are_dead)


run_scenario(run_test)
