# HANG-706: on a small heap, a replica that fell behind stayed behind

Found by an independent tester at the peak load (a model), on real processes.

**Symptom.** Nine replicas with heaps of 512 MiB answer 450,000 operations a second, with the resident events at their limit. After one kill of the leader they answered 52,000 to 331,000 until the load ended, with a third of the CPU time idle. After a restart of all it was 35,000 to 154,000, in three of three runs. With heaps of 3 GiB they recovered.

**Cause.** A replica loads the events of the next 65,536 indexes ahead of their use. One that is current has far fewer entries than that. One that lags fills the whole range, whose events do not fit: they are skipped, or evicted before their use, and never requested again. Each is then loaded on demand, one at a time, while execution waits.

**Fix.** `PrefetchWindow` halves the range at each load on demand, down to 1,024 indexes, and examines it again. It grows by one index for 16 applied ones.
The protocol thread also no longer collects input for 1 to 3.5 ms while an entry waits for its load.

The first version examined the range again at every miss. In `ColdWritesTest`, where 180 writes alternate between large events, the repeated prefetches then delayed some beyond their timeout. So a miss counts only in a range of at least 1,024 indexes.

Pinning each prefetched event until its entry is applied would be exact. But the pager would need each load's index, and pins for entries that a new leader replaces. It was not built.

**Result: most of the collapse remains.** The cause above came from reading, and no load was traced. On 32 cores, three alternating pairs of 452303a1 and 1a8e6a1e ran `tools/system-tests/restart-on-small-heaps.yaml`. All were linearizable, and void for latency.

| | Before | After |
|---|---|---|
| Answers a second, 30 to 50 s after the kill, of 450,000 | 76,500; 35,559; 36,235 | 109,648; 135,138; 151,736 |
| Unknown outcomes, in millions of 27.6 | 21.6; 19.5; 18.5 | 17.0; 15.9; 15.8 |

`PeakLoadTest.test_small_heaps_recover_from_a_restart_at_450_000_operations_a_second` is expected to fail. It repeats that command, but has not itself been run.

**Test.** `PrefetchWindowTest` counts the loads on demand among 200,000 commands, a tenth of them for 4,000 cold units:

| Resident units | Before | After |
|---|---|---|
| 500 | 17,855 | 239 |
| 2,000 | 10,060 | 358 |

I had guessed under 200. The rest are units that are resident when the range reaches them, and evicted before their use.

## The trace
The question for a machine of 32 cores, as the collapse needs nine replicas at the peak load: where does a lagging replica's time go? The suspects are loads on demand, evictions of events that later entries need, overdue snapshots, the queue's limit of 128 KiB, the collector, and a state that has outgrown the resident limit.

The build was a9bfa54b with counters, and with a switch for each candidate that could differ between replicas. Every run is `restart-on-small-heaps.yaml`, and was linearizable, with nothing lost.
The previous run's history check ran beside most runs, at the lowest priority. Latencies are void.

### Cause
**The events in use outgrow the resident limit, and the outage starts that.** Holds pile up while requests time out. Each counts for about 410 bytes, and takes about 120: its modelled size has 256 bytes for a payment reference that it lacks.
The events of the catalog and the sale, which are all in use, then displace each other. The lower goodput presumably keeps the holds, as their purchases fail; that step was not traced.

The first run, on four replicas without a switch:

| | Before the kill (two of them) | 22 to 38 s after it |
|---|---|---|
| Holds | 2,900 | 144,000 |
| Events and indexes, MiB, of a limit of 96 | 82 | 148 |
| Resident events, of about 2,200 | All | 540 to 570 |
| Applied indexes a second | 90,000 | 25,000 |
| Loads for commands a second | 0 | 4,100 to 4,900 |
| Loaded MiB a second | 0 | 250 to 330 |
| Evictions a second | 0 | 4,600 to 5,700 |
| Of those, events that a scanned, unapplied entry needs | 0 | 1,200 to 2,100 |
| Of these, by `Probation` | 0 | 300 to 460 |
| Loads on demand a second | 0 | 260 to 290 |
| Time for which execution is suspended | 0 | 46 to 53% |
| `PrefetchWindow`'s range | 65,536 | 1,030 to 1,250 |
| Percent of a core: execution | 35 | 30 to 35 |
| The four threads of loads | 0 | 38 to 47 |
| The snapshots' thread | 3 | 5 to 7 |
| The collector | 7 to 11 | 26 to 46 |

