package io.sunlog.core.model.log;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The grants that are open at the end of a log prefix. All belong to the term of its last entry.
 *
 * <p>A truncation needs no undo: only a later term truncates, and that has ended every grant.
 */
public final class GrantTable {
  private final Map<Long, Grant> grantsByIndex = new LinkedHashMap<>();

  /** Built at the first look-up, which a table that only feeds snapshots never makes. */
  private @Nullable Long2ObjectHashMap<Grant> grantsByScope;

  private @Nullable List<Grant.Summary> summary;
  private long term;
  private long changeCount;

  /** Whether the rest of {@link #term} is ignored, because its grants were discarded. */
  private boolean truncated;

  /** Starts from copies of {@code grants}, which are open after an entry of {@code term}. */
  public GrantTable(long term, List<Grant> grants) {
    replaceGrants(term, grants);
  }

  /** Continues from copies of {@code grants}, which are open after an entry of {@code lastTerm}. */
  public void replaceGrants(long lastTerm, List<Grant> grants) {
    discardGrants(lastTerm, false);
    grants.forEach(grant -> addGrant(grant.copy()));
  }

  /** Returns the grants, oldest first, or none if they do not belong to {@code currentTerm}. */
  public Collection<Grant> getGrants(long currentTerm) {
    return term == currentTerm ? grantsByIndex.values() : List.of();
  }

  /** As {@link #getGrants}, for other threads. */
  public List<Grant.Summary> getSummary(long currentTerm) {
    if (summary == null) {
      summary =
          grantsByIndex.values().stream()
              .map(
                  grant ->
                      new Grant.Summary(
                          grant.getIndex(),
                          grant.getHolder(),
                          grant.getWitnesses(),
                          grant.getScopes().length))
              .toList();
    }
    return term == currentTerm ? summary : List.of();
  }

  /** Returns a number that changes whenever a grant begins or ends. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns the open grant whose entry is at {@code position}, or null. */
  public @Nullable Grant findByPosition(LogPosition position) {
    return position.term() == term ? grantsByIndex.get(position.index()) : null;
  }

  /** Returns the open grant of {@code currentTerm} that has {@code scope}, or null. */
  public @Nullable Grant findByScope(long currentTerm, long scope) {
    if (grantsByScope == null) {
      grantsByScope = new Long2ObjectHashMap<>();
      grantsByIndex.values().forEach(this::indexScopes);
    }
    return term == currentTerm ? grantsByScope.get(scope) : null;
  }

  /** Extends the prefix by {@code entry}. */
  public void observeEntry(LogEntry entry) {
    if (entry.getTerm() != term) {
      discardGrants(entry.getTerm(), false);
    }
    if (truncated) {
      return;
    }
    IntentId intent = entry.getIntent();
    if (intent != null) {
      Objects.requireNonNull(findByPosition(intent.grant()), "an intent's grant is not open")
          .recordIntent(intent.number());
    } else if (!entry.hasCommands()) {
      switch (entry.decodePayload()) {
        case Payload.GrantScopes grant ->
            addGrant(new Grant(entry.getPosition(), grant, Grant.INACTIVE));
        case Payload.ActivateGrant(long grantIndex) ->
            Objects.requireNonNull(grantsByIndex.get(grantIndex), "an activated grant is not open")
                .recordActivation();
        case Payload.RevokeGrant(long grantIndex) -> removeGrant(grantIndex);
        default -> {}
      }
    }
  }

  /**
   * Ignores the rest of the term if {@code entry} cannot follow the prefix. Call it before {@link
   * #observeEntry} for an entry that was appended before the prefix came from a peer's snapshot. If
   * the two disagree, the entry is a reverted leader's, and is never committed.
   */
  public void discardIfForked(LogEntry entry) {
    if (entry.getTerm() == term && !canFollow(entry)) {
      discardGrants(term, true);
    }
  }

  /** Observes a truncation, after which the last entry has {@code lastTerm}. */
  public void observeTruncation(long lastTerm) {
    discardGrants(lastTerm, true);
  }

