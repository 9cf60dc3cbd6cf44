package dev.pulsecache.store.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.origin.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints of one shard. Their names include the shard's index and the initial shard count, so
 * one prefix is a distinct call per shard, and a replica refuses a client with another initial
 * count.
 */
public final class Shard {
  /** The time for which a replica that does not serve holds a {@linkplain #isProbe probe}. */
  public static final long PROBE_WAIT_NS = 1_000_000_000;

  /** Marks a call that a follower should pass on to its leader. */
  private static final String RELAY_PREFIX = "$relay/";

  private final int index;
  private final int initialShardCount;
  private final String valueEndpoint;
  private final String scanEndpoint;
  private final String writeEndpoint;
  private final String layoutEndpoint;

  public Shard(int index, int initialShardCount) {
    this.index = index;
    this.initialShardCount = initialShardCount;
    String service = "$store-" + index + "-of-" + initialShardCount;
    this.valueEndpoint = service + ".get";
    this.scanEndpoint = service + ".scan";
    this.writeEndpoint = service + ".write";
    this.layoutEndpoint = service + ".layout";
  }

  public PartitionMap createInitialMap() {
    return PartitionMap.createInitial(initialShardCount);
  }

  public int getIndex() {
    return index;
  }

  /** Returns whether {@code request} only asks whether the replica leads. No row has its key. */
  public static boolean isProbe(Frame.Request request) {
    return request.kind() == RequestKind.READ_UNCACHED
        && request.key().getArgument().length == 0
        && findRelayedCall(request.key()) == null;
  }

  static CallKey createRelayCall(CallKey call) {
    return new CallKey(RELAY_PREFIX + call.getEndpoint(), call.getArgument());
  }

  /** Returns the call that {@link #createRelayCall} wrapped, or null if {@code call} is direct. */
  public static @Nullable CallKey findRelayedCall(CallKey call) {
    String endpoint = call.getEndpoint();
    return endpoint.startsWith(RELAY_PREFIX)
        ? new CallKey(endpoint.substring(RELAY_PREFIX.length()), call.getArgument())
        : null;
  }

  public String getValueEndpoint() {
    return valueEndpoint;
  }

  public String getScanEndpoint() {
    return scanEndpoint;
  }

  public String getWriteEndpoint() {
    return writeEndpoint;
  }

  /** Returns the endpoint that the replicas of other shards call. */
  public String getLayoutEndpoint() {
    return layoutEndpoint;
  }

  public CallKey createGetCall(byte[] key) {
    StoreLimits.checkKey(key);
    return new CallKey(valueEndpoint, key);
  }

  public CallKey createScanCall(ScanRequest request) {
    return new CallKey(scanEndpoint, request.encode());
  }

  public CallKey createWriteCall(List<WriteOperation> operations, Map<String, Integer> partCounts) {
    return new CallKey(writeEndpoint, WriteRequest.encodeOperations(operations, partCounts));
  }

  @Override
  public String toString() {
    return "shard "
        + index
        + (index < initialShardCount ? " of " : " added to ")
        + initialShardCount;
  }

  /** A redirected call keeps the endpoint name of the shard to which it was first sent. */
  public static boolean isScan(CallKey call) {
    return call.getEndpoint().endsWith(".scan");
  }

  /** Returns the key or the range of a get or a scan, for diagnostics. */
  public static String formatRead(CallKey call) {
    return isScan(call)
        ? formatRange(ScanRequest.decode(call.getArgument()).range())
        : Key.formatEncoded(call.getArgument());
  }

  /** A bound that comes from a cursor is no encoded key, so only its table is shown. */
  public static String formatRange(KeyRange range) {
    byte[] start = range.getStart();
    return Arrays.equals(range.getEnd(), KeyRange.ofPrefix(start).getEnd())
        ? Key.formatEncoded(start)
        : "a page of " + new String(start, US_ASCII).split("\0", 2)[0];
  }
}
