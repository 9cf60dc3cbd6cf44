package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.RecordTable.NONE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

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
      addDependencies(manager, result, dependencies);
      for (CachedResponse guard : result.guards) {
        addDependencies(manager, guard, dependencies);
      }
    }
    return dependencies.reversed();
  }

  private static void addDependencies(
      CacheManager manager, CachedResponse result, List<Dependency> dependencies) {
    Holder holder = manager.holder;
    for (int edge = manager.grantor.results.get(result.slot, Grantor.FIRST_EDGE);
        edge != NONE;
        edge = holder.edges.get(edge, EdgeTable.NEXT_OF_RESULT)) {
      if (holder.edges.isDetached(edge)) {
        continue;
      }
      int entry = holder.edges.get(edge, EdgeTable.ENTRY);
      CallKey key = holder.entries.getHandle(entry).getKey();
      if (!Guards.isGuard(key.getEndpoint())) {
        dependencies.add(new Dependency(key, holder.getLink(entry).getPeerName()));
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
