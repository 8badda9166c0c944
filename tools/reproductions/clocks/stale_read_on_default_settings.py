"""Freezes a Java caller and Tokyo's two replicas on default settings, sells a seat elsewhere, and reads it in Tokyo.

Each trial first gives the cluster 60 s of reads to start using a lease, and runs whether or not it does.
Any lease read is a bug too, because a trial can miss the stale read that it allows.
With --control the same processes are paused, but the caller's clocks count the pause.
"""
import stale_reads
from stale_reads import *

LEASE_TIMEOUT_S = 60
lease_strategies = set()


def prepare_reads(cluster, caller, strategy, event):
    cluster.wait_until_ready()
    for _ in range(2):
        deadline, strategies = time.monotonic() + LEASE_TIMEOUT_S / 2, set()
        while strategies != {strategy} and time.monotonic() < deadline:
            cluster.move_leader("tokyo-2" if strategy == "lease" else "frankfurt-1")
            for _ in range(20):
                caller.submit_read(0, event)
            strategies = {caller.receive_response()["read_strategy"] for _ in range(20)}
            lease_strategies.update(strategies & {"lease", "regional"})
    if not any(strategies):
        raise RuntimeError(f"no read at {GATEWAY} was answered before the pause")
    log_step(f"reads before the pause used {strategies}")


def run_trials():
    stale_reads.prepare_reads = prepare_reads
    frozen = TOKYO if IS_CONTROL else ("caller", *TOKYO)
    stale_count = 0
    for strategy in "lease", "regional":
        with Cluster() as cluster:
            writer = Writer(cluster, "frankfurt-1")
            caller = JavaCaller(cluster, "application", [GATEWAY], "STREAM")
            trial = Trial(strategy=strategy, partition="through_read", frozen=frozen)
            stale_count += sum(run_trial(cluster, writer, caller, trial) for _ in range(2))
    if lease_strategies and not stale_count and not IS_CONTROL:
        return f"reads on default settings used {sorted(lease_strategies)}"
    return stale_count and f"a sold seat was read as free in {stale_count} of 4 trials"


if __name__ == "__main__":
    run_scenario(run_trials)
