package dev.pulsecache.store.client;

/** The partitions that a shard must own to answer a call. It is encoded as the routing hash. */
public sealed interface CallExtent {
  /** None: for tools, and for calls that only look for the leader. */
  record Unchecked() implements CallExtent {}

  /** One partition, which the client computed with this count for the call's first table. */
  record Partition(int partition, int partCount) implements CallExtent {}

  /** Exactly the partitions with this {@link PartitionMap#getOwnershipHash}. */
  record WholeShard(long ownershipHash) implements CallExtent {}

  static CallExtent decode(long value) {
    if (value < 0) {
      return new WholeShard(~value);
    }
    int partition = (int) (value >>> Integer.SIZE) - 1;
    return partition < 0 ? new Unchecked() : new Partition(partition, (int) value);
  }

  default long encode() {
    return switch (this) {
      case Unchecked _ -> 0;
      case Partition(int partition, int partCount) ->
          ((partition + 1L) << Integer.SIZE) | partCount;
      case WholeShard(long ownershipHash) -> ~ownershipHash;
    };
  }
}
