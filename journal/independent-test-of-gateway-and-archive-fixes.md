# Independent test of the gateways', clients' and archive's fixes

An independent tester (a model) ran 2a285676 on three replicas without TLS, as real processes, and then fixed its finds.

## Finds

[WRONG-479](wrong-479-checkpoints-step-back.md), [HANG-478](hang-478-client-stays-with-former-cluster.md), [OTHER-475](other-475-writer-waits-for-replaced-cluster.md), [OTHER-476](other-476-search-ends-in-lost-segments.md) and [OTHER-477](other-477-cors-refuses-cluster-header.md).
Each script fails before the fix, and passes without its trigger and after the fix. No other tester has reviewed these fixes.

## What ran

| Check | Result |
|---|---|
| 18 Java and TypeScript clients of 0.1.0 and of this code, directly and through a gateway of each, with orders, feeds and seat streams, through a rolling upgrade and a recovery | All resumed. Of 9,855 acknowledged orders none was missing or had a repeated id |
| The same through a restore, and a move of every replica's gRPC port | The new gateway needed its documented restart after the restore, and followed the moves. HANG-478 |
| `status`, `log`, `backup` and `leader move` of both versions against both | Exit code 0 |
| A writer of each version during the upgrade | The new one continued. 0.1.0's fell behind with a warning and a growing age, and the new one continued its archive without damage |
| 33 sequences of volume swaps, second writers on the empty target, and kills, with a base every 3 s and pruning, up to 381 MiB | The last index restored after every third. The first lead below |
| 250 MiB in SeaweedFS, with a kill, a pause of the store and an emptied bucket, after the fixes | `--to-time` was exact |
| The replicas' clocks an hour ahead or behind, across a recovery | Ahead: exact or refused. Behind: WRONG-479 |

## Replaced scripts

All three are as strict as their originals: their verdicts are unchanged, they fail on 0.1.0, and they pass on 2a285676.

| Script | Change |
|---|---|
| `gateway_change_rejected.py`, `gateway_recover_repeated.py` | The proxy drops replies from the request with an effect on, and the script fails if it never did. The originals would now drop only the reply of the preparatory request |
| `archive_verify_beside_prune.py` | Its mock sends an ETag, as S3 does |

## Leads

- Under swaps that lasted at most 150 ms, the volume once lacked four segments, although the cluster's feed had their entries. `--verify` named them, and a new base followed. The likely cause is a return between the writer's check and its write.
- `--list` gives a range the highest wall time so far, so after one fast entry a recovery's range seems to start in the future.
- A client whose only endpoint is a load balancer follows one probe that reaches a restored trial cluster. This is from reading.
- A restore onto at most half of a client's endpoints leaves that client unusable until its restart. This is from reading.
- Not tried: TLS, the rotation of the gateways' token, a real browser, overload, and nine replicas.
