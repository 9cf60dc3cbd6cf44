import dev.pulsecache.api.Application;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteEndpoint;
import java.util.List;

/** Each write adds an entry to an account and increments its count, in one batch. */
public final class LedgerApplication implements Application {
  public record Entry(int account, long number) {}

  public record Count(long value) {}

  public record Entries(List<Entry> entries) {}

  private static final Table<Entry> ENTRIES = Table.of("entries", Entry.class).withPartitionParts(1);
  private static final Table<Count> COUNTS = Table.of("counts", Count.class).withPartitionParts(1);
  private static final UpdateFunction<Count, Count, Long> ADD =
      UpdateFunction.of("add", COUNTS, Count.class, Long.class, (current, delta) -> {
        long value = current.map(Count::value).orElse(0L) + delta.value();
        return new Update<>(new Count(value), value);
      });
  private static final ReadEndpoint<Integer, Long> GET_COUNT =
      ReadEndpoint.of("ledger.get_count", Integer.class, Long.class);
  private static final WriteEndpoint<Entry, Entry> ADD_ENTRY =
      WriteEndpoint.of("ledger.add_entry", Entry.class, Entry.class);

  @Override
  public void register(Registry registry) {
    registry.addUpdateFunction(ADD);
    registry.addRead(GET_COUNT, (context, account) ->
        context.getStore().get(COUNTS.getKey(account)).map(Count::value).orElse(0L));
    registry.addWrite(ADD_ENTRY, (context, entry) -> {
      context.getStore().commit(new Batch()
          .put(ENTRIES.getKey(entry.account(), entry.number()), entry)
          .update(COUNTS.getKey(entry.account()), ADD, new Count(1)));
      return entry;
    });
    registry.addRead(ReadEndpoint.of("gateway.get_count", Entry.class, Long.class),
        (context, entry) -> context.call(GET_COUNT, entry.account()));
    registry.addRead(ReadEndpoint.of("gateway.list_entries", Entry.class, Entries.class),
        (context, entry) -> new Entries(
            context.getStore().scan(ENTRIES.getKey(entry.account())).stream().map(row -> row.value()).toList()));
    registry.addWrite(WriteEndpoint.of("gateway.add_entry", Entry.class, Entry.class),
        (context, entry) -> context.call(ADD_ENTRY, entry));
  }
}
