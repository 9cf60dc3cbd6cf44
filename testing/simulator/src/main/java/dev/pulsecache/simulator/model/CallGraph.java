package dev.pulsecache.simulator.model;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An acyclic graph of calls, built from the store upwards. Services may call in cycles. */
public final class CallGraph {
  private final List<CallNode> calls = new ArrayList<>();
  private final List<StoreRead> rows = new ArrayList<>();
  private final List<ServiceCall> serviceCalls = new ArrayList<>();
  private final Map<CallKey, CallNode> callsByKey = new HashMap<>();

  public StoreRead addRow(byte... storeKey) {
    var row = new StoreRead(calls.size(), new CallKey("store.get", storeKey), List.of(), 0);
    rows.add(row);
    return addCall(row);
  }

  /** Adds a scan of the rows added so far whose key starts with {@code prefix}. */
  public StoreRead addScan(byte... prefix) {
    return addPage(0, prefix);
  }

  /** Like {@link #addScan}, with a {@link StoreRead#pageOrder}. */
  public StoreRead addPage(int pageOrder, byte... prefix) {
    List<StoreRead> scannedRows =
        rows.stream()
            .filter(
                row -> Arrays.equals(prefix, Arrays.copyOf(row.key().getArgument(), prefix.length)))
            .toList();
    return addCall(
        new StoreRead(
            calls.size(), new CallKey("store.scan" + pageOrder, prefix), scannedRows, pageOrder));
  }

  public ServiceCall addServiceCall(
      int serviceIndex,
      List<CallNode> inputs,
      List<CallNode> conditionalInputs,
      long divisor,
      Set<ServiceCall.Trait> traits) {
    int index = calls.size();
    var key = new CallKey("service" + serviceIndex + ".call" + index, new byte[] {(byte) index});
    int height =
        1
            + Stream.concat(inputs.stream(), conditionalInputs.stream())
                .mapToInt(CallNode::height)
                .max()
                .orElse(0);
    var call =
        new ServiceCall(
            index, key, height, serviceIndex, inputs, conditionalInputs, divisor, traits);
    serviceCalls.add(call);
    return addCall(call);
  }

  private <C extends CallNode> C addCall(C call) {
    calls.add(call);
    callsByKey.put(call.key(), call);
    return call;
  }

  public CallNode getCall(CallKey key) {
    return requireNonNull(callsByKey.get(key));
  }

  public List<CallNode> getCalls() {
    return calls;
  }

  public List<StoreRead> getRows() {
    return rows;
  }

  public List<ServiceCall> getServiceCalls() {
    return serviceCalls;
  }

  public int getServiceCount() {
    return 1 + serviceCalls.stream().mapToInt(ServiceCall::serviceIndex).max().orElseThrow();
  }

  public int getShardCount() {
    return 1 + rows.stream().mapToInt(StoreRead::getShardIndex).max().orElseThrow();
  }
}
