package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.ADD;
import static dev.pulsecache.store.TestApplication.COUNTERS;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.WriteEndpoint;
import java.util.List;

/**
 * Three levels of services over values that only grow. Every view reads counter 0, which makes it
 * hot; a quotient of its own counter, which most writes leave unchanged; and a scan and a page of a
 * group.
 */
final class StressApplication implements Application {
  static final int COUNTER_COUNT = 16;
  static final int GROUP_COUNT = 4;
  static final int DIVISOR = 16;

  static final ReadEndpoint<Integer, View> GET_VIEW =
      ReadEndpoint.of("gateway.get_view", Integer.class, View.class);
  static final WriteEndpoint<Integer, Long> INCREMENT =
      WriteEndpoint.of("gateway.increment", Integer.class, Long.class);

  /** Inserts a row into a group, and counts it in the group's first row, in one batch. */
  static final WriteEndpoint<Insert, Boolean> INSERT =
      WriteEndpoint.of("gateway.insert", Insert.class, Boolean.class);

  private static final ReadEndpoint<Integer, View> RENDER =
      ReadEndpoint.of("views.render", Integer.class, View.class);
  private static final ReadEndpoint<Integer, Long> GET_VALUE =
      ReadEndpoint.of("rows.get_value", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Long> GET_QUOTIENT =
      ReadEndpoint.of("rows.get_quotient", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Long> GET_PAGE =
      ReadEndpoint.of("rows.get_page", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Group> GET_GROUP =
      ReadEndpoint.of("rows.get_group", Integer.class, Group.class);

  record Group(long recordedCount, long scannedCount) {}

  record View(int id, long hotValue, long quotient, Group group, long pagedCount, String padding) {}

  record Insert(int groupIndex, long rowId) {}

  @Override
  public void register(Registry registry) {
    registry.addUpdateFunction(ADD);
    registry.addRead(GET_VIEW, (context, id) -> context.call(RENDER, id));
    registry.addRead(
        RENDER,
        (context, id) ->
            new View(
                id,
                context.call(GET_VALUE, 0),
                context.call(GET_QUOTIENT, id % COUNTER_COUNT),
                context.call(GET_GROUP, id % GROUP_COUNT),
                context.call(GET_PAGE, id % GROUP_COUNT),
                "x".repeat(id % 7 * 500)));
    registry.addRead(GET_VALUE, StressApplication::readCounter);
    registry.addRead(GET_QUOTIENT, (context, index) -> readCounter(context, index) / DIVISOR);
    registry.addRead(
        GET_PAGE,
        (context, index) ->
            context.getStore().scanPage(Scan.of(ACCOUNTS.getKey(index), 2)).rows().stream()
                .mapToLong(Row::value)
                .sum());
    registry.addRead(
        GET_GROUP,
        (context, index) -> {
          List<Row<Long>> rows = context.getStore().scan(ACCOUNTS.getKey(index));
          return rows.isEmpty()
              ? new Group(0, 0)
              : new Group(rows.getFirst().value(), rows.size() - 1);
        });
    registry.addWrite(
        INCREMENT, (context, index) -> context.getStore().update(COUNTERS.getKey(index), ADD, 1L));
    registry.addWrite(
        INSERT,
        (context, insert) ->
            context
                .getStore()
                .commit(
                    new Batch()
                        .update(ACCOUNTS.getKey(insert.groupIndex, 0), ADD, 1L)
                        .put(ACCOUNTS.getKey(insert.groupIndex, insert.rowId), 0L)));
  }

  private static long readCounter(ReadContext context, int index) {
    return context.getStore().get(COUNTERS.getKey(index)).orElse(0L);
  }
}
