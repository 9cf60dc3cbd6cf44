package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Read-only views of a manager for operators. Confined to the manager's thread. */
public final class Diagnostics {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /** An entry that a result consumed, and the process that granted it. */
  public record Dependency(CallKey key, String grantorName) {}

  /** The invalidations that one holder has not acknowledged, with the keys of a few of them. */
  public record PendingInvalidations(
      String holderName, boolean isLinkOpen, int grantCount, List<CallKey> exampleKeys) {}

  private Diagnostics() {}

  /**
   * Shows {@code listener} each change of an entry's, result's or grant's state before it occurs.
   */
  public static void setTransitionListener(Manager manager, BiConsumer<Enum<?>, Enum<?>> listener) {
    manager.transitionListener = listener;
  }

  /** Returns the dependencies of the valid result for {@code key}. */
  public static List<Dependency> listDependencies(CacheManager manager, CallKey key) {
    List<Dependency> dependencies = new ArrayList<>();
    CachedResponse result = manager.grantor.results.find(key);
    if (result != null && result.isValid()) {
      Holder holder = manager.holder;
      for (int entry : listEntries(manager, result)) {
        CallKey entryKey = holder.entries.getHandle(entry).getKey();
        dependencies.add(new Dependency(entryKey, holder.getLink(entry).getPeerName()));
      }
    }
    return dependencies.reversed();
  }

  /** Returns a service call for which the valid {@code result} consumed another answer, or null. */
  public static @Nullable CallKey findChangedDependency(
      CacheManager manager, CachedResponse result, Map<CallKey, Outcome> answers) {
    for (int entry : listEntries(manager, result)) {
      CachedResponse handle = manager.holder.entries.getHandle(entry);
      Outcome answer = answers.get(handle.getKey());
      if (answer != null && !handle.isFromStore() && !manager.holder.hasContent(entry, answer)) {
        return handle.getKey();
      }
    }
    return null;
  }

  /** Returns the entries that {@code result} consumed, directly or through its guards. */
  private static List<Integer> listEntries(CacheManager manager, CachedResponse result) {
    List<Integer> entries = new ArrayList<>();
    addEntries(manager, result, entries);
    for (CachedResponse guard : result.guards) {
      addEntries(manager, guard, entries);
    }
    return entries;
  }

  private static void addEntries(
      CacheManager manager, CachedResponse result, List<Integer> entries) {
    Holder holder = manager.holder;
    for (int edge = manager.grantor.results.get(result.slot, Grantor.FIRST_EDGE);
        edge != NONE;
        edge = holder.edges.get(edge, EdgeTable.NEXT_OF_RESULT)) {
      int entry = holder.edges.findEntry(edge);
      if (entry == NONE) {
        continue;
      }
      if (!AggregateGrants.isGuard(holder.entries.getHandle(entry).getKey().getEndpoint())) {
        entries.add(entry);
      }
    }
  }

  /** Returns one element per link on which an acknowledgement is outstanding. */
  public static List<PendingInvalidations> listPendingInvalidations(Manager manager) {
    Grantor grantor = manager.grantor;
    Map<GrantorLink, List<CallKey>> keysByLink = new LinkedHashMap<>();
    int slotLimit = grantor.revokingResultCount == 0 ? 0 : grantor.grants.getSlotLimit();
    for (int grant = 0; grant < slotLimit; grant++) {
      if (grantor.grants.isInvalidated(grant)) {
        keysByLink
            .computeIfAbsent(grantor.getLink(grant), _ -> new ArrayList<>())
            .add(grantor.results.getRecord(grantor.grants.get(grant, GrantTable.RESULT)).getKey());
      }
    }
    List<PendingInvalidations> pending = new ArrayList<>();
    keysByLink.forEach(
        (link, keys) ->
            pending.add(
                new PendingInvalidations(
                    link.getPeerName(),
                    !link.isClosed,
                    keys.size(),
                    keys.stream().distinct().limit(MAX_EXAMPLE_COUNT).toList())));
    return pending;
  }
}
