"""Reads the output of ExportTrace.java, and follows writes across the replicas."""

import gzip
from bisect import bisect_left
from collections import defaultdict, namedtuple
from itertools import accumulate

# ExportTrace.java's sampling. A write is followed if it starts early enough to end in the window.
PERIOD_MICROS = 7_000_000
START_WINDOW_MICROS = range(200_000, 1_200_000)
MAX_WRITE_MICROS = 700_000

Event = namedtuple("Event", "micros peer value detail")

STAGES = [
    "At the gateway, until proposed",
    "Network, gateway to leader and back",
    "At the leader, until sent to the deciding follower",
    "Network, leader to that follower and back",
    "At the follower, until its disk write starts",
    "Its write and fsync",
    "Until it acknowledges",
    "At the leader, until it announces the commit",
    "At the gateway, until applied",
    "Until the responses are encoded",
]


class Trace:
    """One replica's events, on its own clock."""

    def __init__(self, path):
        self.events = defaultdict(list)
        self.searches = {}
        with gzip.open(path, "rt") as lines:
            for line in lines:
                micros, stage, peer, value, detail = line.split(",")
                self.events[stage].append(Event(int(micros), int(peer), int(value), int(detail)))
        for events in self.events.values():
            events.sort()

    def index_by_value(self, stage, detail=None):
        """Returns the first event of `stage` for each value, among those with `detail` if given."""
        key = (stage, detail)
        if key not in self.searches:
            self.searches[key] = {
                event.value: event for event in reversed(self.events[stage]) if detail in (None, event.detail)}
        return self.searches[key]

    def find_first(self, stage, field, minimum, peer=None):
        """Returns the first event of `stage`, to or from `peer`, whose `field` reaches `minimum`."""
        key = (stage, field, peer)
        if key not in self.searches:
            events = [event for event in self.events[stage] if peer is None
                      or (event.peer >> peer & 1 if stage.endswith("_SENT") else event.peer == peer)]
            self.searches[key] = events, list(accumulate((getattr(event, field) for event in events), max))
        events, maxima = self.searches[key]
        index = bisect_left(maxima, minimum)
        return events[index] if index < len(events) else None

    def find_status(self, micros):
        statuses = self.events["STATUS"]
        return statuses[min(bisect_left(statuses, (micros,)), len(statuses) - 1)]


def estimate_offset(traces, replica, micros):
    """Returns how far `replica`'s clock is ahead of the first replica's, assuming a symmetric path."""

    def find_least_delay(sender, receiver):
        sent = traces[sender].index_by_value("HEARTBEAT_SENT")
        return min(event.micros - sent[event.value].micros for event in traces[receiver].events["HEARTBEAT_RECEIVED"]
                   if event.peer == sender and event.value in sent and abs(event.micros - micros) < PERIOD_MICROS)

    return 0 if replica == 0 else (find_least_delay(0, replica) - find_least_delay(replica, 0)) // 2


def follow_write(traces, gateway, closed, quorum_size):
    """Returns the microseconds of each of STAGES and the deciding follower, or None.

    None stands for a batch that passed a lease holder, a relay or a change of the leader. Each
    stage is a difference on one clock, or the sum of both directions of a link.
    """
    own = traces[gateway]
    number = closed.value
    leader = own.find_status(closed.micros).peer
    entry, applied, delivered = (
        own.index_by_value(stage).get(number) for stage in ("OWN_ENTRY", "BATCH_APPLIED", "BATCH_DELIVERED"))
    if leader < 0 or None in (entry, applied, delivered) or delivered.micros - closed.micros > MAX_WRITE_MICROS:
        return None
    index = entry.detail
    leading = traces[leader]
    acknowledgements = sorted(filter(None, (
        leading.find_first("ACKNOWLEDGEMENT_RECEIVED", "value", index, peer) for peer in range(len(traces)))))
    if len(acknowledgements) < quorum_size - 1:
        return None
    deciding = acknowledgements[quorum_size - 2]
    following = traces[deciding.peer]
    submitted = following.find_first("WRITE_SUBMITTED", "detail", index)
    proposed = own.index_by_value("PROPOSAL_SENT", gateway).get(number)
    if submitted is None or (proposed is None) != (gateway == leader) or (proposed and proposed.peer != 1 << leader):
        return None
    path = [
        closed,
        proposed or closed,
        leading.index_by_value("PROPOSAL_RECEIVED", gateway).get(number) if proposed else closed,
        leading.find_first("APPEND_SENT", "value", index, deciding.peer),
        following.find_first("APPEND_RECEIVED", "value", index, leader),
        submitted,
        following.find_first("WRITE_COMPLETED", "value", submitted.value),
        following.find_first("ACKNOWLEDGEMENT_SENT", "value", index, leader),
        deciding,
        leading.find_first("APPEND_SENT", "detail", index, gateway) if proposed else deciding,
        own.find_first("APPEND_RECEIVED", "detail", index, leader) if proposed else deciding,
        applied,
        delivered,
    ]
    if None in path:
        return None
    steps = [after.micros - before.micros for before, after in zip(path, path[1:])]
    stages = [steps[0], steps[1] + steps[9], steps[2], steps[3] + steps[7], *steps[4:7], steps[8], *steps[10:]]
    return (stages, deciding.peer) if min(stages) >= 0 else None


def follow_writes(traces, gateways, start_micros, end_micros, quorum_size):
    """Returns one result of follow_write, None included, for each sampled write of `gateways`."""
    results = []
    for gateway in gateways:
        for closed in traces[gateway].events["BATCH_CLOSED"]:
            if start_micros <= closed.micros < end_micros and closed.micros % PERIOD_MICROS in START_WINDOW_MICROS:
                results += [follow_write(traces, gateway, closed, quorum_size)] * closed.detail
    return results
