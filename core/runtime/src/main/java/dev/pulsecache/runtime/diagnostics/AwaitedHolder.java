package dev.pulsecache.runtime.diagnostics;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Diagnostics;
import dev.pulsecache.protocol.manager.Manager;
import java.util.List;
import java.util.function.Function;

/** A process whose acknowledgements are outstanding, and some of the keys or calls concerned. */
public record AwaitedHolder(
    String processId, boolean linkOpen, int grantCount, List<String> examples) {
  /** Lists the holders for which {@code manager} waits. Event loop only. */
  public static List<AwaitedHolder> listHolders(
      Manager manager, Function<CallKey, String> keyFormatter) {
    return Diagnostics.listPendingInvalidations(manager).stream()
        .map(
            pending ->
                new AwaitedHolder(
                    pending.holderName(),
                    pending.isLinkOpen(),
                    pending.grantCount(),
                    pending.exampleKeys().stream().map(keyFormatter).distinct().toList()))
        .toList();
  }
}
