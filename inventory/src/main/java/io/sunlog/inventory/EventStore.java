package io.sunlog.inventory;

import io.sunlog.inventory.Result.EventListing;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * All events: those of the latest stored snapshot, overlaid with a slot for each that is resident
 * or has changed since. The runs of the {@link OrderIndex} follow them, and are never resident. An
 * evicted event keeps only the parts that no snapshot has, within the {@link HeapAccount}.
 *
 * <p>The <em>owner</em>, the thread that applies commands, changes and evicts events. Any thread
 * may find and load them. Finding a resident event takes no lock, and no I/O holds the lock.
 */
final class EventStore {
  /** The source of a load: the {@code image} of a slot, or else a {@code location}. */
  record Source(
      long fileGeneration, @Nullable EventImage image, Catalog.@Nullable Location location) {
    EventEntry getEntry() {
      return location == null ? Objects.requireNonNull(image).getEntry() : location.entry();
    }

    InputStream openStream() {
      return location == null
          ? new PartsInput(Objects.requireNonNull(image).getParts())
          : location.bytes().openStream();
    }
  }

  /** Bounds the work of one eviction if upcoming entries need nearly all resident events. */
  static final int MAX_SKIPPED_UPCOMING_COUNT = 1024;

  private final EventTable residentEvents = new EventTable();
  private final SeatLayouts layouts = new SeatLayouts();
  private final ExpirySchedule schedule = new ExpirySchedule();
  private final EventTotals totals = new EventTotals();
  private final OrderIndex orderIndex = new OrderIndex(this);
  private final OrderBackfill backfill = new OrderBackfill(this);
  private final OpenCaptures captures = new OpenCaptures();
  private final HeapAccount account = new HeapAccount(captures);
  private final UpcomingScopes upcomingScopes = new UpcomingScopes();
  private final Probation probation = new Probation(account, upcomingScopes);
  private final EvictedChanges evictedChanges = new EvictedChanges(this, account, captures);

  /** Only the owner changes it, under the lock. */
  private long captureCount;

  private Catalog catalog = Catalog.EMPTY;

  /** Rises when the catalog has moved to new files, and again when the slots' parts have. */
  private long fileGeneration;

  private final NavigableMap<String, EventSlot> slots = new TreeMap<>();
  private final Map<String, EventSlot> changedSlots = new HashMap<>();

  /** The resident events, in the order in which the CLOCK algorithm examines them. */
  private final SequencedSet<EventSlot> evictionOrder = new LinkedHashSet<>();

  private final Set<String> damagedIds = new TreeSet<>();

  /** The captures up to this number lack the latest repair or short run. */
  private long repairCaptureCount;

  // Threads read these without the lock.
  private volatile long evictedBytes;
  private volatile boolean paging;
  private volatile boolean snapshotNeeded;
  private volatile boolean hasDamage;

  EventTable getResidentEvents() {
    return residentEvents;
  }

  SeatLayouts getLayouts() {
    return layouts;
  }

  ExpirySchedule getSchedule() {
    return schedule;
  }

  OrderIndex getOrderIndex() {
    return orderIndex;
  }

  OrderBackfill getBackfill() {
    return backfill;
  }

  EventTotals getTotals() {
    return totals;
  }

  HeapAccount getAccount() {
    return account;
  }

  UpcomingScopes getUpcomingScopes() {
    return upcomingScopes;
  }

  OpenCaptures getCaptures() {
    return captures;
  }

  EvictedChanges getEvictedChanges() {
    return evictedChanges;
  }

