package dev.pulsecache.testkit;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.handler.EndpointBinding;
import java.util.Collection;

/**
 * An endpoint per service that leases its links to the store and to every service. Its argument is
 * the height of its result.
 *
 * <p>A link has a lease for each height that it has carried. No result that uses a new link, or a
 * new height on a link, is saved until that lease has caught up (R6). That takes a lease interval,
 * which never passes between the calls of a test, so neither may be new then.
 */
final class LinkWarmUp {
  private static final Table<Boolean> TABLE = Table.of("pulse_testkit", Boolean.class);

  private LinkWarmUp() {}

  static EndpointBinding<Integer, Boolean> createBinding(
      String service, Collection<String> services) {
    return new EndpointBinding<>(
        createEndpoint(service),
        (context, height) -> {
          if (height > 1) {
            var _ =
                context.joinAll(
                    services.stream()
                        .map(name -> context.callAsync(createEndpoint(name), height - 1))
                        .toList());
          }
          return context.getStore().get(TABLE.getKey(0)).isPresent();
        });
  }

  static CallKey createCall(String service, int height) {
    ReadEndpoint<Integer, Boolean> endpoint = createEndpoint(service);
    return new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(height));
  }

  private static ReadEndpoint<Integer, Boolean> createEndpoint(String service) {
    return ReadEndpoint.of(service + ".pulse_testkit_warm_up", Integer.class, Boolean.class);
  }
}
