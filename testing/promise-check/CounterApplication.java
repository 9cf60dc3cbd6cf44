import dev.pulsecache.api.Application;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Counters that only increase, behind the diamond gateway -> left, right -> counters -> store. */
public final class CounterApplication implements Application {
  /** {@code id} identifies a write, or distinguishes the cache keys of reads of one counter. */
  public record Request(int key, long id) {}

  public record Response(List<Long> values) {}

  private static final int BUCKET_WIDTH = 8;
  private static final long EXPIRY_PERIOD_MS = 500;
  private static final int NEW_ROW_KEY = 64;
  private static final long MAX_INITIAL_VALUE_DELAY_NS = 4_000_000;
  private static final int PADDING_ROW_COUNT = 40;
  private static final int EXPENSIVE_ITERATION_COUNT = 1_000_000;
  private static final Table<Long> PADDING = Table.of("padding", Long.class);
  private static final Table<Long> COUNTERS = Table.of("counters", Long.class).withPartitionParts(1);
  private static final Table<Long> APPLY_COUNTS =
      Table.of("apply_counts", Long.class).withPartitionParts(1);
  private static final UpdateFunction<Long, Boolean, Long> INCREMENT = createIncrement(COUNTERS);
  private static final UpdateFunction<Long, Boolean, Long> COUNT = createIncrement(APPLY_COUNTS);

  private Registry registry;

  @Override
  public void register(Registry registry) {
    this.registry = registry;
    registry.addUpdateFunction(INCREMENT);
    registry.addUpdateFunction(COUNT);

    var value = ReadEndpoint.of("counters.get_value", Request.class, Long.class)
        .withRoutingKey(request -> COUNTERS.getKey(request.key));
    registry.addRead(value, CounterApplication::readCounter);
    var leftValue = addProxy("left.get_value", value);
    var rightValue = addProxy("right.get_value", value);
    addProxy("gateway.get_value", leftValue);
    addRead("gateway.get_row", CounterApplication::readCounter);

    // Early cutoff at heights 1 and 2, and a threshold with two dependencies.
    var nearBucket = addRead("counters.get_bucket",
        (context, request) -> readCounter(context, request) / BUCKET_WIDTH);
    var farBucket = addRead("right.get_bucket",
        (context, request) -> context.call(value, request) / BUCKET_WIDTH);
    addProxy("gateway.get_near_bucket", addProxy("left.get_bucket", nearBucket));
    addProxy("gateway.get_far_bucket", farBucket);
    addRead("gateway.get_sum_bucket", (context, request) ->
        (context.call(leftValue, request) + context.call(rightValue, new Request(request.key ^ 1, 0)))
            / BUCKET_WIDTH);

    // A proxy drops the id, so thousands of ids depend on one entry, at one level or at two.
    var leftPage = addProxy("left.get_page", value);
    var rightPage = addProxy("right.get_page", nearBucket);
    registry.addRead(ReadEndpoint.of("gateway.get_diamond", Request.class, Response.class),
        (context, request) -> new Response(List.of(
            context.call(leftPage, request),
            context.call(rightPage, request),
            context.call(rightValue, new Request(request.key, 0)))));
    addRead("gateway.get_page", (context, request) -> context.call(leftPage, request));
    addRead("gateway.get_page_bucket", (context, request) -> context.call(rightPage, request));

    addProxy("gateway.count_rows", addRead("counters.count_rows", (context, request) ->
        (long) context.getStore().scan(APPLY_COUNTS.getKey(request.key)).size()));
    addRead("gateway.get_apply_count", CounterApplication::readApplyCount);
    addProxy("gateway.get_expiry", addRead("left.get_expiry", (context, request) -> {
      context.call(value, request);
      return context.getClock().getTime(Duration.ofMillis(EXPIRY_PERIOD_MS)).toEpochMilli() + EXPIRY_PERIOD_MS;
    }));
    addProxy("gateway.get_nonce", addRead("right.get_nonce", (context, request) -> {
      context.call(value, request);
      context.markUncacheable();
      return ThreadLocalRandom.current().nextLong();
    }));

    addWrite("increment", leftValue, (context, request) ->
        List.of(context.getStore().update(COUNTERS.getKey(request.key), INCREMENT, false)));
    addWrite("commit_batch", rightValue, (context, request) -> commitBatch(context, request, false));
    addWrite("reject_batch", rightValue, (context, request) -> commitBatch(context, request, true));
    addWrite("throw_after_batch", rightValue, (context, request) -> {
      commitBatch(context, request, false);
      throw new IllegalStateException("injected failure after write " + request.id);
    });
    addWrite("expect_batch", rightValue, CounterApplication::commitIfUnchanged);
    addWrite("expensive_batch", rightValue, (context, request) -> {
      consumeCpu(request);
      return commitBatch(context, request, false);
    });
    addRowCreation();
    addLoadReads();
  }

