#!/usr/bin/env python3
"""Moves the leader and changes the quorum and read strategy at random, through the admin API."""

import argparse
import asyncio
import random
import time

from transport import parse_endpoints


async def run_changes(arguments):
    generator = random.Random(arguments.seed)
    replicas = list(arguments.endpoints)
    tolerated_failures = min(2, (len(replicas) - 1) // 2)
    deadline = time.monotonic() + arguments.duration
    while time.monotonic() < deadline:
        quorum = generator.randint(tolerated_failures + 1, len(replicas) - tolerated_failures)
        path, body = generator.choice(
            [("leader", {"replica_id": generator.choice(replicas)})] * 2
            + [("policy", {"replication_quorum": quorum})] * 2
            + [("policy", {"read_strategy": generator.choice(["auto", "leader", "lease", "quorum"])})])
        endpoint = arguments.endpoints[generator.choice(replicas)]
        answer = await endpoint.send_request("/v1/admin/" + path, body, timeout_s=2)
        print(f"{time.monotonic():.2f} {body} {answer}", flush=True)
        await asyncio.sleep(generator.uniform(0, 2 * arguments.interval))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", type=parse_endpoints, required=True, help="ID=HOST:PORT,... (HTTP)")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--interval", type=float, default=1, help="mean seconds between changes")
    parser.add_argument("--seed", type=int, default=1)
    asyncio.run(run_changes(parser.parse_args()))


if __name__ == "__main__":
    main()
