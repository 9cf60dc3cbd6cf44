package dev.pulsecache.testkit;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.handler.EndpointBinding;
import java.util.Collection;

/**
 * An endpoint per service that leases its links to the store and to every service.
 *
 * <p>No result that uses a new link is saved until that link's lease has caught up (R6). That takes
 * a lease interval, which never passes between the calls of a test, so no link may be new then.
 */
final class LinkWarmUp {
  private static final Table<Boolean> TABLE = Table.of("pulse_testkit", Boolean.class);

  private LinkWarmUp() {}

  static EndpointBinding<Boolean, Boolean> createBinding(
      String service, Collection<String> services) {
    return new EndpointBinding<>(
        createEndpoint(service),
        (context, callsServices) -> {
          if (callsServices) {
            var _ =
                context.joinAll(
                    services.stream()
                        .map(name -> context.callAsync(createEndpoint(name), false))
                        .toList());
          }
          return context.getStore().get(TABLE.getKey(0)).isPresent();
        });
  }

  static CallKey createCall(String service) {
    ReadEndpoint<Boolean, Boolean> endpoint = createEndpoint(service);
    return new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(true));
  }

  private static ReadEndpoint<Boolean, Boolean> createEndpoint(String service) {
    return ReadEndpoint.of(service + ".pulse_testkit_warm_up", Boolean.class, Boolean.class);
  }
}
