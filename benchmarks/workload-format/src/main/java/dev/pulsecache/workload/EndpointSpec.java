package dev.pulsecache.workload;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.workload.expression.Expression;
import java.util.List;

/**
 * An endpoint and its handler. A read endpoint has no put and calls no write endpoint. Equality is
 * identity, because a structural comparison would traverse every path of the call graph.
 *
 * @param slotCount the size of the handler's bindings; the arguments are the first slots
 * @param usesRandom whether this handler's own expressions contain {@code random()}
 * @param isDeterministic whether neither this handler nor any beneath it uses {@code random()}
 */
public record EndpointSpec(
    int index,
    String service,
    String method,
    boolean isWrite,
    Criticality criticality,
    List<String> argumentNames,
    long cpuUs,
    long waitUs,
    int responseBytes,
    List<Step> steps,
    Expression returns,
    int slotCount,
    boolean usesRandom,
    boolean isDeterministic) {

  /** Returns {@code service.method}. */
  public String getName() {
    return service + "." + method;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public String toString() {
    return getName();
  }
}
