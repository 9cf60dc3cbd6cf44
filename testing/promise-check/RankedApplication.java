import dev.pulsecache.api.Application;
import dev.pulsecache.api.Criticality;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import java.util.Locale;

/**
 * Adds a read of each criticality to {@link CounterApplication}. Their calls have the keys of the
 * other reads' calls, so reads of different ranks coalesce and overtake each other.
 */
public final class RankedApplication implements Application {
  @Override
  public void register(Registry registry) {
    new CounterApplication().register(registry);
    var leftValue = ReadEndpoint.of("left.get_value", CounterApplication.Request.class, Long.class);
    for (Criticality criticality : Criticality.values()) {
      String name = "gateway.get_%s_value".formatted(criticality.name().toLowerCase(Locale.ROOT));
      registry.addRead(
          ReadEndpoint.of(name, CounterApplication.Request.class, Long.class).withCriticality(criticality),
          (context, request) -> context.call(leftValue, new CounterApplication.Request(request.key(), 0)));
    }
  }
}