  /** Returns the event, or null if none exists. It blocks to load one that is not resident. */
  @Nullable Event findEvent(String eventId) {
    Event event = residentEvents.findEvent(eventId);
    if (event != null) {
      event.markUsed();
      return event;
    }
    try {
      return loadEvent(eventId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds {@code event}, whose id is absent, and whose layout has been acquired. */
  synchronized void addEvent(Event event) {
    EventSlot slot = slots.computeIfAbsent(event.getId(), EventSlot::new);
    makeResident(slot, new EventSlot.Resident(event, new EventImage.PartTable()));
    totals.addEvent(new EventEntry.Summary(event), 1);
    markChanged(event);
  }

  /** Must precede each change of {@code event}. */
  void markChanged(Event event) {
    if (event.markChangedAfter(captureCount)) {
      startImage(event.getId());
    }
  }

  /** Deletes {@code event}, for which {@link #markChanged} has been called. */
  synchronized void removeEvent(Event event) {
    EventSlot slot = getSlot(event.getId());
    totals.addEvent(new EventEntry.Summary(event), -1);
    removeResident(slot, event);
    slot.image = null;
    slot.storedImage = null;
    if (paging) {
      evictedChanges.countSlot(slot);
    } else {
      removeSlot(slot);
    }
  }

  /** Returns up to {@code count} events whose id follows {@code afterEventId}, in order. */
  synchronized List<EventListing> listEvents(String afterEventId, int count) {
    NavigableMap<String, EventListing> listings = new TreeMap<>();
    catalog
        .streamEntries(afterEventId)
        .takeWhile(entry -> !OrderIndexRun.isRunId(entry.getEventId()))
        .filter(entry -> !isDeleted(entry.getEventId()))
        .limit(count)
        .forEach(entry -> listings.put(entry.getEventId(), entry.summary().listing()));
    int slotCount = 0;
    for (EventSlot slot :
        slots.subMap(afterEventId, false, OrderIndexRun.ID_PREFIX, false).values()) {
      if (slot.resident != null) {
        listings.put(slot.eventId, new EventEntry.Summary(slot.resident.event()).listing());
      } else if (slot.image != null) {
        listings.put(slot.eventId, slot.image.getEntry().summary().listing());
      }
      if (slot.image != null && ++slotCount == count) {
        break;
      }
    }
    return listings.values().stream().limit(count).toList();
  }

  private boolean isDeleted(String eventId) {
    EventSlot slot = slots.get(eventId);
    return slot != null && slot.image == null;
  }

  /** Captures all events, and visits only those that have changed since the stored snapshot. */
  synchronized Snapshot captureSnapshot(long appliedIndex) {
    rewriteDamagedEvents();
    captureCount++;
    List<InventoryCapture.Change> changes = new ArrayList<>(changedSlots.size());
    long maxHeapBytes = 0;
    for (EventSlot slot : changedSlots.values()) {
      changes.add(new InventoryCapture.Change(slot.eventId, slot.image));
      maxHeapBytes +=
          slot.resident == null
              ? slot.unsavedBytes
              : slot.resident.event().getModelledBytes() - slot.resident.event().getDerivedBytes();
    }
    InventoryCapture capture =
        new InventoryCapture(this, captureCount, appliedIndex, catalog, changes);
    if (!paging) {
      return Snapshot.concatenateParts(capture::getParts);
    }
    captures.addCapture(captureCount, maxHeapBytes);
    return capture;
  }

  /** Keeps the capture {@code captureNumber} open until the result runs. */
  Runnable retainCapture(long captureNumber) {
    captures.retainCapture(captureNumber);
    return () -> {
      captures.releaseCapture(captureNumber);
      evictedChanges.reclaimSpace();
    };
  }

  /** Afterwards only the retained captures can read spilled parts. */
  void discardState() {
    evictedChanges.stopSpilling(changedSlots.values());
    captures.endCapturesThrough(Long.MAX_VALUE);
    evictedChanges.reclaimSpace();
  }

  /** Starts from a stored snapshot, whose events have been added to the totals. */
  synchronized void openCatalog(List<CatalogPage> pages, StoredBytes events, boolean outdated) {
    setCatalog(pages, events);
    evictedBytes = totals.getHeapBytes();
    paging = true;
    snapshotNeeded = outdated;
  }

  /** Switches from {@code previous} to the stored snapshot that applies {@code changes} to it. */
  void switchCatalog(
      long captureNumber,
      Catalog previous,
      List<InventoryCapture.Change> changes,
      List<CatalogPage> pages,
      StoredBytes events) {
    List<EventSlot> kept;
    Catalog.Cursor stored;
    synchronized (this) {
      if (!previous.equals(catalog)) {
        throw new IllegalStateException("another snapshot was saved after this one's capture");
      }
      setCatalog(pages, events);
      for (InventoryCapture.Change change : changes) {
        EventSlot slot = getSlot(change.eventId());
        boolean unchanged = Objects.equals(findVersion(slot.image), findVersion(change.image()));
        slot.storedImage = unchanged ? slot.image : change.image();
        if (unchanged) {
          changedSlots.remove(slot.eventId);
          if (slot.resident == null) {
            removeSlot(slot);
          }
        }
      }
      kept = new ArrayList<>(slots.values());
      stored = catalog.new Cursor();
      snapshotNeeded = captureNumber <= repairCaptureCount;
    }
    for (EventSlot slot : kept) {
      // A lookup decodes a page. Under the lock, the loop would starve the commands that need it.
      locateStoredParts(slot, stored.findEvent(slot.eventId));
    }
    synchronized (this) {
      fileGeneration++;
    }
    captures.endCapturesThrough(captureNumber);
    evictedChanges.reclaimSpace();
  }

  private static @Nullable Object findVersion(@Nullable EventImage image) {
    return image == null ? null : image.getVersion();
  }

  private void locateStoredParts(EventSlot slot, Catalog.@Nullable Location location) {
    EventImage storedImage;
    synchronized (this) {
      storedImage = slot.storedImage;
    }
    if (storedImage == null) {
      return;
    }
    // After a load, this computes the checksums of the unsaved parts again.
    List<EventPart> parts = storedImage.getParts();
    synchronized (this) {
      EventPart.locateParts(parts, Objects.requireNonNull(location).bytes());
      if (slot.slotBytes > 0) {
        evictedChanges.countSlot(slot);
      }
    }
  }

  private void setCatalog(List<CatalogPage> pages, StoredBytes events) {
    Catalog next = new Catalog(pages, events);
    catalog = next;
    fileGeneration++;
    events.setDamageListener((offset, length) -> recordDamagedRange(next, offset, offset + length));
  }

  void setResidentLimit(long newLimitBytes) {
    account.setLimit(newLimitBytes);
    paging = true;
  }

  /** Other threads than the owner get an estimate. */
  long getResidentBytes() {
    return totals.getHeapBytes() - evictedBytes + totals.getIndexBytes();
  }

  boolean isFullyResident() {
    return evictedBytes == 0;
  }

  boolean hasDamage() {
    return hasDamage;
  }

  boolean isScopeResident(long scope) {
    return isFullyResident() || residentEvents.containsScope(scope);
  }

  boolean needsLoad(String eventId) {
    return findEvictedEvent(eventId) != null;
  }

  /** Describes the event without loading it, or returns null if none exists. */
  EventEntry.@Nullable Summary findSummary(String eventId) {
    Event event = residentEvents.findEvent(eventId);
    if (event != null) {
      return new EventEntry.Summary(event);
    }
    synchronized (this) {
      EventSlot slot = slots.get(eventId);
      if (slot == null) {
        Catalog.Location location = catalog.findEvent(eventId);
        return location == null ? null : location.entry().summary();
      }
      if (slot.resident != null) {
        return new EventEntry.Summary(slot.resident.event());
      }
      return slot.image == null ? null : slot.image.getEntry().summary();
    }
  }

  /** Returns the size of the event when it is resident, or 0 if none exists. */
  long findModelledBytes(String eventId) {
    EventEntry.Summary summary = findSummary(eventId);
    return summary == null ? 0 : summary.modelledBytes();
  }

  private long findHeapBytes(String eventId) {
    EventEntry.Summary summary = findSummary(eventId);
    return summary == null ? 0 : summary.getHeapBytes();
  }

  /** Returns the modelled size of the events that one query may need together. */
  long getQueryLoadLimit() {
    return isFullyResident() ? Long.MAX_VALUE : account.getQueryPageLimit();
  }

  /** {@code run} stays in memory until a snapshot has stored it. */
  synchronized void addRun(OrderIndexRun run) {
    EventSlot slot = new EventSlot(run.getId());
    slot.image = new EventImage(run);
    slots.put(slot.eventId, slot);
    changedSlots.put(slot.eventId, slot);
  }

  /** The next snapshot omits the run. */
  synchronized void removeRun(String runId) {
    EventSlot slot = slots.computeIfAbsent(runId, EventSlot::new);
    slot.image = null;
    slot.storedImage = null;
    if (paging) {
      changedSlots.put(runId, slot);
      evictedChanges.countSlot(slot);
    } else {
      removeSlot(slot);
    }
  }

  /** Reads bytes of a run, from memory or from disk. */
  ByteBuffer readRun(String runId, int offset, int length) throws IOException {
    while (true) {
      Source source;
      synchronized (this) {
        source = findSource(runId);
      }
      if (source == null) {
        throw new IOException("run " + runId + " has been removed");
      }
      Snapshot content =
          source.location() == null
              ? Objects.requireNonNull(source.image()).getParts().getFirst().getContent()
              : source.location().bytes();
      if (content instanceof OrderIndexRun run) {
        return ByteBuffer.wrap(Arrays.copyOfRange(run.getBytes(), offset, offset + length));
      }
      try (InputStream input = ((StoredBytes) content).sliceRange(offset, length).openStream()) {
        return ByteBuffer.wrap(input.readNBytes(length));
      } catch (IOException e) {
        throwIfDamaged(runId, source, e);
      }
    }
  }

  /** Loads nothing. */
  boolean hasEvent(String eventId) {
    if (residentEvents.findEvent(eventId) != null) {
      return true;
    }
    synchronized (this) {
      return residentEvents.findEvent(eventId) != null || needsLoad(eventId);
    }
  }

  /** Returns null if the event is resident or does not exist. */
  @Nullable Source findEvictedEvent(String eventId) {
    if (residentEvents.findEvent(eventId) != null) {
      return null;
    }
    synchronized (this) {
      return findSource(eventId);
    }
  }

  /** Loads nothing. */
  @Nullable Event findResidentEvent(String eventId) {
    return residentEvents.findEvent(eventId);
  }

  boolean needsSnapshot() {
    return snapshotNeeded || evictedChanges.needsSnapshot();
  }

  /** Makes the event resident and returns it, or returns null if none exists. */
  @Nullable Event loadEvent(String eventId) throws IOException {
    return loadEvent(eventId, () -> {});
  }

  /** Also runs {@code progress} for each part that it reads, and each record that it indexes. */
  @Nullable Event loadEvent(String eventId, Runnable progress) throws IOException {
    while (true) {
      Source source;
      synchronized (this) {
        source = findSource(eventId);
        if (source == null) {
          return residentEvents.findEvent(eventId);
        }
      }
      try {
        Event event =
            adoptEvent(source, parseEvent(source.openStream(), source.getEntry(), progress));
        if (event != null) {
          return event;
        }
      } catch (IOException e) {
        throwIfDamaged(eventId, source, e);
      }
    }
  }

  /** Returns if a later snapshot or load may have freed the bytes that {@code failure} is about. */
  private synchronized void throwIfDamaged(String eventId, Source source, IOException failure)
      throws IOException {
    EventSlot slot = slots.get(eventId);
    if (source.fileGeneration() == fileGeneration
        && (source.image() == null || (slot != null && source.image().equals(slot.image)))) {
      recordDamage(eventId);
      throw new IOException(
          "event " + eventId + " cannot be loaded: " + failure.getMessage(), failure);
    }
  }

  /** Returns null if the event is resident or does not exist. */
  private @Nullable Source findSource(String eventId) {
    EventSlot slot = slots.get(eventId);
    if (slot != null) {
      return slot.resident != null || slot.image == null
          ? null
          : new Source(fileGeneration, slot.image, null);
    }
    Catalog.Location location = catalog.findEvent(eventId);
    return location == null ? null : new Source(fileGeneration, null, location);
  }

  private EventReader.Parsed parseEvent(InputStream input, EventEntry expected, Runnable progress)
      throws IOException {
    try (input) {
      EventReader.Parsed parsed = new EventReader(input).readEvent(layouts, schedule, progress);
      if (!parsed.computeEntry().equals(expected)) {
        layouts.releaseLayout(parsed.event().getSeats().getLayout());
        throw new IOException("its bytes are " + parsed.computeEntry() + ", expected " + expected);
      }
      return parsed;
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      throw new IOException("its bytes are malformed: " + malformed.getMessage(), malformed);
    }
  }

  /** Returns null, and discards {@code parsed}, if the event may have changed during the load. */
  private synchronized @Nullable Event adoptEvent(Source source, EventReader.Parsed parsed) {
    Event event = parsed.event();
    Source present = findSource(event.getId());
    if (present == null || !getVersion(present).equals(getVersion(source))) {
      layouts.releaseLayout(event.getSeats().getLayout());
      return null;
    }
    EventSlot slot = slots.computeIfAbsent(event.getId(), EventSlot::new);
    if (present.location() != null) {
      EventPart.locateParts(parsed.parts(), present.location().bytes());
      slot.image = new EventImage(present.location().entry().summary(), parsed.parts());
      slot.storedImage = slot.image;
    }
    EventImage image = Objects.requireNonNull(slot.image);
    EventImage.PartTable table = new EventImage.PartTable();
    table.setStoredParts(parsed.objects(), image.getParts());
    if (present.location() == null) {
      // The event has its own copy of the unsaved parts.
      slot.image = image.withEvent(event, table);
    }
    makeResident(slot, new EventSlot.Resident(event, table));
    long eventBytes = image.getEntry().summary().getHeapBytes();
    evictedBytes -= eventBytes;
    if (totals.getHeapBytes() + totals.getIndexBytes() > account.getLimit()) {
      probation.recordLoad(slot, eventBytes);
    }
    return event;
  }

  /** Returns an object that each change of the event replaces. */
  private static Object getVersion(Source source) {
    return source.location() == null
        ? Objects.requireNonNull(source.image()).getVersion()
        : source.location().page();
  }

  /** Rewrites the damaged events that are resident, and evicts down to the limit. */
  void evictEvents() {
    if (hasDamage) {
      rewriteDamagedEvents();
    }
    account.releaseCommand();
    evictToLimit();
  }

  /** Evicts until the next command's {@code eventIds} fit. Only the owner may call it. */
  void reserveForCommand(List<String> eventIds) {
    account.reserveForCommand(
        Set.copyOf(eventIds),
        eventIds.stream().filter(this::needsLoad).mapToLong(this::findHeapBytes).sum());
    evictToLimit();
  }

  /** Pins {@code eventIds} until the result runs, and makes room. Only the owner may call it. */
  Optional<Runnable> reserveForQuery(List<String> eventIds) {
    Map<String, Long> bytesById = new HashMap<>();
    eventIds.forEach(eventId -> bytesById.put(eventId, findHeapBytes(eventId)));
    Optional<Runnable> release;
    synchronized (this) {
      release = account.reserveForQuery(bytesById, id -> residentEvents.findEvent(id) != null);
    }
    evictToLimit();
    return release;
  }

  private void evictToLimit() {
    while (probation.isOverLimit() || getResidentBytes() > account.getResidentLimit()) {
      EventSlot victim = selectVictim();
      if (victim == null) {
        return;
      }
      // Only the owner changes the image of a resident event. Checksums need no lock.
      evictEvent(victim, Objects.requireNonNull(victim.image).getEntry());
    }
  }

  private synchronized @Nullable EventSlot selectVictim() {
    EventSlot usedOnce = probation.takeVictim();
    if (usedOnce != null || getResidentBytes() <= account.getResidentLimit()) {
      return usedOnce;
    }
    int count = evictionOrder.size() > account.getKeptEventCount() ? evictionOrder.size() : 0;
    int upcomingCount = 0;
    for (int step = 0; step < 2 * count; step++) {
      EventSlot slot = evictionOrder.getFirst();
      boolean inUse =
          Objects.requireNonNull(slot.resident).event().takeUsedMark()
              || (upcomingScopes.containsScope(slot.scope)
                  && ++upcomingCount <= MAX_SKIPPED_UPCOMING_COUNT);
      if ((!inUse || step >= count) && !account.isReserved(slot.eventId)) {
        return slot;
      }
      evictionOrder.addLast(slot);
    }
    return null;
  }

  private synchronized void evictEvent(EventSlot slot, EventEntry entry) {
    evictedBytes += entry.summary().getHeapBytes();
    removeResident(slot, Objects.requireNonNull(slot.resident).event());
    if (changedSlots.containsKey(slot.eventId)) {
      evictedChanges.countSlot(slot);
    } else {
      removeSlot(slot);
    }
  }

  /** The next snapshot writes damaged bytes outside the events from memory. */
  private synchronized void recordDamagedRange(Catalog damaged, long from, long to) {
    if (damaged.equals(catalog)) {
      List<String> eventIds = catalog.findEventIdsIn(from, to);
      eventIds.forEach(this::recordDamage);
      snapshotNeeded |= eventIds.isEmpty();
    }
  }

  private void recordDamage(String eventId) {
    damagedIds.add(eventId);
    hasDamage = true;
    if (residentEvents.findEvent(eventId) != null) {
      requestSnapshot();
    }
  }

  private synchronized void rewriteDamagedEvents() {
    for (String eventId : List.copyOf(damagedIds)) {
      EventSlot slot = slots.get(eventId);
      if (slot != null && slot.resident != null) {
        slot.resident = new EventSlot.Resident(slot.resident.event(), new EventImage.PartTable());
        startImage(eventId);
        finishRepair(eventId);
      }
    }
  }

  List<StoredUnit> listDamagedUnits() {
    if (!hasDamage) {
      return List.of();
    }
    synchronized (this) {
      damagedIds.removeIf(eventId -> catalog.findEvent(eventId) == null);
      hasDamage = !damagedIds.isEmpty();
      return damagedIds.stream()
          .filter(this::needsLoad)
          .map(eventId -> Objects.requireNonNull(catalog.findEvent(eventId)).entry().getUnit())
          .toList();
    }
  }

  /** Without a match, a snapshot lets the stored bytes catch up with those of the requester. */
  synchronized Optional<StoredBytes> findStoredBytes(StoredUnit unit) {
    Catalog.Location location = catalog.findEvent(unit.name());
    if (location != null && location.entry().getUnit().equals(unit)) {
      return Optional.of(location.bytes());
    }
    if (changedSlots.containsKey(unit.name())) {
      snapshotNeeded = true;
    }
    return Optional.empty();
  }

  void repairEvent(StoredUnit unit, InputStream content) throws IOException {
    Catalog.Location location;
    synchronized (this) {
      location = catalog.findEvent(unit.name());
    }
    if (location == null || !location.entry().getUnit().equals(unit)) {
      throw new IOException(unit + " is not the stored version");
    }
    if (OrderIndexRun.isRunId(unit.name())) {
      replaceStoredParts(
          location.entry(), List.of(OrderIndexRun.readPart(content, location.entry())));
      return;
    }
    EventReader.Parsed parsed = parseEvent(content, location.entry(), () -> {});
    layouts.releaseLayout(parsed.event().getSeats().getLayout());
    replaceStoredParts(
        location.entry(), parsed.objects().stream().map(EventPart::measurePart).toList());
  }

  /**
   * New parts replace the stored ones, because a snapshot that is being written still refers to
   * those, and will locate them in the damaged file again.
   */
  private synchronized void replaceStoredParts(EventEntry entry, List<EventPart> intactParts) {
    String eventId = entry.getEventId();
    Catalog.Location location = catalog.findEvent(eventId);
    if (!needsLoad(eventId) || location == null || !location.entry().equals(entry)) {
      return;
    }
    EventSlot slot = slots.computeIfAbsent(eventId, EventSlot::new);
    if (slot.image == null) {
      slot.image = new EventImage(entry.summary(), intactParts);
    } else if (slot.storedImage != null) {
      Map<EventPart, EventPart> replacements = new HashMap<>();
      for (EventPart stored : slot.storedImage.getParts()) {
        replacements.put(stored, intactParts.get(replacements.size()));
      }
      slot.image =
          new EventImage(
              slot.image.getEntry().summary(),
              slot.image.getParts().stream()
                  .map(part -> replacements.getOrDefault(part, part))
                  .toList());
    }
    changedSlots.put(eventId, slot);
    evictedChanges.countSlot(slot);
    finishRepair(eventId);
  }

  private void finishRepair(String eventId) {
    damagedIds.remove(eventId);
    hasDamage = !damagedIds.isEmpty();
    requestSnapshot();
  }

  /** Makes a snapshot due until one that is captured from now on has been saved. */
  synchronized void requestSnapshot() {
    repairCaptureCount = captureCount;
    snapshotNeeded = true;
  }

  private synchronized void startImage(String eventId) {
    EventSlot slot = getSlot(eventId);
    if (slot.image != null) {
      slot.image.collectParts();
    }
    EventSlot.Resident resident = Objects.requireNonNull(slot.resident);
    slot.image = new EventImage(resident.event(), resident.parts());
    changedSlots.put(eventId, slot);
  }

  private void makeResident(EventSlot slot, EventSlot.Resident resident) {
    slot.resident = resident;
    evictionOrder.add(slot);
    evictedChanges.removeSlot(slot);
    account.recordResidency(slot.eventId, true);
    residentEvents.addEvent(resident.event());
  }

  private void removeResident(EventSlot slot, Event event) {
    slot.resident = null;
    evictionOrder.remove(slot);
    probation.removeSlot(slot);
    account.recordResidency(slot.eventId, false);
    residentEvents.removeEvent(event);
    layouts.releaseLayout(event.getSeats().getLayout());
  }

  private void removeSlot(EventSlot slot) {
    slot.storedImage = null;
    evictedChanges.removeSlot(slot);
    slots.remove(slot.eventId);
    changedSlots.remove(slot.eventId);
  }

  private EventSlot getSlot(String eventId) {
    return Objects.requireNonNull(slots.get(eventId), eventId);
  }
}
