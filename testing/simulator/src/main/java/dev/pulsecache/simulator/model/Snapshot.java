package dev.pulsecache.simulator.model;

import java.util.List;

/** An immutable state of the store, with the value of every call when executed without caches. */
public final class Snapshot {
  private final CallGraph graph;
  private final long[] values;

  /** Creates the state in which no row exists. */
  public Snapshot(CallGraph graph) {
    this(graph, new long[graph.getCalls().size()]);
  }

  private Snapshot(CallGraph graph, long[] values) {
    this.graph = graph;
    this.values = values;
    for (CallNode call : graph.getCalls()) {
      if (call instanceof ServiceCall serviceCall) {
        long sum = sumValues(serviceCall.inputs());
        values[call.index()] =
            serviceCall.getOutput(sum + sumValues(serviceCall.getConditionalInputs(sum)));
      } else if (call instanceof StoreRead read && read.isScan()) {
        values[call.index()] =
            sumValues(read.findPageEnd(this::getValue).map(List::of).orElse(read.scannedRows()));
      }
    }
  }

  public long getValue(CallNode call) {
    return values[call.index()];
  }

  public Snapshot withUpdates(List<RowUpdate> updates) {
    long[] newValues = values.clone();
    updates.forEach(update -> newValues[update.row().index()] = update.value());
    return new Snapshot(graph, newValues);
  }

  private long sumValues(List<? extends CallNode> calls) {
    long sum = 0;
    for (CallNode call : calls) {
      sum += getValue(call);
    }
    return sum;
  }
}
