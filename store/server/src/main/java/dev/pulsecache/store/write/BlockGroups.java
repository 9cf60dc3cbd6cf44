package dev.pulsecache.store.write;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.WriteBarrier;
import dev.pulsecache.protocol.origin.UnloggedBarriers;
import dev.pulsecache.store.client.BlockValue;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.state.ExternalBlocks;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.StoreContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * R22: passes barriers of external keys without a log entry each, for one term. Event loop only.
 *
 * <p>Such a barrier is a member of a group, whose row is logged. Only the term that opened the
 * group knows its members. For any other term or shard the group is <em>foreign</em>: until its
 * writer closes it with the list of its keys, any external key of its partition may be changing.
 */
public final class BlockGroups implements UnloggedBarriers {
  private static final byte[] KEY_PREFIX = ExternalKeys.KEYS.getKey().toBytes();
  private static final byte[] MEMBER_PREFIX = ExternalKeys.MEMBERS.getKey().toBytes();
  private static final WriteReply SUCCESS = new WriteReply(Status.OK, new byte[0]);
  private static final WriteReply NOT_OPEN = new WriteReply(Status.NOT_FOUND, new byte[0]);

  /** The shard's writes wait for the reclaims, so a dead writer must not delay those for long. */
  private static final long RECLAIM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private record Member(WriteBarrier barrier, CompletableFuture<WriteReply> reply) {
    void release() {
      reply.complete(NOT_OPEN);
      barrier.release();
    }
  }

  private record OpenGroup(Map<RowKey, Member> members, Set<RowKey> changedKeys) {}

  private final StoreContext context;
  private final OriginManager manager;
  private final ShardLayout layout;
  private final Map<RowKey, OpenGroup> ownGroups = new HashMap<>();
  private final Map<RowKey, Integer> partitionsByForeignGroup = new HashMap<>();
  private final List<Runnable> deferredReclaims = new ArrayList<>();
  private boolean defersReclaims;

  /** Call it before the term serves a read. */
  public BlockGroups(
      StoreContext context, OriginManager manager, ShardLayout layout, RowTable rows) {
    this.context = context;
    this.manager = manager;
    this.layout = layout;
    rows.scanPrefix(ExternalBlocks.PREFIX)
        .forEach(
            row -> {
              if (ExternalBlocks.hasKind(row, BlockValue.Kind.OPEN_GROUP)) {
                addForeignGroup(row);
              }
            });
    defersReclaims = !partitionsByForeignGroup.isEmpty();
  }

  private void addForeignGroup(KeyValue row) {
    partitionsByForeignGroup.put(new RowKey(row.key()), computePartition(row.key()));
  }

  private int computePartition(byte[] key) {
    return layout.getMap().computePartition(key, ExternalKeys.KEYS.getPartitionPartCount());
  }

  /** Call it after {@link ExternalBlocks} has blocked the keys of a closed group. */
  public void handleAppliedRow(KeyValue row) {
    if (!RowTable.hasPrefix(row.key(), ExternalBlocks.PREFIX)) {
      return;
    }
    var key = new RowKey(row.key());
    if (!ExternalBlocks.hasKind(row, BlockValue.Kind.OPEN_GROUP)) {
      OpenGroup group = ownGroups.remove(key);
      if (group != null) {
        group.members.values().forEach(Member::release);
      }
      if (partitionsByForeignGroup.remove(key) != null && partitionsByForeignGroup.isEmpty()) {
        runDeferredReclaims();
      }
    } else if (layout.getMap().findRange(computePartition(row.key())).shardIndex()
        == layout.shardIndex) {
      ownGroups.put(key, new OpenGroup(new HashMap<>(), new HashSet<>()));
    } else {
      addForeignGroup(row); // It is being imported.
    }
  }

  /** Returns whether {@code write} has the form that {@link ExternalKeys#MEMBERS} describes. */
  public static boolean isMemberWrite(WriteRequest write) {
    return write.operations().size() == 2
        && RowTable.hasPrefix(write.operations().getLast().operand().key(), MEMBER_PREFIX);
  }

  /** Adds or removes a member. Idempotent; a late duplicate blocks until the group closes. */
  public void handleMemberWrite(WriteRequest write, Consumer<WriteReply> responder) {
    OpenGroup group = ownGroups.get(new RowKey(write.operations().getFirst().operand().key()));
    KeyValue row = write.operations().getLast().operand();
    byte[] value = row.value();
    if (group == null) {
      responder.accept(NOT_OPEN);
    } else if (value != null) {
      Member member =
          group.members.computeIfAbsent(
              new RowKey(row.key()),
              _ -> beginBarrier(group, BlockValue.decode(value).blockedKeys()));
      var _ = member.reply.thenAccept(responder);
    } else {
      Member member = group.members.remove(new RowKey(row.key()));
      if (member != null) {
        member.release();
      }
      responder.accept(SUCCESS);
    }
  }

  private Member beginBarrier(OpenGroup group, List<byte[]> keys) {
    for (byte[] key : keys) {
      group.changedKeys.add(new RowKey(key));
      manager.recordWrite(key);
    }
    long startNs = context.clock().getMonotonicNs();
    long initialGrantCount = manager.getNotifiedGrantCount();
    var reply = new CompletableFuture<WriteReply>();
    WriteBarrier barrier =
        manager.beginWrite(
            keys,
            () -> {
              context.metrics().recordBarrier(context.clock().getMonotonicNs() - startNs);
              reply.complete(SUCCESS);
            });
    context.metrics().recordFanOut(manager.getNotifiedGrantCount() - initialGrantCount);
    return new Member(barrier, reply);
  }

  @Override
  public boolean mayBlockKey(byte[] key) {
    return !partitionsByForeignGroup.isEmpty()
        && RowTable.hasPrefix(key, KEY_PREFIX)
        && partitionsByForeignGroup.containsValue(computePartition(key));
  }

  @Override
  public boolean mayHaveChangedKey(byte[] key) {
    for (OpenGroup group : ownGroups.values()) {
      if (group.changedKeys.contains(new RowKey(key))) {
        return true;
      }
    }
    return mayBlockKey(key);
  }

  /** Runs reclaims in order, once the inherited groups have closed or have had time to. */
  public void scheduleReclaim(Runnable reclaim) {
    if (!defersReclaims) {
      reclaim.run();
      return;
    }
    if (deferredReclaims.isEmpty()) {
      context.loop().schedule(this::runDeferredReclaims, RECLAIM_TIMEOUT_NS);
    }
    deferredReclaims.add(reclaim);
  }

  private void runDeferredReclaims() {
    defersReclaims = false;
    deferredReclaims.forEach(Runnable::run);
    deferredReclaims.clear();
  }

  public void close() {
    deferredReclaims.clear();
    for (OpenGroup group : ownGroups.values()) {
      group.members.values().forEach(member -> member.reply.complete(NOT_OPEN));
    }
  }
}