**A second cause is the eviction of events that the next entries need.** A small load takes 0.08 ms, but each suspension takes 1.8 ms, as it passes through three threads. An event that is resident when the range reaches it is neither prefetched nor protected.

These suspects were wrong:
- No snapshot was overdue, nothing spilled, and the feed was never full, in the six traced runs that were searched for it.
- The queue's limit of 128 KiB held entries back for 3 to 6% of the time. A replica without it and without `Probation` was suspended for 51%.
- The collector caused 14 allocation stalls, of 0.4 s in all. Later runs had far more; see below.
- **The title.** With `PrefetchWindow`, these replicas were only 500 to 1,600 indexes behind. The whole cluster admitted fewer writes. Whether `LoadWindow`, `ColdWriteLimit` or the overload's detection refused them was not traced.

### Candidates
- **Holds:** the heap account omits a hold's 256 bytes. The modelled sizes, which decide results, stay.
- **Upcoming:** the scan of entries records each scope's last index, and eviction avoids such events. The *strict* form evicts them only if no other is left; the *mild* form counts them as used.
- **Wide:** the range is at least 8,192 indexes. At 1,024, execution passes its end, as up to 4,096 are queued, and those misses keep it small: about 30 a second, and 15% of the time.
- **Inline:** the executing thread loads a missing event itself. It is only an experiment, as a hung disk would then block that thread.

| Code | Answers a second, 30 to 50 s after the kill, of 450,000 | Unknown, millions | Allocation stalls of all replicas, s | Mean steal, % |
|---|---|---|---|---|
| 44b9d6f4 | 147,383; 151,054; 100,108 | 15.5; 16.3; 17.4 | 6; 9; 27 | 3; 5; 5 |
| **Holds and mild upcoming**, on 52989b1b, alternating with those | **362,125; 300,777; 422,536** | 7.7; 13.5; 5.2 | 24; 65; 14 | 4; 13; 1 |
| Holds | 239,459 | 11.9 | 65 | 12 |
| Strict upcoming | 164,102 | 14.8 | 3 | 2 |
| Holds and strict upcoming | 440,758 | 6.0 | 21 | 3 |
| Holds, strict upcoming and wide | 366,366; 363,076 | 11.3; 8.2 | 46; 29 | 8; 1 |
| Holds and inline | 299,848 | 10.3 | 39 | 4 |
| No switch, heaps of 1 GiB | 449,847 | 4.7 | 11 | 1 |

Under steal, one run of each of the first two rows had unknown outcomes before the kill: 59,372 and 662,229. The two runs with the wide range had 22 and 1,998.

Neither change suffices alone. On the same log, "holds" cut a replica's loads from 4,100 to 137 a second, but the cluster then admits more writes, and the state outgrows the limit again. "Upcoming" cuts the suspension to 4 to 9%, and leaves the loads.

**The strict form fails twice.** With the wide range, the events of the range can exceed the limit. Each eviction then passes all events three times, and takes one that is prefetched again. One replica spent 79% of its time so, and applied 138 indexes a second; a replica in Tokyo reached 45% in a run with "holds".
It also raised a sale's latency in `ColdWritesTest.writesThroughAllReplicasDelayNeitherASaleNorTheLeader` to 2.16 s, against a limit of 2, probably by evicting the sale's event before the large ones. The mild form passes that test.

