import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.postgres.PostgresTracker;

/** The counters of schema.sql, through {@link PostgresTracker} in Java handlers. */
public final class TrackerApplication implements Application {
  public record Settings(String url) {}

  public record Request(int key, long id) {}

  @Override
  public void register(Registry registry) {
    var postgres = new PostgresTracker(CounterSql.createDataSource(registry.getSettings(Settings.class).url()));
    for (String name : CounterSql.QUERIES.keySet()) {
      for (String service : new String[] {"gateway", "counters"}) {
        registry.addRead(createReadEndpoint(service + "." + name), (context, request) ->
            postgres.runQuery(context, connection -> CounterSql.selectCounter(connection, name, request.key)));
      }
      var callee = createReadEndpoint("counters." + name);
      registry.addRead(createReadEndpoint("gateway." + name + "_remote"),
          (context, request) -> context.call(callee, request));
    }
    var total = createReadEndpoint("counters.get_total");
    for (String name : CounterSql.WRITES.keySet()) {
      registry.addWrite(WriteEndpoint.of("gateway." + name, Request.class, Long.class), (context, request) -> {
        postgres.runTransaction(context, connection -> {
          CounterSql.incrementCounter(connection, name, request.key, request.id);
          return true;
        });
        return context.call(total, new Request(request.key, 0));
      });
    }
  }

  private static ReadEndpoint<Request, Long> createReadEndpoint(String name) {
    return ReadEndpoint.of(name, Request.class, Long.class);
  }
}
