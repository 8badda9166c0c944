# Journal

Each entry records one decision or one bug: the problem, the options, the numbers and the wrong guesses.
An entry describes the code of its own time, and a later one can replace its design. [`docs/`](../docs) describes the present.
[The system tests' entry](system-tests.md) names the replacement of each script in the former `tools/reproductions`.

- [Performance of the main job](#performance-of-the-main-job)
- [Replication and execution](#replication-and-execution)
- [Elections and failover](#elections-and-failover)
- [Reads, grants and clocks](#reads-grants-and-clocks)
- [Gateways, admission and overload](#gateways-admission-and-overload)
- [The controller and settings](#the-controller-and-settings)
- [Storage and snapshots](#storage-and-snapshots)
- [Rollbacks, lost disks and identity](#rollbacks-lost-disks-and-identity)
- [Backup, restore and recovery](#backup-restore-and-recovery)
- [The change feed](#the-change-feed)
- [The inventory and manifests](#the-inventory-and-manifests)
- [Interfaces, clients and examples](#interfaces-clients-and-examples)
- [Deployment, upgrades, security and monitoring](#deployment-upgrades-security-and-monitoring)
- [Test tools](#test-tools)
- [Reviews and independent tests](#reviews-and-independent-tests)

## Performance of the main job

- [A million operations a second on machines of 8 cores](a-million-on-eight-cores.md)
- [A sale's opening at a million operations a second](surge.md)
- [An opening at 200,000 operations a second](opening-roofline.md)
- [A restart of all replicas, and a region's return, at the peak](restart-under-load.md)
- [Baseline](baseline.md)
- [Batches from the socket to the gateway](client-loops.md)
- [CPU time at the design rate](design-rate-cpu.md)
- [Figures after grants, conditional commit, admission and paging](figures-after-grants-and-conditional-commit.md)
- [Figures after the speed changes](figures-after-the-speed-changes.md)
- [Figures of 0.1.0](figures-of-0-1-0.md)
- [Figures of the grown system](figures-of-the-grown-system.md)
- [Measuring SOFAJRaft and etcd fairly](peer-baselines.md)
- [One thread for the protocol and the replica sockets](event-loop.md)
- [Replicas of 4 and 8 cores at their limit](four-cores-at-the-limit.md)
- [Replicas outside a sale wake less often](peripheral-replicas.md)
- [Roofline of a write and a read](roofline.md)
- [Sessions as bytes in their pages](sessions-in-pages.md)
- [Single requests: their cost, and callers that retry at once](single-requests.md)
- [The baseline, the current system and SOFAJRaft, compared](comparisons.md)
- [The collector, the heap and the compiler](collector.md)
- [The main job after the redesigns](main-job-after-the-redesigns.md)
- [The main job on separate machines](separate-machines.md)
- [The other interfaces after the batched data path](interface-costs.md)
- [The transport's bytes and CPU time](transport-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [The loss of a region on machines of 4 cores](region-loss-on-four-cores.md)
- [Where the time goes at 500,000 operations a second](time-at-500000-a-second.md)
- [Why the main job's CPU time rose by a quarter](cpu-after-grants.md)
- [The main job after the fixes since 0.1.0](main-job-after-the-fixes-since-0-1-0.md)

## Replication and execution

- [Overlapping the cache misses of writes](apply-prefetching.md)
- [A batch of commands as one log entry](batch-entries.md)
- [Applying writes, conflict tests and feed pages](apply.md)
- [Background transfers under limited bandwidth](background-transfers.md)
- [Conditional commit](conditional-commit.md)
- [Dead and repeated code after the redesigns](dead-code-after-the-redesigns.md)
- [Evicting a batch that is partly in the log](eviction-of-a-sliced-batch.md)
- [One owner of the state, and reads on several cores](execution-queue.md)
- [One transfer protocol](one-transfer-protocol.md)
- [Pacing](pacing.md)
- [Sending entries to each region once](regional-relay.md)
- [The core has nine layers](core-layers.md)
- [The execution thread](execution-thread.md)
- [The message codec is derived from the records](derived-codec.md)
- [Who may change the core's state](core-state-owners.md)

Bugs:

- [CRASH-21: pipelined commands with large results exhaust every replica's heap](crash-21-large-results-exhaust-heap.md)
- [CRASH-22: a commit was persisted before its term](crash-22-commit-persisted-before-its-term.md)
- [CRASH-23: a candidate sent a proposal to itself](crash-23-candidate-proposes-to-itself.md)
- [HANG-6: a catch-up fell behind if entry sizes were mixed](hang-6-catch-up-with-mixed-sizes.md)
- [HANG-7: one large entry on slow links caused a series of elections](hang-7-large-entry-on-slow-links.md)
- [HANG-21: writes wait for replicas that are far behind (partly fixed)](hang-21-quorum-far-behind.md)
- [HANG-30: a burst of slow commands stops all writes](hang-30-bursts-of-slow-commands.md)
- [HANG-36: an old gateway never answered a sliced batch](hang-36-old-gateway-misses-slices.md)
- [HANG-46: a burst of slow queries stopped a replica's protocol thread](hang-46-query-burst-stalls-replica.md)
- [HANG-53: cheap commands with large results stop other writes](hang-53-large-results-stop-other-writes.md)
- [HANG-63: a catch-up keeps a source that is slower than the log](hang-63-catch-up-keeps-slow-source.md)
- [HANG-105: seeds that miss the 10 s bound](hang-105-untraced-seeds.md)
- [HANG-110 and HANG-111: an intact former leader stopped as reverted](hang-110-snapshot-without-digest.md)
- [LOSS-14: reordered snapshot parts lost state](loss-14-reordered-parts.md)
- [LOSS-15: `min_replication_quorum` was only a target](loss-15-minimum-quorum-not-enforced.md)
- [OTHER-7: a replica was ready after a partition although it was far behind](other-7-ready-while-far-behind.md)

## Elections and failover

- [Failover at 200,000 operations a second, against 0.1.0](failover-against-0-1-0.md)
- [Failover at the peak](failover-at-the-peak.md)
- [Handoff against election](handoff-against-election.md)
- [Moves and failovers](transitions.md)
- [One failure detector, and one choice of successor](failure-detector.md)
- [Replacing a failed leader quickly](fast-election.md)
- [Slow replicas, bursts, and the return to a restarted region](slow-replicas.md)
- [The last outage rows](last-outage-rows.md)
- [The time to restart all replicas](restart-time.md)
- [Why the election quorum is constant](constant-election-quorum.md)
- [Withholding votes only while leases are on](vote-leases-only-while-on.md)

Bugs:

- [HANG-4: a leader behind a slow link was never replaced](hang-4-leader-behind-slow-link.md)
- [HANG-9: a candidate with a slow disk abandoned its own elections](hang-9-candidate-with-slow-disk.md)
- [HANG-22: slow leaders that stayed (partly fixed)](hang-22-slow-leader-stays.md)
- [HANG-24: short stalls of a restarted replica stop writes for 19 s](hang-24-stalls-prolong-verification.md)
- [HANG-25: slow return of 7 replicas after a stop of all](hang-25-restart-of-seven.md)
- [HANG-26: elections and failed requests under overload (partly fixed)](hang-26-overload-causes-elections.md)
- [HANG-27: five delays that the journal had noted (three fixed)](hang-27-five-small-delays.md)
- [HANG-32: a leader with a slow downlink stayed](hang-32-leader-with-slow-downlink.md)
- [HANG-37: a successor with a slow uplink stayed the leader](hang-37-slow-successor-stays.md)
- [HANG-38: a load above every replica's bandwidth caused elections](hang-38-overload-causes-elections.md)
- [HANG-41: a follower's slow uplink deposed healthy leaders](hang-41-follower-deposes-leaders.md)
- [HANG-58: a leader whose commits outlasted the request timeout stayed](hang-58-leader-with-late-commits-stays.md)
- [HANG-60: stalls of under a second delay an election](hang-60-short-stalls-delay-election.md)
- [HANG-64: one gateway misses the 10 s bound after a late election](hang-64-gateway-misses-bound-after-late-election.md)
- [HANG-86: one write misses the 10 s bound after a late election (the open remainder of HANG-64)](hang-86-write-is-dropped-after-late-election.md)
- [HANG-361: a restarted voter waited without end for a holder behind a black hole](hang-361-holder-behind-a-black-hole.md)
- [HANG-362: one needed voter with a slow disk made elections fail](hang-362-slow-voter.md)
- [HANG-363: a leader resigned although nobody could be elected](hang-363-resignation-without-a-successor.md)
- [HANG-374: a restart of all replicas at the peak stops writes for over 10 s](hang-374-restart-of-all-at-the-peak.md)
- [HANG-530: a restarted voter waited twice before it fetched fragments](hang-530-fragments-wait-twice.md)
- [HANG-376: a restarted voter waits for a slow holder (open)](hang-376-restarted-voter-waits.md)
- [HANG-377: six slow disks stop the commits of a healthy quorum (partly fixed)](hang-377-slow-witnesses.md)
- [HANG-445: two replicas that cannot replicate took turns as leader, without end](hang-445-leaders-that-cannot-replicate-take-turns.md)
- [HANG-446: a leader that could not replicate got a second turn](hang-446-resigned-leader-gets-a-second-turn.md)
- [HANG-261: a needless tail shared a follower's link with the leader's appends](hang-261-tail-shares-the-link-with-appends.md)
- [HANG-600: a leader did not count a voter that only it was far from](hang-600-excluded-voter-is-not-counted.md)
- [HANG-601: a leader in a crash loop won after each restart, without end](hang-601-crashing-leader-wins-again.md)
- [HANG-602: a leader with slow loads answered none of its own clients](hang-602-leader-applies-late.md)
- [HANG-603: failed leaderships and other waits add up to over 10 s](hang-603-failed-leaderships-add-up.md)
- [HANG-925: an old handoff kept the only possible winner out of an election](hang-925-stale-handoff-delays-an-election.md)
- [HANG-260: probes and resent backlogs kept slow links full](hang-260-probes-and-backlogs-fill-slow-links.md)
- [HANG-263: after a late election, a gateway sent its oldest writes first](hang-263-backlog-goes-oldest-first.md)

## Reads, grants and clocks

- [A burst of large reads](large-reads.md)
- [A forked log that continues after an installed snapshot](forked-grants-after-install.md)
- [Clock tokens and the capped clock](clock-tokens.md)
- [Comparing clocks by round trips](round-trip-clock-bounds.md)
- [How callers get and return clock tokens](clock-token-clients.md)
- [Reads with `max_staleness_ms`](stale-reads.md)
- [Regional reads without clocks](witnessed-grants.md)
- [Summaries of a large event at an opening](shared-summary-reads.md)
- [Term leases and regional leases](leases.md)
- [The read strategies](read-strategies.md)
- [Wall-clock time in the feed](wall-time.md)

Bugs:

- [CRASH-3: large reads at a gateway crash the lease holder](crash-3-regional-answers-unbounded.md)
- [CRASH-8: an altered clock token overflows the stack](crash-8-altered-clock-token.md)
- [CRASH-27: one embedded query that throws stops replicas](crash-27-query-exception-stops-replicas.md)
- [HANG-13: changing the read pin times out the reads in flight](hang-13-lease-to-quorum-pin.md)
- [HANG-23: large reads pause other clients' writes](hang-23-large-reads-pause-writes.md)
- [HANG-34: moves postpone revocation](hang-34-moves-postpone-revocation.md)
- [OTHER-56: jitter on one follower's links slows log time](other-56-jitter-slows-log-time.md)
- [OTHER-57: one slow clock lengthens every hold (impossible)](other-57-slow-peer-lengthens-holds.md)
- [OTHER-61: jitter slows log time again after a short partition](other-61-outage-disables-jitter-estimate.md)
- [WRONG-5: a scoped query misses a global command](wrong-5-global-command-missed.md)
- [WRONG-10: on an idle log, a hold regains its time, or has less than reported](wrong-10-log-time-on-an-idle-log.md)
- [WRONG-13: lease reads are stale after pauses that stop clocks](wrong-13-lease-reads-after-stopped-clocks.md)
- [WRONG-18: jumping or fast clocks end a hold early](wrong-18-fast-clocks-end-holds.md)
- [WRONG-23: a hold expires early after a peer connection times out](wrong-23-time-counted-twice.md)
- [WRONG-33: a ticket is dated too early](wrong-33-queue-counted-twice.md)
- [WRONG-65: a stalling link hides the only correct clock](wrong-65-stalled-link-hides-fast-clocks.md)
- [OTHER-384: sales open ever later while the leader is cut from five peers](other-384-old-clock-readings-delay-sales.md)
- [OTHER-392: late openings and expiries, a slow upgrade, and an evicted announcement](other-392-late-openings-and-expiries.md)
- [OTHER-401: a leader with a fast oscillator opens sales early](other-401-fast-oscillator-opens-sales-early.md)
- [OTHER-448: a replica adopted the unknown log time](other-448-unknown-log-time-adopted.md)
- [WRONG-322: an empty replacement released a grant whose witnesses still answered](wrong-322-replacement-releases-grant.md)
- [WRONG-400: after an outage, one follower's fast clock ended holds early](wrong-400-a-followers-fast-clock-ends-holds.md)
- [WRONG-491: a fast follower's gain in a partition ends a hold early](wrong-491-a-partitioned-followers-gain-is-adopted.md)

## Gateways, admission and overload

- [Capacity](capacity.md)
- [Goodput at three times the capacity](overload-goodput.md)
- [One admission rule](admission.md)
- [One credit limit and one resend rule](credit-limit.md)
- [Overload control](overload-control.md)
- [Single requests at gateways: cost, scaling and overload](edge-cost.md)
- [Watchers, retry storms and many connections on 32 cores](edge-under-load.md)
- [Stateless gateways](stateless-gateways.md)
- [The memory budget](memory-budget.md)
- [The watched sale: a paced fan-out](paced-fan-out.md)
- [When a gateway resends a write](resending.md)

Bugs:

- [CRASH-1: unread unary responses exhaust direct memory](crash-1-unread-unary-responses.md)
- [CRASH-2: stalled readers and large reads exhaust the heap](crash-2-one-memory-budget.md)
- [CRASH-4: one message of status requests exhausts the heap](crash-4-batch-of-status-requests.md)
- [HANG-8: gateways refused their only proxies](hang-8-only-proxies-refused.md)
- [HANG-10: loading evicted sessions took quadratic time](hang-10-quadratic-session-restore.md)
- [HANG-12: writes stayed refused after a disk spike](hang-12-credits-after-disk-spike.md)
- [HANG-20: a proxy drops a result of over 4 MiB](hang-20-proxy-drops-large-result.md)
- [HANG-33: a gateway kept a proxy at which every write timed out](hang-33-proxy-with-slow-uplink.md)
- [HANG-57: a last-resort proxy passed only reads and writes](hang-57-last-resort-proxy-passes-only-batches.md)
- [HANG-80: a gateway keeps a proxy that reports the timeouts itself](hang-80-proxy-timeout-is-not-recorded.md)
- [HANG-95: a gateway keeps a proxy that refuses all its requests](hang-95-gateway-keeps-refusing-proxy.md)
- [HANG-103: answered reads keep a gateway at a proxy that refuses its writes](hang-103-reads-keep-refusing-proxy.md)
- [HANG-170: plain gRPC stubs sustain an overload](hang-170-cancelled-backlog.md)
- [HANG-171: HTTPS callers sustain an overload with their handshakes](hang-171-handshake-storm.md)
- [CPU budgets for callers without a token or with a rate limit](cpu-budgets-at-the-edge.md)
- [HANG-360: a replica accepted one connection in each poll](hang-360-one-accept-per-poll.md)
- [HANG-366: a gateway's streams needed the feed's oldest record](hang-366-barrier-reads-oldest-record.md)
- [HANG-367: writes that wait for a grant make a replica refuse other events' requests](hang-367-waiting-writes-shed-other-events.md)
- [HANG-368: a gateway keeps a broken route, and finds none of two hops](hang-368-gateway-keeps-a-broken-route.md)
- [HANG-371: a gateway that could not verify the replicas answered `invalid`](hang-371-gateway-passes-on-untrusted-certificate.md)
- [HANG-375: costly commands without an estimate stop writes for minutes](hang-375-costly-commands-without-an-estimate.md)
- [HANG-378: 100,000 watchers delay the sale, and overload misses its targets](hang-378-watchers-delay-the-sale.md)
- [HANG-421: a running gateway ignored the addresses of moved replicas](hang-421-gateway-ignores-moved-replicas.md)
- [HANG-455: a gateway's burst of seat streams times out as a whole](hang-455-gateway-opens-all-streams-at-once.md)
- [OTHER-381: a caller that left failed other callers' `GetEvent`](other-381-leaving-caller-fails-shared-read.md)
- [OTHER-412: a draining gateway failed requests that it had accepted](other-412-gateway-drain-ends-early.md)
- [OTHER-487: a drain drops the requests of paused connections](other-487-drain-drops-paused-requests.md)
- [SECURITY-340: four connections without a token stopped a replica's sales](security-340-flood-without-a-token.md)
- [SECURITY-341: the reads of cancelled seat streams filled the heap](security-341-cancelled-streams-keep-reading.md)
- [SECURITY-342: one small read ended a gateway's shared upstream stream](security-342-one-read-ends-shared-stream.md)
- [SECURITY-343: stalled HTTPS watchers exhausted direct memory](security-343-snapshots-wait-in-tls-handler.md)
- [SECURITY-344: costly requests counted like cheap ones](security-344-work-before-the-charge.md)
- [WRONG-320: a gateway ran an acknowledged change again](wrong-320-gateway-repeats-change.md)
- [WRONG-321: a gateway reported a change or a recovery that took effect as failed](wrong-321-gateway-reports-success-as-failure.md)

## The controller and settings

- [A pin that clears its setting, and `log --from` reading the oldest entry](cli-pins-and-log-start.md)
- [Choosing grants, and announced sales](controller-grants.md)
- [Cluster-wide settings live only in the log](settings-in-the-log.md)
- [Openings: when the leader arrives](sale-openings.md)
- [Operators' changes are session writes with an expected revision](operator-changes-as-session-writes.md)
- [The controller's decision rule](controller-decision-rule.md)
- [The slowest sale as the objective](slowest-sale-objective.md)
- [Tickets for operators' changes](operator-tickets.md)

Bugs:

- [LOSS-7: election erases announcements](loss-7-election-erases-announcements.md)
- [LOSS-25: an announcement from before the upgrade was lost](loss-25-announcement-before-upgrade.md)
- [OTHER-1: rolling edit alternates leader](other-1-rolling-edit-alternates-leader.md)
- [OTHER-2: replaced pin returns](other-2-replaced-pin-returns.md)
- [OTHER-8: late announcement](other-8-late-announcement.md)
- [OTHER-9: move to present leader](other-9-move-to-present-leader.md)
- [OTHER-17: isolated region counts as idle](other-17-isolated-region-counts-as-idle.md)
- [OTHER-22: edit excludes pinned leader](other-22-edit-excludes-pinned-leader.md)
- [OTHER-24: the leader alternated between the builds](other-24-leader-flaps-between-builds.md)
- [OTHER-58: the later of two changes is refused (open)](other-58-later-change-is-refused.md)
- [OTHER-62: a `SetPolicy` without a ticket times out over a round trip of 2 s (open)](other-62-pin-times-out-over-two-seconds.md)
- [WRONG-7: change undoes later one](wrong-7-change-undoes-later-one.md)
- [WRONG-24: pin lost in rolling edit](wrong-24-pin-lost-in-rolling-edit.md)
- [WRONG-28: a queued change undoes a later one](wrong-28-queued-ticket.md)
- [WRONG-29: a pin before a rollout's first restart is lost](wrong-29-pin-before-first-restart.md)
- [WRONG-31: a deposed leader's ticket is superseded](wrong-31-ticket-of-deposed-leader.md)
- [WRONG-38: a partly applied `SetPolicy` was refused](wrong-38-partly-applied-policy-is-refused.md)
- [WRONG-43: a superseded change is refused when resent](wrong-43-superseded-copy-refused.md)
- [WRONG-44: a pin is lost in a restart of all](wrong-44-pin-lost-in-restart-of-all.md)
- [WRONG-45: a sequential change is superseded when a one-way delay begins](wrong-45-sequential-change-superseded.md)
- [WRONG-54: a resent change without a ticket undoes a later one](wrong-54-resent-change-undoes-later-one.md)
- [WRONG-62: a later edit lost to a pin on every replica](wrong-62-staged-edit-loses-to-pin.md)
- [WRONG-63: a pin missed the value with which an isolated replica ran](wrong-63-pin-misses-running-value.md)
- [WRONG-71: a directory that is renamed back after a pin loses to the pin (open)](wrong-71-renamed-back-directory-loses-to-pin.md)
- [WRONG-72: over a long round trip, a pin lost to a slightly earlier edit](wrong-72-pin-loses-to-earlier-distant-edit.md)
- [WRONG-73: an ambiguous file date keeps a pin from a replica](wrong-73-ambiguous-date-withholds-value.md)
- [OTHER-383: the controller does not see a sale whose replicas proxy](other-383-controller-misses-a-proxied-sale.md)

## Storage and snapshots

- [Loads of old events](loads-of-old-events.md)
- [Directories and backups record the state machine's name](state-machine-name.md)
- [Old orders, restarts and the disk budget](cold-reads-and-starts.md)
- [Snapshots that write only what changed](incremental-snapshots.md)
- [State on disk](state-on-disk.md)
- [The log's layout on disk](log-storage.md)

Bugs:

- [CRASH-5: a damaged snapshot with a long log exhausted the heap](crash-5-damaged-snapshot-exhausts-heap.md)
- [CRASH-20: an unread gzip trailer refused the start](crash-20-unread-trailer-refuses-start.md)
- [LOSS-2: a damaged snapshot deleted the log and the feed](loss-2-damaged-snapshot-deletes-files.md)
- [LOSS-2: damaged replicas formed an empty cluster](loss-2-empty-cluster.md)
- [LOSS-4: a corrupt end of the log counted as a torn write](loss-4-corrupt-log-end.md)
- [LOSS-17: an obsolete log segment deleted the intact log](loss-17-obsolete-segment.md)
- [LOSS-20: a restore that reads nothing is accepted](loss-20-unread-snapshot-is-accepted.md)
- [LOSS-23: a start without the snapshot erased the saved commit index](loss-23-start-erases-commit-index.md)
- [OTHER-11: the inspection did not verify every file](other-11-inspection-skips-files.md)
- [OTHER-30: a valid backup was refused if the restore closed its stream](other-30-restore-closes-its-stream.md)
- [OTHER-50: a power loss corrupts `identity`](other-50-torn-identity-version.md)
- [CRASH-350: resent writes load their events and evict none](crash-350-resent-writes-evict-nothing.md)
- [CRASH-351: the changed parts of evicted events have no bound](crash-351-unsaved-parts-without-a-bound.md)
- [CRASH-352: the default shares exceeded the volume](crash-352-shares-exceed-the-volume.md)
- [CRASH-353: writes that pass the budget](crash-353-growth-past-the-budget.md)
- [CRASH-354: concurrent reads of large events on disk end a replica](crash-354-loads-admitted-by-number.md)
- [CRASH-355: the kept results of a larger heap](crash-355-sessions-of-a-larger-heap.md)
- [CRASH-357: no peer stored the damaged event's version](crash-357-damaged-event-of-another-version.md)
- [CRASH-480: a spill filled the volume](crash-480-spill-fills-the-volume.md)
- [CRASH-481: snapshots replaced bytes faster than they copied](crash-481-copying-fell-behind.md)
- [CRASH-640: the order index kept the ids of too many events](crash-640-order-index-ids.md)
- [CRASH-641: the results kept for resends filled a small volume](crash-641-sessions-fill-the-volume.md)
- [CRASH-810: the order index filled a volume below its budget](crash-810-order-index-fills-the-volume.md)
- [HANG-190: a write that a group limits loaded all of the group's events](hang-190-group-loads-all-events.md)
- [HANG-642: transactions in a group on disk stalled the protocol thread](hang-642-group-searches-stall-the-protocol.md)
- [OTHER-643: many openings on disk stopped all expiries](other-643-openings-stop-expiries.md)
- [OTHER-840: a waiting opening or expiry was appended several times](other-840-waiting-scheduled-command-appended-twice.md)
- [OTHER-920: the feed check blamed an eviction that preceded any sign of a disk loss](other-920-eviction-before-a-disk-loss-is-known.md)
- [HANG-364: a repair was saved only after a new entry](hang-364-repair-was-not-saved.md)
- [HANG-365: a long load counts as a stalled disk](hang-365-load-counts-as-a-stall.md)
- [HANG-370: at the working set's budget, `ListBuyerOrders` times out beside any writes](hang-370-query-loses-its-events.md)
- [HANG-373: writes to events on disk delay every other write](hang-373-cold-writes-delay-a-sale.md)
- [One account of the state's heap](heap-account.md)
- [OTHER-385: the buyers' order index never shrank](other-385-order-index.md)
- [One sum for the volume](volume-budget.md)
- [HANG-706: on a small heap, a replica that fell behind stayed behind](hang-706-lagging-replica-stays-behind.md)
- [HANG-820: followers with smaller heaps fell minutes behind a leader with a larger one](hang-820-followers-with-smaller-heaps-fall-behind.md)
- [HANG-811: a reordered list of replicas was accepted](hang-811-reordered-replicas.md)

## Rollbacks, lost disks and identity

- [Continuity checks across epochs](continuity-checks-across-epochs.md)
- [Logs without an id are compared by content](comparing-anonymous-logs.md)
- [Old disks](old-disks.md)
- [One external watermark (LOSS-33, LOSS-35, LOSS-53, HANG-96)](one-external-watermark.md)
- [Outages of restarted and rolled-back voters that no design can end](restarted-and-rolled-back-voters.md)
- [The log id, epochs and the permission to bootstrap](log-id-and-epochs.md)
- [Witnesses bound the loss of a rollback](rollback-witnesses.md)

Bugs:

- [HANG-11: copied directories and one flagged replica elect no leader](hang-11-copies-wait-for-flagged-peer.md)
- [HANG-35: a restarted voter waits for a slow holder (partly fixed)](hang-35-restarted-voter-waits-for-slow-holder.md)
- [HANG-39: a holder that runs e15b2a44 blocks elections (open)](hang-39-holder-of-previous-release.md)
- [HANG-40: all replicas lag after a lost commit](hang-40-lost-commit-index-awaited.md)
- [HANG-42: a rolled-back replica blocks the election although a holder is connected](hang-42-rollback-mark-blocks-election.md)
- [HANG-49: restarted voters waited for a slow gateway's uploads](hang-49-slow-gateway-blocks-election.md)
- [HANG-55 and HANG-56: a rolled-back replica that has every entry does not vote](hang-55-hang-56-repair-needs-seven-reliable-peers.md)
- [HANG-56: a rolled-back replica does not vote as one of seven (open)](hang-56-rolled-back-replica-is-not-one-of-seven.md)
- [HANG-78: a start before the mount makes the intact directory a copy](hang-78-empty-start-makes-volume-a-copy.md)
- [HANG-79: a kill during the creation of the mark made an intact directory a copy](hang-79-killed-start-leaves-incomplete-mark.md)
- [HANG-87: a restarted voter waits for a delayed follower's uncommitted entries (open)](hang-87-restarted-voter-waits-for-delayed-follower.md)
- [HANG-88: a mark that a power loss had torn made an intact directory a copy](hang-88-torn-mark-counts-as-copy.md)
- [HANG-90: a restarted leader waits for its unsynced entries at a delayed successor (open)](hang-90-restarted-leader-waits-for-delayed-successor.md)
- [HANG-96: after a failed write of the mark, every start without a runtime directory is a copy (open)](hang-96-outdated-mark-outlasts-rejoin.md)
- [HANG-99: an interrupted tail fetch transfers the tail again](hang-99-interrupted-tail-fetch.md)
- [HANG-100: empty disks keep a removed formation if the survivor has had a recovery](hang-100-empty-disks-keep-removed-formation.md)
- [HANG-101: empty disks keep a removed formation if the survivor has lost its log segments](hang-101-empty-disks-keep-removed-formation.md)
- [HANG-102: an empty disk keeps a stale directory's cluster version](hang-102-empty-disk-keeps-stale-cluster-version.md)
- [HANG-104: empty disks take the term of a stale formation](hang-104-empty-disks-take-stale-term.md)
- [LOSS-3: a sale is lost although one of its holders is connected](loss-3-connected-holder.md)
- [LOSS-8: survivors without a client's entry formed an empty cluster](loss-8-survivors-form-empty-cluster.md)
- [LOSS-10: a returning holder truncates the last copy of a lost sale](loss-10-returning-holder-truncates.md)
- [LOSS-12: two holders are dead, and the third is rolled back without evidence](loss-12-rollback-without-evidence.md)
- [LOSS-24: a log transfer makes its holder count as failed](loss-24-transfer-silences-holder.md)
- [LOSS-31: the repair of a rollback counts a wiped holder](loss-31-repair-counts-unreliable-peers.md)
- [LOSS-32: a longer snapshot of an abandoned history passes the mark](loss-32-longer-snapshot-passes-mark.md)
- [LOSS-33: a snapshot with an earlier `identity` passes the mark](loss-33-snapshot-with-earlier-identity.md)
- [LOSS-34: a stalled leader commits with an acknowledgement that a rollback has lost](loss-34-stalled-leader-commits-lost-acknowledgement.md)
- [LOSS-35: a rollback passes a mark whose writes keep failing (partly fixed)](loss-35-mark-writes-keep-failing.md)
- [LOSS-37: delayed heartbeats and a clock jump shorten the wait for holders](loss-37-delayed-heartbeats-shorten-holder-wait.md)
- [LOSS-930: heartbeats from before a start shortened the wait for holders](loss-930-heartbeats-from-before-the-start.md)
- [LOSS-38: a peer that installed its snapshot could not expose a forked log (partly fixed)](loss-38-installed-snapshot-has-no-digest.md)
- [LOSS-39: a stale heartbeat ended the wait for a holder](loss-39-stale-heartbeat-excludes-holder.md)
- [LOSS-42: a start without log segments lowers the mark](loss-42-start-lowers-the-mark.md)
- [LOSS-51: a rejoin in a clone made the original's intact directory a copy](loss-51-rejoin-in-clone-makes-original-a-copy.md)
- [LOSS-52: without birth times, the offline commands missed a rollback](loss-52-inspection-misses-mark-without-birth-times.md)
- [LOSS-53: a new directory hides the mark of a moved one](loss-53-reused-path-hides-mark.md)
- [LOSS-54: an invalid promotion after a rollback (suspected)](loss-54-promotion-after-flagged-starts.md)
- [OTHER-63: the inspection used the mark of an earlier disk](other-63-inspection-uses-earlier-disks-mark.md)
- [WRONG-14: a machine that is reverted with its memory gives wrong answers](wrong-14-reverted-machine.md)
- [WRONG-15: a leader counts an acknowledgement that a rollback has lost](wrong-15-lost-acknowledgement.md)
- [WRONG-27: a reverted leader is not refused after a rolling restart](wrong-27-reverted-leader-after-rolling-restart.md)
- [WRONG-41: a reverted leader's forked log passes the check after a restart](wrong-41-forked-log-passes-restart-check.md)
- [WRONG-55: a directory of another formation rejoined](wrong-55-directory-of-another-formation.md)
- [WRONG-61: a snapshot offer committed a reverted leader's forked entries](wrong-61-snapshot-offer-commits-fork.md)
- [WRONG-67: a snapshot install kept the quorums of a forked log](wrong-67-install-keeps-forked-quorums.md)
- [CRASH-358: an intact leader stopped as reverted](crash-358-intact-leader-stops-as-reverted.md)
- [CRASH-447: a repeated bootstrap stopped a learner as fenced](crash-447-repeated-bootstrap-fences-learner.md)
- [LOSS-301: `strict_restart` trusted a watermark that was rolled back too](loss-301-strict-restart-trusts-a-rolled-back-watermark.md)
- [LOSS-302: a clone replaced the original's watermark](loss-302-clone-replaces-the-watermark.md)
- [LOSS-303: a rollback without a reboot found no watermark](loss-303-watermark-evicted-or-ignored.md)
- [LOSS-312: the deletion of the delivered permit was not durable](loss-312-permit-deletion-not-synced.md)
- [LOSS-313: a copied state voted for its source](loss-313-a-copied-state-votes.md)
- [OTHER-891: the status hid the wait of an upgrade](other-891-status-hides-the-wait-of-an-upgrade.md)
- [OTHER-393: a flagged original, a damaged header, and clients that stop](other-393-clones-headers-and-old-clients.md)
- [OTHER-402: a write that was answered `session_expired` ran later](other-402-an-expired-id-runs-later.md)

## Backup, restore and recovery

- [A new index range after a recovery](recovery-index-range.md)
- [A random index range after a restore or recovery](recovery-random-range.md)
- [A recovery is refused if the state machine cannot move its commands](recovery-needs-move-command.md)
- [A recovery moves the uncertain tail instead of discarding it](recovery-moves-tail.md)
- [An offline backup exited with 0 after damage had cost entries](offline-backup-after-lost-entries.md)
- [Drains, backups and restores](maintenance.md)
- [The continuous archive](continuous-archive.md)
- [The ids of a moved tail survive a recovery](ids-survive-a-recovery.md)

Bugs:

- [CRASH-6: a restored replica that lost its log was fenced](crash-6-restored-replica-fenced.md)
- [CRASH-9: the offline backup ran out of heap](crash-9-offline-backup-heap.md)
- [CRASH-10: a recovery's term overflowed the old start index](crash-10-recovery-term-overflows-old-index.md)
- [HANG-1: a recovery with a large state never completed](hang-1-slow-recovery.md)
- [HANG-5: a restored cluster never formed if a client wrote early](hang-5-restore-with-early-write.md)
- [LOSS-13: an interrupted restore formed an empty cluster](loss-13-interrupted-restore.md)
- [LOSS-18: retention deleted entries under a running backup](loss-18-retention-during-backup.md)
- [LOSS-19: an archive continued beyond the log](loss-19-archive-beyond-log.md)
- [LOSS-22: a repeated recovery discarded surviving sales](loss-22-repeated-recovery.md)
- [LOSS-26: a recovery discarded writes from just before an orderly stop](loss-26-stop-does-not-save-commit-index.md)
- [LOSS-36: a backup omitted the retained records before a lost one](loss-36-backup-omits-retained-records.md)
- [LOSS-40: a recovery discarded a sale because of its winner's own election](loss-40-own-election-discards-sale.md)
- [LOSS-43: the offline backup exited with 0 without the records of an emptied segment](loss-43-offline-backup-misses-feed-segment.md)
- [LOSS-49: offline commands miss the unit's mark of a rolled-back directory](loss-49-offline-commands-miss-unit-mark.md)
- [OTHER-5: a restored cluster issued expired client ids](other-5-expired-ids-after-restore.md)
- [OTHER-6: a restored cluster advised and reported a recovery](other-6-restore-reports-recovery.md)
- [OTHER-38: a restored cluster was ready before it took writes](other-38-restored-cluster-ready-too-early.md)
- [OTHER-45: one unreadable sector prevented the offline backup](other-45-unreadable-sector-prevents-offline-backup.md)
- [OTHER-47: `log --backup` refused a feed with a gap at its end](other-47-backup-feed-with-final-gap.md)
- [OTHER-60: the offline commands reported damage for records that a recovery had discarded](other-60-discarded-records-count-as-damage.md)
- [WRONG-2: a recovery committed a deposed leader's tail](wrong-2-recovery-commits-deposed-tail.md)
- [WRONG-3: a recovery reused a term](wrong-3-recovery-reuses-term.md)
- [WRONG-4: a restore reissued ids](wrong-4-restore-reissues-ids.md)
- [WRONG-16: an archive continued after lost entries](wrong-16-archive-after-recovery.md)
- [WRONG-25: a recovery trusted an old disk](wrong-25-recovery-trusts-old-disk.md)
- [WRONG-30: a restored hold expires before the cluster has formed](wrong-30-restore-uses-up-holds.md)
- [WRONG-40: the dry run of a recovery named an empty disk as the best survivor](wrong-40-dry-run-names-empty-disk.md)
- [WRONG-42: a lost leader's slow wall clock moved the next recovery into the future](wrong-42-slow-leader-clock-moves-recovery.md)
- [WRONG-56: a recovery took a new formation id, and fenced nothing](wrong-56-recovery-changes-formation-id.md)
- [The archive trusts neither names nor clocks](archive-trusts-nothing.md)
- [CRASH-356: a backup kept every snapshot file](crash-356-backup-pinned-all-files.md)
- [HANG-369: a stalled HTTPS upload stopped the archive](hang-369-archive-stalled-upload.md)
- [LOSS-304: an emptied archive reported health](loss-304-archive-target-emptied.md)
- [LOSS-305: bases shared a corrupt or expired chunk](loss-305-archive-shared-damaged-chunk.md)
- [LOSS-306: the writer continued into another restore's history](loss-306-archive-other-history.md)
- [LOSS-307: pruning wrote headers that no reader accepted](loss-307-archive-malformed-headers.md)
- [LOSS-308: a wrong clock shortened or ended pruning](loss-308-archive-pruning-by-wall-clock.md)
- [LOSS-309: pruning deleted the base that a recovery's writes needed](loss-309-archive-pruning-before-fork.md)
- [LOSS-310: an error document with the status 200 counted as stored](loss-310-archive-error-in-200.md)
- [LOSS-311: two restored backups formed one cluster](loss-311-two-restores-form-one-cluster.md)
- [OTHER-264: a restore's results were dropped together](other-264-restored-results.md)
- [OTHER-387: the region, the checksum and the versions of `head`](other-387-archive-s3-details.md)
- [OTHER-388: `--verify` and `--to-time` refused what was intact](other-388-archive-false-refusals.md)
- [OTHER-440: a backup failed while the archive wrote a base](other-440-backup-beside-base.md)
- [OTHER-892: a backup failed beside a free replica](other-892-backup-fails-beside-a-free-replica.md)
- [OTHER-475: the archive's writer waited for ever for a replaced cluster](other-475-writer-waits-for-replaced-cluster.md)
- [OTHER-476: `--to-time` failed for every time after an emptied target](other-476-search-ends-in-lost-segments.md)
- [WRONG-327: one future wall time cut every later `--to-time` short](wrong-327-archive-future-wall-time.md)
- [WRONG-333: data of another program was accepted](wrong-333-unnamed-programs-share-data.md)
- [WRONG-479: `--to-time` restored later sales after clocks stepped back](wrong-479-checkpoints-step-back.md)
- [OTHER-707: an archive on a full volume never prunes](other-707-full-archive-never-prunes.md)

## The change feed

- [Compressed feed segments, and an index by key](feed-compression.md)
- [Keeping the log's history](feed-history.md)
- [Named streams](named-streams.md)
- [The change feed's consumers, retention and backups](feed-consumers.md)
- [The retention index is a log entry](retention-index.md)
- [The seat stream and its fan-out](seat-stream.md)

Bugs:

- [CRASH-7: an unreadable feed sector stopped the replica](crash-7-unreadable-feed-sector.md)
- [CRASH-26: a feed segment that could not be opened prevented every start](crash-26-unopenable-feed-segment.md)
- [CRASH-28: the retention stopped a replica on the full disk that it was freeing](crash-28-retention-stops-on-full-disk.md)
- [HANG-14: filtered feeds make no progress](hang-14-filtered-scan-unbounded.md)
- [HANG-15: a replica cut from the leader served no new feed entries](hang-15-feed-without-leader-link.md)
- [HANG-29: an upgraded, truncated feed was unreadable while a replica was down](hang-29-truncated-feed-after-upgrade.md)
- [HANG-45: feed reads stall another client's live stream](hang-45-feed-reads-delay-streams.md)
- [HANG-48: a feed record of over 4 MiB cannot be read through a peer](hang-48-large-feed-record-is-not-served.md)
- [HANG-66: a gap inside a peer's feed record was never fetched](hang-66-gap-inside-a-record.md)
- [HANG-77: a peer's unreadable detached file kept an intact one from being attached](hang-77-unreadable-peer-hides-detached-copy.md)
- [HANG-97: after a repeated recovery, the feed fails while one replica is down](hang-97-restart-forgets-skipped-indexes.md)
- [LOSS-1: a wrong wall clock deleted the change feed](loss-1-wall-clock-deletes-feed.md)
- [LOSS-9: a snapshot install discarded the last copy of a feed record](loss-9-install-discards-last-copy.md)
- [LOSS-11: replacing disks as soon as all were ready lost a feed record](loss-11-replaced-disks.md)
- [LOSS-16: another growing file displaced the feed](loss-16-other-file-displaces-feed.md)
- [LOSS-21: a temporary read error erased feed records](loss-21-read-error-erases-feed.md)
- [LOSS-27: a corrupt recovery record hid the records that the recovery kept](loss-27-corrupt-recovery-record.md)
- [LOSS-41: a nearly full feed deleted its unreadable first segment](loss-41-unreadable-prefix-expires.md)
- [LOSS-44: a detached feed segment was not synced before the snapshot](loss-44-detached-segment-not-synced.md)
- [LOSS-50: an interrupt of a reader aborts the repair of a feed segment](loss-50-interrupt-aborts-feed-repair.md)
- [LOSS-141 and OTHER-31: a small replica evicted the last copy](loss-141-eviction-before-handover.md)
- [LOSS-210: the retention index passes the records of a replica that is replaying its log](loss-210-retention-during-replay.md)
- [OTHER-23: a creation time in the future blocked the feed's expiry](other-23-future-segment-blocks-expiry.md)
- [OTHER-31: a returning replica started reads before an expired gap](other-31-stale-feed-prefix.md)
- [OTHER-35: cancelled feed streams keep their slots](other-35-cancelled-streams-keep-slots.md)
- [OTHER-36: one isolated replica turns `log_compacted` into `feed_unavailable`](other-36-compaction-reported-as-outage.md)
- [OTHER-52: a larger retention made a gap of a restore's lost range](other-52-larger-retention-reopens-lost-range.md)
- [OTHER-64: expired records count as damage after a failed write of `retained-index`](other-64-unsaved-retained-index.md)
- [WRONG-26: intact records stayed out of the feed after read errors](wrong-26-failed-attach-not-retried.md)
- [WRONG-57: an unreadable feed segment was advertised as stored](wrong-57-unreadable-segment-advertised.md)
- [HANG-372: HANG-29 is back](hang-372-truncated-feed-waits-for-an-absent-replica.md)
- [WRONG-620: a backup succeeded without retained feed records](wrong-620-backup-skips-a-retained-prefix.md)
- [LOSS-262: a restarted leader discarded its intact copy of a feed record](loss-262-former-leader-discards-its-copy.md)
- [LOSS-422: an upgrade took a missing start of the feed for expired](loss-422-upgrade-counts-a-missing-prefix-as-expired.md)
- [WRONG-329: after a point-in-time restore, a consumer exports undone sales](wrong-329-feed-gap-hides-a-restore.md)
- [WRONG-702: after a return from a restored cluster, a feed skipped every sale](wrong-702-feed-waits-for-a-restored-index.md)

## The inventory and manifests

- [A seat manifest with two readings is refused](manifest-ambiguity.md)
- [Channels, access codes, transfers and check-in](channels-and-tickets.md)
- [Checking the box office, and reading a venue's map](box-office-checks.md)
- [Groups, and a buyer's orders](groups-and-buyer-orders.md)
- [Inventory: storage, snapshots and the conflict test](inventory.md)
- [Scheduled sales](scheduled-sales.md)
- [Seat maps and the box office](box-office.md)
- [Transactions](transactions.md)

Bugs:

- [HANG-2: one buyer's orders stop all writes](hang-2-one-buyers-orders.md)
- [HANG-3: reads of a sold-out event stall replicas](hang-3-sold-out-conflict-test.md)
- [OTHER-14: one write passes the memory budget by more than 8 MiB](other-14-budget-overshoot.md)
- [OTHER-53: two kinds of valid manifest are refused](other-53-valid-manifests-are-refused.md)
- [WRONG-9: a manifest is misread in three ways](wrong-9-manifest-sums-steps-numbers.md)
- [WRONG-21: labels such as B1 escape a manifest's checks](wrong-21-prefixed-labels.md)
- [WRONG-22: ditto marks remove rows from a manifest](wrong-22-ditto-marks.md)
- [WRONG-59: manifests load wrong seats with exit code 0](wrong-59-manifest-headers-quotes-subtotals.md)
- [WRONG-328: a manifest loads seat numbers as counts, and a range as one seat](wrong-328-manifest-counts-and-ranges.md)

## Interfaces, clients and examples

- [An OpenAPI document and a TypeScript client](typescript-client.md)
- [How the client detects a dead gateway](client-failover.md)
- [HTTP/1.1: a write runs alone on its connection](http-conformance.md)
- [Interfaces and connections](interfaces.md)
- [The example checkouts after a restore](checkout-after-restore.md)

Bugs:

- [HANG-16: the Java client abandons a large response at every replica](hang-16-large-response-is-abandoned.md)
- [HANG-17: an exception from `getCommandScope` hangs a session](hang-17-scope-exception.md)
- [HANG-18: a silent second connection is never replaced](hang-18-silent-second-connection.md)
- [HANG-19: calls block after a shared event loop group has stopped](hang-19-shared-group-stops.md)
- [HANG-31: a mistyped endpoint hangs the Java client](hang-31-malformed-host.md)
- [HANG-47: a stopped event loop made its replica refuse large answers for ever](hang-47-stopped-loop-keeps-result-bytes.md)
- [HANG-59: silent busy sockets fill the HTTP client's pool](hang-59-silent-sockets-fill-http-pool.md)
- [HANG-62: pipelined embedded commands expire without a fault](hang-62-pipelined-commands-expire.md)
- [HANG-73: an upload keeps other calls on a silent connection](hang-73-upload-keeps-silent-connection.md)
- [HANG-74: the Java client abandons a response that is still arriving](hang-74-arriving-response-is-abandoned.md)
- [HANG-75: a message of 30 to 100 kB never completes at 256 kbit/s](hang-75-medium-message-circulates.md)
- [HANG-76: other connections' responses hide a silent first connection](hang-76-other-responses-hide-silent-probe-connection.md)
- [LOSS-5: a cancelled embedded command overwrites a later one](loss-5-cancelled-command-overwrites.md)
- [LOSS-6: a command exits with 0 after a failed write of its output](loss-6-output-errors-ignored.md)
- [OTHER-3: `CreateClient` ignores the retry budget](other-3-client-ids-without-budget.md)
- [OTHER-4: requests outlast their timeout](other-4-timeouts-exceeded.md)
- [OTHER-13: `--json` prints nothing for some outcomes](other-13-json-without-output.md)
- [OTHER-15: repeated query fields, and routes without a rate](other-15-repeated-fields-and-rates.md)
- [OTHER-21: Ctrl-C just after a write's response prints nothing](other-21-interrupt-after-response.md)
- [OTHER-49: a timeout on the termination future ends retries, and a listener's Error stops the node](other-49-embedded-callbacks-affect-node.md)
- [WRONG-1: repeating `resendWrite` creates two orders](wrong-1-resend-of-unsent-write.md)
- [WRONG-6: `isCaughtUp` is true on an old page](wrong-6-feed-caught-up-on-old-page.md)
- [WRONG-8: a rerun refunds an order that the shop removed](wrong-8-checkout-refunds-removed-order.md)
- [WRONG-11: an unpaired surrogate merges buyers](wrong-11-unpaired-surrogate.md)
- [WRONG-12: a repeated `seat block --section` reports a false rejection](wrong-12-resent-block-rejected.md)
- [WRONG-17: results share arrays with the state machine](wrong-17-shared-result-arrays.md)
- [WRONG-19: the body of a GET is ignored](wrong-19-get-body-ignored.md)
- [WRONG-20: a checkout refunds its charge, but leaves its hold](wrong-20-checkout-refund-leaves-hold.md)
- [WRONG-32: a stopped node reports that it is a ready leader](wrong-32-stopped-node-is-ready-leader.md)
- [WRONG-39: after a rollback by restore, the checkout keeps a lost order's charge](wrong-39-checkout-keeps-charge-after-rollback.md)
- [WRONG-58: a checkout that is rerun in another locale refunds a valid order](wrong-58-checkout-locale-changes-buyer.md)
- [WRONG-70: the checkouts refund a replacement that other replicas retain](wrong-70-checkout-trusts-one-compaction.md)
- [Which cluster a client uses](cluster-identity-in-clients.md)
- [HANG-415: moves between channels kept a large event's seat stream from loading](hang-415-channel-moves-restart-reads.md)
- [HANG-478: running clients did not follow a return or a rollback](hang-478-client-stays-with-former-cluster.md)
- [OTHER-380: gRPC seat streams were dropped every 6 s, and a gateway's heartbeats were late](other-380-seat-stream-dropped-every-6-s.md)
- [OTHER-382: `setReadSharingEnabled(false)` shared more reads](other-382-disabled-sharing-shares-more.md)
- [OTHER-477: a web page could not name its cluster](other-477-cors-refuses-cluster-header.md)
- [WRONG-323: a gateway used another cluster at a reused address](wrong-323-another-cluster-at-reused-address.md)
- [WRONG-324: the TypeScript client answered `invalid` for a write that had taken effect](wrong-324-typescript-invalid-for-repeated-write.md)
- [WRONG-325: a checkout refunds the charge of transferred tickets](wrong-325-checkout-refunds-transferred-tickets.md)
- [WRONG-326: the JavaScript checkout never refunds a lost order such as `o8-1`](wrong-326-checkout-order-id-of-a-transaction.md)
- [WRONG-330: the seat map shows sold seats as free, and no true age](wrong-330-seat-map-of-a-new-event.md)
- [WRONG-331: the command line omits check-ins and a transfer's order](wrong-331-command-line-omits-tickets.md)
- [WRONG-332: after a 304, a cache returns an old staleness and clock token](wrong-332-cached-range-has-old-staleness.md)
- [WRONG-413: the Java client listed another buyer's orders](wrong-413-lookup-matches-another-buyer.md)
- [WRONG-414: `sunlog log --stream S append TEXT` appends to no stream](wrong-414-options-before-a-subcommand.md)
- [WRONG-450: a new client without a cluster id trusts the first endpoint that answers](wrong-450-new-client-trusts-first-endpoint.md)
- [WRONG-485: the warehouse guide's remedy after a recovery skips later sales](wrong-485-warehouse-remedy-skips-a-page.md)
- [WRONG-486: a buyer keeps a ticket whose charge was refunded](wrong-486-checkout-keeps-a-refunded-ticket.md)
- [OTHER-700: refused writes to events on disk made a gateway refuse a sale](other-700-limit-refusals-slow-other-requests.md)
- [OTHER-701: without a leader, the Java client refused its own stale reads](other-701-client-refuses-stale-reads.md)
- [HANG-703: one replica's expired certificate ended every new stream](hang-703-one-refusal-ends-streams.md)
- [HANG-704: a gateway's seat streams never left a replica whose new connections hang](hang-704-new-streams-hang-at-one-replica.md)
- [WRONG-800: a resumed Java seat stream over HTTP reported index 0](wrong-800-resumed-stream-has-index-0.md)
- [HANG-802: after the GOAWAY for cancelled calls, a large response was cut off](hang-802-goaway-cuts-a-large-response.md)
- [HANG-803: on a slow link, the TypeScript client never got a large page](hang-803-typescript-copies-share-a-slow-link.md)
- [HANG-893: on a slow link, the TypeScript client never finished a large write](hang-893-typescript-copies-share-a-slow-uplink.md)
- [HANG-890: many readers of large feed pages get few from a gateway](hang-890-gateway-starves-feed-readers.md)
- [CRASH-705: 28 invalid requests of 300 kB ended a gateway](crash-705-gateway-keeps-parsed-requests.md)
- [CRASH-801: small writes of disconnected callers ended a gateway](crash-801-small-writes-of-disconnected-callers.md)

## Deployment, upgrades, security and monitoring

- [Descriptors and host names](descriptors-and-host-names.md)
- [Halving the reference, the operations pages and the guides](short-manual-reference-and-operations.md)
- [Monitoring without a cost on the request path](monitoring.md)
- [One coordinated restart instead of a rolling upgrade](coordinated-restart.md)
- [Packaging and the examples](packaging.md)
- [Shortening the protocol, concept and internals pages](short-manual-concepts-and-internals.md)
- [TLS, tokens and their cost](security.md)
- [The cluster version](cluster-version.md)
- [What an operator sees in an incident](incident-reports.md)

Bugs:

- [HANG-28: port change stops writes](hang-28-port-change-stops-writes.md)
- [HANG-98: beside peers of e15b2a44, a gap with a result over 4 MiB stays](hang-98-large-result-beside-old-peers.md)
- [OTHER-10: SIGTERM took 31 s with a stalled disk](other-10-sigterm-with-stalled-disk.md)
- [OTHER-16: the diagnosis and the dashboard make false statements](other-16-false-diagnoses.md)
- [OTHER-18: contradictions between documents](other-18-contradictions.md)
- [OTHER-19: reload applies invalid file](other-19-reload-applies-invalid-file.md)
- [OTHER-20: init accepts contradictory settings](other-20-init-accepts-contradictory-settings.md)
- [OTHER-34: the metrics omitted `unknown` outcomes](other-34-metrics-omit-unknown-outcomes.md)
- [OTHER-37: e15b2a44 called an upgraded directory malformed](other-37-old-release-calls-new-entries-malformed.md)
- [OTHER-46: a follower with a hung disk stayed ready, and failed backups](other-46-stalled-follower-stays-ready.md)
- [SECURITY-1: a caller without a token stops a replica](security-1-memory-without-a-token.md)
- [SECURITY-2: a removed token still acts](security-2-removed-token.md)
- [SECURITY-3: connections without a token take the whole cap](security-3-anonymous-connections-take-the-cap.md)
- [SECURITY-4: data files were world-readable](security-4-world-readable-files.md)
- [SECURITY-5: a browser trusts the cluster's authority for any site](security-5-authority-valid-for-any-site.md)
- [SECURITY-6: interrupted rotation](security-6-interrupted-rotation.md)
- [SECURITY-7: incomplete TLS input is outside the memory budget](security-7-incomplete-tls-input.md)
- [SECURITY-8: a removed token stayed valid while the data disk hung](security-8-stalled-disk-blocks-token-reload.md)
- [OTHER-386: outages that monitoring misses](other-386-outages-that-monitoring-misses.md)
- [OTHER-389: the image, the tarball and the npm package lack what they refer to](other-389-packages-lack-files.md)
- [OTHER-390: the dashboard names the wrong region, and a slash ends the seat map](other-390-dashboard-reason-and-map-addresses.md)
- [SECURITY-411: the documented rotation left the gateways' token valid](security-411-gateway-token-cannot-be-rotated.md)
- [OTHER-391: the manual contradicts itself](other-391-manual-overstates-promises.md)

## Test tools

- [Failures of the first complete run of the reproductions](reproduction-setup-failures.md)
- [Fuzzing the parsers](fuzzing.md)
- [New seeds after grants, conditional commit, admission and paging](campaign-after-grants-and-paging.md)
- [One suite of system tests](system-tests.md)
- [Planted bugs](planted-bugs.md)
- [Test failures after the redesigns](test-failures-after-the-redesigns.md)
- [The campaigns before 0.1.0](campaign-of-0-1-0.md)
- [The delay relay and the local cluster's JVMs](delay-relay.md)
- [The fault workloads on 8 cores](fault-workloads.md)
- [The history checker: one sweep with a lazy replay](history-checker.md)
- [The load generator](load-generator.md)
- [The simulator rejected a valid repair after a second rollback](monitor-rejects-repair-after-second-rollback.md)
- [The simulator uses the server's translation package](simulator-uses-server-translation.md)
- [What the simulator found, and what it misses](simulator-findings.md)

Bugs:

- [CHECK-1: the simulator excused losses with a connected holder](check-1-rollback-audit.md)
- [CHECK-2: the campaign's recoveries could hide bugs](check-2-disaster-phase.md)
- [CHECK-3: three gaps in the simulator's checks](check-3-simulator-excuses.md)
- [CHECK-4: changes to checks that nobody else had reviewed](check-4-unreviewed-changes.md)
- [CHECK-5: no rolling upgrade had run between two builds](check-5-rolling-upgrade.md)
- [CHECK-6: a test lost a stopped replica's port](check-6-ephemeral-test-ports.md)
- [OTHER-12: keep leader names region](other-12-keep-leader-names-region.md)
- [OTHER-33: a small `-Xmx` kept a local cluster from starting](other-33-small-heap-option-stops-local-cluster.md)
- [WRONG-64: the simulator's history check reports a correct result (no bug in the product)](wrong-64-history-check-outruns-feed.md)
- [The simulator excuses only LOSS-12's second](bounding-the-excused-loss.md)
- [The campaign's profile `outages`](campaign-profile-outages.md)
- [A large campaign of outages](large-campaign-of-outages.md)
- [Scripts for HANG-261 and HANG-263](scripts-for-hang-261-and-263.md)
- [The restore test asked a learner whether it was restored](restore-test-asked-a-learner.md)

## Reviews and independent tests

- [Independent test of the speed changes](independent-test-of-the-speed-changes.md)
- [Audit at the peak load](audit-at-the-peak.md)
- [The final check at scale](final-check-at-scale.md)
- [Final audit under load](final-audit.md)
- [Independent tests of the last fixes](independent-tests-of-the-last-fixes.md)
- [The data directory has format 5](data-directory-format-5.md)
- [Review of the last losses and of the replaced tests](review-of-the-last-losses-and-replaced-tests.md)
- [A model's review as a user](user-review.md)
- [Design review](design-review.md)
- [Independent check of 0.1.0](independent-check-of-0-1-0.md)
- [Independent check](independent-check.md)
- [Independent test of conditional commit and admission](independent-test-commit.md)
- [Independent test of grants, the index window and elections](independent-test-faults.md)
- [Independent test of identity, recovery and restore](independent-test-identity.md)
- [Independent test of retention, backups, manifests, HTTP, the codec and log time](independent-test-feed.md)
- [Independent test of the gateway](independent-test-gateway.md)
- [Independent test of the last changes before 0.1.0](independent-test-of-the-last-changes.md)
- [Independent test of the rollback rules](independent-test-rollbacks.md)
- [Independent test of the upgrade, the settings and operators' changes](independent-test-admin.md)
- [Independent test of transactions, groups, presales, streams and schedules](independent-test-sales.md)
- [Independent test of unary gRPC and of retry storms](independent-test-edge.md)
- [Independent test: outages, grants and the controller](independent-test-outages-and-controller.md)
- [Independent test: upgrades, the archive, the feed's files and transfers](independent-test-data.md)
- [Review of background execution, resending and the handoff's last commits](review-of-background-execution.md)
- [Review of the new code against its specifications and libraries](review-against-specifications.md)
- [Review of the replaced tests of settings, changes and protocol 2](review-of-replaced-settings-tests.md)
- [Review of the rows that were called impossible](review-of-impossible-rows.md)
- [Review of the tests that changed after cffc894](review-of-changed-tests.md)
- [Review of the tests that the fixes changed](review-of-tests-changed-by-the-fixes.md)
- [Reviewing the short manual](review-of-the-short-manual.md)
- [What the code assumes about its libraries and the kernel](library-assumptions.md)
- [Independent test of the gateways', clients' and archive's fixes](independent-test-of-gateway-and-archive-fixes.md)
- [An independent test of the edge's guards, the seat streams, and what shops copy](independent-test-of-the-edge-and-the-shops.md)
- [Independent test of the protocol's fixes since 0.1.0](independent-test-of-the-protocol-fixes.md)
- [Independent test of the storage fixes](independent-test-of-the-storage-fixes.md)
- [Review of the fixes of LOSS-301 to 303, 311 and 262](review-of-the-watermark-and-restore-fixes.md)
- [Independent tests around the outage fixes](independent-tests-of-the-outage-fixes.md)
- [Review of the outage fixes](review-of-the-outage-fixes.md)
- [Review of the changes since 0.1.0](review-of-the-bug-round.md)