### What is left
**The change below is not in the product, and HANG-706 stays open.** It was ready only after the last full test run had started. It more than doubles the goodput, but:
- None of its three runs ended without unknown outcomes, and one stayed below 80%.
- The collector is the next limit. An exact account leaves it less room: up to 474 MiB were in use after a major collection, and 510 in a traced run, against 418 to 496 before. No replica ran out of memory, but that margin needs a longer test.
- Even with heaps of 1 GiB, recovery took about 27 s.
- The mild form was not traced, nor run with the wide range, so it may share the first failure. The leader's kill and the main job were not run with it, nor a campaign of the simulator.

With it, `ColdWritesTest`, `HeapAccountTest` and the simulator's tests of paging passed, as did new tests of both parts. In those, 60,000 holds that retain 6.0 MB count for 9.4 MB instead of 24.8.
The stub pagers of `PrefetchWindowTest` and `StateLoadsTest` need a case for `recordUpcomingScope`. The diff applies to ede1deb0.

```diff
--- a/core/src/main/java/io/sunlog/core/execution/StateLoads.java
+++ b/core/src/main/java/io/sunlog/core/execution/StateLoads.java
@@ -197,2 +197,5 @@ public final class StateLoads {
         }
+        for (int slot = 0; slot < batch.getScopeCount(); slot++) {
+          pager.recordUpcomingScope(batch.getScope(slot), entry.getLastIndex());
+        }
         prefetchCommands(batch);
--- a/inventory/src/main/java/io/sunlog/inventory/EventEntry.java
+++ b/inventory/src/main/java/io/sunlog/inventory/EventEntry.java
@@ -28,2 +28,7 @@ record EventEntry(Summary summary, long length, long checksum) {
     }
+
+    /** Returns what the resident event takes of the {@link HeapAccount}. */
+    long getHeapBytes() {
+      return modelledBytes - MemoryModel.computeReservedBytes(holdCount);
+    }
   }
--- a/inventory/src/main/java/io/sunlog/inventory/EventPager.java
+++ b/inventory/src/main/java/io/sunlog/inventory/EventPager.java
@@ -72,2 +72,7 @@ record EventPager(
 
+  @Override
+  public void recordUpcomingScope(long scope, long index) {
+    store.getUpcomingScopes().recordScope(scope, index);
+  }
+
   @Override
--- a/inventory/src/main/java/io/sunlog/inventory/EventSlot.java
+++ b/inventory/src/main/java/io/sunlog/inventory/EventSlot.java
@@ -14,2 +14,3 @@ final class EventSlot {
   final String eventId;
+  final long scope;
 
@@ -30,2 +31,3 @@ final class EventSlot {
     this.eventId = eventId;
+    scope = ByteSlice.computeAsciiHash(eventId);
   }
--- a/inventory/src/main/java/io/sunlog/inventory/EventStore.java
+++ b/inventory/src/main/java/io/sunlog/inventory/EventStore.java
@@ -56,3 +56,4 @@ final class EventStore {
   private final HeapAccount account = new HeapAccount(captures);
-  private final Probation probation = new Probation(account);
+  private final UpcomingScopes upcomingScopes = new UpcomingScopes();
+  private final Probation probation = new Probation(account, upcomingScopes);
   private final EvictedChanges evictedChanges = new EvictedChanges(this, account, captures);
@@ -112,2 +113,6 @@ final class EventStore {
 
+  UpcomingScopes getUpcomingScopes() {
+    return upcomingScopes;
+  }
+
   OpenCaptures getCaptures() {
@@ -233,3 +238,3 @@ final class EventStore {
     setCatalog(pages, events);
-    evictedBytes = totals.getEventBytes();
+    evictedBytes = totals.getHeapBytes();
     paging = true;
@@ -314,3 +319,3 @@ final class EventStore {
   long getResidentBytes() {
-    return totals.getEventBytes() - evictedBytes + totals.getIndexBytes();
+    return totals.getHeapBytes() - evictedBytes + totals.getIndexBytes();
   }
@@ -358,2 +363,7 @@ final class EventStore {
 
+  private long findHeapBytes(String eventId) {
+    EventEntry.Summary summary = findSummary(eventId);
+    return summary == null ? 0 : summary.getHeapBytes();
+  }
+
   /** Returns the modelled size of the events that one query may need together. */
@@ -525,5 +535,5 @@ final class EventStore {
     makeResident(slot, new EventSlot.Resident(event, table));
-    long eventBytes = image.getEntry().summary().modelledBytes();
+    long eventBytes = image.getEntry().summary().getHeapBytes();
     evictedBytes -= eventBytes;
-    if (totals.getEventBytes() + totals.getIndexBytes() > account.getLimit()) {
+    if (totals.getHeapBytes() + totals.getIndexBytes() > account.getLimit()) {
       probation.recordLoad(slot, eventBytes);
@@ -553,3 +563,3 @@ final class EventStore {
         Set.copyOf(eventIds),
-        eventIds.stream().filter(this::needsLoad).mapToLong(this::findModelledBytes).sum());
+        eventIds.stream().filter(this::needsLoad).mapToLong(this::findHeapBytes).sum());
     evictToLimit();
@@ -560,3 +570,3 @@ final class EventStore {
     Map<String, Long> bytesById = new HashMap<>();
-    eventIds.forEach(eventId -> bytesById.put(eventId, findModelledBytes(eventId)));
+    eventIds.forEach(eventId -> bytesById.put(eventId, findHeapBytes(eventId)));
     Optional<Runnable> release;
@@ -588,4 +598,6 @@ final class EventStore {
       EventSlot slot = evictionOrder.getFirst();
-      if ((!Objects.requireNonNull(slot.resident).event().takeUsedMark() || step >= count)
-          && !account.isReserved(slot.eventId)) {
+      boolean inUse =
+          Objects.requireNonNull(slot.resident).event().takeUsedMark()
+              || upcomingScopes.containsScope(slot.scope);
+      if ((!inUse || step >= count) && !account.isReserved(slot.eventId)) {
         return slot;
@@ -598,3 +610,3 @@ final class EventStore {
   private synchronized void evictEvent(EventSlot slot, EventEntry entry) {
-    evictedBytes += entry.summary().modelledBytes();
+    evictedBytes += entry.summary().getHeapBytes();
     removeResident(slot, Objects.requireNonNull(slot.resident).event());
--- a/inventory/src/main/java/io/sunlog/inventory/EventTotals.java
+++ b/inventory/src/main/java/io/sunlog/inventory/EventTotals.java
@@ -14,2 +14,3 @@ final class EventTotals {
   private long derivedBytes;
+  private long reservedBytes;
   private long indexBytes;
@@ -36,2 +37,3 @@ final class EventTotals {
     modelledBytes += addedBytes;
+    reservedBytes += MemoryModel.computeReservedBytes(addedHoldCount);
     indexBytes += (long) MemoryModel.SCHEDULED_HOLD_BYTES * addedHoldCount;
@@ -72,2 +74,7 @@ final class EventTotals {
 
+  /** Returns the sum of {@link EventEntry.Summary#getHeapBytes}. */
+  long getHeapBytes() {
+    return modelledBytes - reservedBytes;
+  }
+
   /** Returns the modelled size on disk. */
--- a/inventory/src/main/java/io/sunlog/inventory/Inventory.java
+++ b/inventory/src/main/java/io/sunlog/inventory/Inventory.java
@@ -101,2 +101,3 @@ public final class Inventory implements StateMachine {
     APPLIED_INDEX.setRelease(this, index);
+    events.getUpcomingScopes().recordAppliedIndex(index);
     events.getEvictedChanges().spillIfNeeded(() -> {});
--- a/inventory/src/main/java/io/sunlog/inventory/MemoryModel.java
+++ b/inventory/src/main/java/io/sunlog/inventory/MemoryModel.java
@@ -68,2 +68,10 @@ final class MemoryModel {
 
+  /**
+   * Returns the part of the modelled size of {@code holdCount} holds that takes no heap: the room
+   * for their payment references. {@link #SCHEDULED_HOLD_BYTES} counts their scheduled expiries.
+   */
+  static long computeReservedBytes(int holdCount) {
+    return (long) Limits.MAX_TEXT_BYTES * holdCount;
+  }
+
   /** Returns the size of the sections, the categories and the seat map. */
--- a/inventory/src/main/java/io/sunlog/inventory/Probation.java
+++ b/inventory/src/main/java/io/sunlog/inventory/Probation.java
@@ -20,2 +20,3 @@ final class Probation {
   private final HeapAccount account;
+  private final UpcomingScopes upcomingScopes;
 
@@ -32,7 +33,8 @@ final class Probation {
 
-  Probation(HeapAccount account) {
+  Probation(HeapAccount account, UpcomingScopes upcomingScopes) {
     this.account = account;
+    this.upcomingScopes = upcomingScopes;
   }
 
-  /** Notes the load of the event of {@code slot}, whose modelled size is {@code eventBytes}. */
+  /** Notes the load of the event of {@code slot}, whose heap is {@code eventBytes}. */
   void recordLoad(EventSlot slot, long eventBytes) {
@@ -62,3 +64,4 @@ final class Probation {
    * Shortens the queue to its limit, or until it finds an event to evict. An event that has yet to
-   * be used stays resident, because it was loaded ahead of its request.
+   * be used stays resident, because it was loaded ahead of its request. So does one that an
+   * upcoming entry needs.
    */
@@ -70,2 +73,3 @@ final class Probation {
           && slot.resident.event().hasServedOneRequest()
+          && !upcomingScopes.containsScope(slot.scope)
           && !account.isReserved(slot.eventId)) {
--- /dev/null
+++ b/inventory/src/main/java/io/sunlog/inventory/UpcomingScopes.java
@@ -0,0 +1,37 @@
+package io.sunlog.inventory;
+
+/**
+ * The scopes of the entries that are about to be applied, whose events should not be evicted. It is
+ * a hint: scopes can share a bucket, and a new leader can replace an entry. One thread records
+ * scopes without a lock, while the owner of the {@link EventStore} tests them. See
+ * journal/hang-706-lagging-replica-stays-behind.md.
+ */
+final class UpcomingScopes {
+  private static final int BUCKET_BITS = 14;
+  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
+
+  /** By bucket, the last index that has one of its scopes. Most states never evict. */
+  private volatile long[] lastIndexes = {};
+
+  private long appliedIndex;
+
+  void recordScope(long scope, long index) {
+    if (lastIndexes.length == 0) {
+      lastIndexes = new long[1 << BUCKET_BITS];
+    }
+    lastIndexes[getBucket(scope)] = index;
+  }
+
+  void recordAppliedIndex(long index) {
+    appliedIndex = index;
+  }
+
+  boolean containsScope(long scope) {
+    long[] indexes = lastIndexes;
+    return indexes.length > 0 && indexes[getBucket(scope)] > appliedIndex;
+  }
+
+  private static int getBucket(long scope) {
+    return (int) ((scope * HASH_MULTIPLIER) >>> (Long.SIZE - BUCKET_BITS));
+  }
+}
--- a/statemachine/src/main/java/io/sunlog/statemachine/Pager.java
+++ b/statemachine/src/main/java/io/sunlog/statemachine/Pager.java
@@ -45,2 +45,8 @@ public interface Pager {
 
+  /**
+   * Hints that an entry up to {@code index} has a command of {@code scope}, so that other units are
+   * evicted first. Only one thread may call it.
+   */
+  default void recordUpcomingScope(long scope, long index) {}
+
   /** Returns the units to load before {@code command}, or none if it can run without blocking. */
```