  /** Adds a read that fills the caches with store entries, and one that overloads the cores. */
  private void addLoadReads() {
    var wide = addRead("counters.get_wide", (context, request) -> {
      context.getStore().getAll(
          IntStream.range(0, PADDING_ROW_COUNT).mapToObj(index -> PADDING.getKey(request.id, index)).toList());
      return readCounter(context, request);
    });
    var leftWide = addRead("left.get_wide", (context, request) -> context.call(wide, request));
    addRead("gateway.get_wide", (context, request) -> context.call(leftWide, request));
    var expensive = addRead("counters.get_expensive", (context, request) -> {
      consumeCpu(request);
      return readCounter(context, request);
    });
    addRead("gateway.get_expensive", (context, request) -> context.call(expensive, request));
  }

  private static void consumeCpu(Request request) {
    long state = request.id | 1;
    for (int iteration = 0; iteration < EXPENSIVE_ITERATION_COUNT; iteration++) {
      state *= state + 2;
    }
    if (state == 0) {
      throw new AssertionError("a product of odd numbers is 0");
    }
  }

  /** Fails with 503 after a failed expectation, which must have had no effect. */
  private static List<Long> commitIfUnchanged(WriteContext context, Request request) {
    var key = COUNTERS.getKey(request.key);
    Long current = context.getStore().get(key).orElse(null);
    var batch = new Batch()
        .update(APPLY_COUNTS.getKey(request.key, request.id), COUNT, false)
        .expect(key, current)
        .put(key, current == null ? 1 : current + 1);
    if (!context.getStore().commitAsync(batch).join()) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, "failed expectation");
    }
    return List.of();
  }

  /** The cluster file declares this method, so that the initial value is cached. */
  private static void delayInitialValue() {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_INITIAL_VALUE_DELAY_NS));
  }

  /** Adds a write that creates a row while its initial value is being read, and then reads it. */
  private void addRowCreation() {
    registry.addInitialValues(APPLY_COUNTS, key -> {
      if (key.getLong(0) == NEW_ROW_KEY) {
        delayInitialValue();
      }
      return 0L;
    });
    var applyCount = addRead("counters.get_apply_count", CounterApplication::readApplyCount);
    registry.addWrite(WriteEndpoint.of("gateway.create_row", Request.class, Long.class),
        (context, request) -> {
          var concurrentRead = context.callAsync(applyCount, request);
          context.getStore().update(APPLY_COUNTS.getKey(request.key, request.id), COUNT, false);
          concurrentRead.join();
          return context.call(applyCount, request);
        });
  }

  private static UpdateFunction<Long, Boolean, Long> createIncrement(Table<Long> table) {
    return UpdateFunction.of(table + ".increment", table, Boolean.class, Long.class,
        (current, shouldReject) -> {
          if (shouldReject) {
            throw new RejectedException("injected rejection");
          }
          long next = current.orElse(0L) + 1;
          return new Update<>(next, next);
        });
  }

  private static long readCounter(ReadContext context, Request request) {
    return context.getStore().get(COUNTERS.getKey(request.key)).orElse(0L);
  }

  private static long readApplyCount(ReadContext context, Request request) {
    return context.getStore().get(APPLY_COUNTS.getKey(request.key, request.id)).orElseThrow();
  }

  private static List<Long> commitBatch(WriteContext context, Request request, boolean shouldReject) {
    context.getStore().commit(new Batch()
        .update(COUNTERS.getKey(request.key), INCREMENT, false)
        .update(APPLY_COUNTS.getKey(request.key, request.id), COUNT, shouldReject));
    return List.of();
  }

  private ReadEndpoint<Request, Long> addRead(String name, Handler<ReadContext, Request, Long> handler) {
    var endpoint = ReadEndpoint.of(name, Request.class, Long.class);
    registry.addRead(endpoint, handler);
    return endpoint;
  }

  private ReadEndpoint<Request, Long> addProxy(String name, ReadEndpoint<Request, Long> callee) {
    return addRead(name, (context, request) -> context.call(callee, new Request(request.key, 0)));
  }

  /** Adds a write at the counters service, and one at the gateway that calls it and then reads. */
  private void addWrite(String method, ReadEndpoint<Request, Long> read,
      Handler<WriteContext, Request, List<Long>> handler) {
    var write = WriteEndpoint.of("counters." + method, Request.class, Response.class);
    registry.addWrite(write, (context, request) -> new Response(handler.handle(context, request)));
    registry.addWrite(WriteEndpoint.of("gateway." + method, Request.class, Response.class),
        (context, request) -> {
          var values = new ArrayList<>(context.call(write, request).values());
          values.add(context.call(read, new Request(request.key, 0)));
          return new Response(values);
        });
  }
}
