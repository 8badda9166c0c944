package io.sunlog.simulator.invariant;

/**
 * What one start of a replica no longer found on its disk.
 *
 * @param evident whether the files showed the alteration
 */
record DiskLoss(
    DiskMonitor.Alteration cause,
    boolean evident,
    long startNanos,
    EntryNode earlierLog,
    EntryNode recoveredLog,
    long earlierTerm,
    long recoveredTerm) {
  boolean includesEntry(EntryNode entry) {
    return earlierLog.contains(entry) && !recoveredLog.contains(entry);
  }

  boolean includesTerm(long term) {
    return recoveredTerm < term && term <= earlierTerm;
  }
}
