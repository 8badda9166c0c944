#!/usr/bin/env python3
"""Counts the batches, intents and split parts in a data directory's change feed: count_split_batches.py DIRECTORY."""

import collections
import glob
import struct
import sys


def count_batches(data_directory):
    counts = collections.Counter()
    for path in glob.glob(data_directory + "/feed-[0-9]*"):
        with open(path, "rb") as source:
            content = source.read()
        offset = 8 + struct.unpack_from(">i", content)[0]
        while offset + 80 < len(content):
            payload_offset = offset + 8 + 6 + 24
            payload_offset += 9 * (content[payload_offset] == 0xFE)
            has_intent = content[payload_offset] == 0xFF
            payload_offset += 17 * has_intent
            if content[payload_offset] == 14:
                counts.update(batches=1, intents=has_intent, split_parts=content[payload_offset + 1] >> 1 & 1)
            offset += 8 + struct.unpack_from(">i", content, offset)[0]
    return dict(counts)


if __name__ == "__main__":
    print(count_batches(sys.argv[1]))