  /** Returns copies of the grants, which later entries do not change. */
  public List<Grant> copyGrants() {
    return grantsByIndex.values().stream().map(Grant::copy).toList();
  }

  public static void writeGrants(List<Grant> grants, DataOutputStream output) throws IOException {
    output.writeShort(grants.size());
    for (Grant grant : grants) {
      ByteBuffer entry = ByteBuffer.allocate(PayloadCodec.getEncodedSize(grant.getEntry()));
      PayloadCodec.encodePayload(grant.getEntry(), entry);
      output.writeLong(grant.getIndex());
      output.writeLong(grant.getLastIntentNumber());
      output.writeShort(entry.capacity());
      output.write(entry.array());
    }
  }

  /** Reads what {@link #writeGrants} wrote for a prefix that ends in {@code term}. */
  public static List<Grant> readGrants(long term, DataInputStream input) throws IOException {
    List<Grant> grants = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      LogPosition position = new LogPosition(term, input.readLong());
      long lastIntentNumber = input.readLong();
      byte[] encoded = new byte[input.readUnsignedShort()];
      input.readFully(encoded);
      if (encoded.length == 0
          || !(PayloadCodec.decodePayload(encoded, 0) instanceof Payload.GrantScopes entry)) {
        throw new IOException("the snapshot's grant " + position + " has another kind of entry");
      }
      grants.add(new Grant(position, entry, lastIntentNumber));
    }
    return grants;
  }

  /** As {@link #readGrants}, for a snapshot up to version 3. */
  public static List<Grant> readUnwitnessedGrants(long term, DataInputStream input)
      throws IOException {
    List<Grant> grants = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      LogPosition position = new LogPosition(term, input.readLong());
      int holder = input.readByte();
      long bootId = input.readLong();
      long lastIntentNumber = input.readLong();
      long[] scopes = new long[input.readUnsignedShort()];
      for (int slot = 0; slot < scopes.length; slot++) {
        scopes[slot] = input.readLong();
      }
      Payload.GrantScopes entry = Payload.GrantScopes.createUnwitnessed(holder, bootId, scopes);
      grants.add(new Grant(position, entry, lastIntentNumber));
    }
    return grants;
  }

  private boolean canFollow(LogEntry entry) {
    IntentId intent = entry.getIntent();
    if (intent != null) {
      Grant grant = findByPosition(intent.grant());
      return grant != null && intent.number() > grant.getLastIntentNumber();
    }
    return entry.hasCommands()
        || switch (entry.decodePayload()) {
          case Payload.GrantScopes grant ->
              Arrays.stream(grant.scopes()).allMatch(scope -> findByScope(term, scope) == null);
          case Payload.ActivateGrant(long grantIndex) -> grantsByIndex.containsKey(grantIndex);
          case Payload.RevokeGrant(long grantIndex) -> grantsByIndex.containsKey(grantIndex);
          default -> true;
        };
  }

  private void discardGrants(long newTerm, boolean afterTruncation) {
    term = newTerm;
    truncated = afterTruncation;
    List.copyOf(grantsByIndex.keySet()).forEach(this::removeGrant);
  }

  private void addGrant(Grant grant) {
    grantsByIndex.put(grant.getIndex(), grant);
    indexScopes(grant);
    changeCount++;
    summary = null;
  }

  private void indexScopes(Grant grant) {
    if (grantsByScope != null) {
      for (long scope : grant.getScopes()) {
        checkInvariant(
            grantsByScope.put(scope, grant) == null,
            "grant %d takes scope %d from an open grant",
            grant.getIndex(),
            scope);
      }
    }
  }

  private void removeGrant(long index) {
    Grant grant =
        Objects.requireNonNull(grantsByIndex.remove(index), "a revoked grant is not open");
    if (grantsByScope != null) {
      for (long scope : grant.getScopes()) {
        grantsByScope.remove(scope);
      }
    }
    changeCount++;
    summary = null;
  }
}
