#!/usr/bin/env python3
"""F2, F9 (HANG-66): a gap inside a record of e15b2a44 peers is not filled if it has a result of 5 MB. --control: 3 MB."""
from embedded_gap import *

run_scenario(lambda: run_gap_test([3_000_000 if IS_CONTROL else 5_000_000] * 6))
