package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Criticality;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What admission knows about the client of one request.
 *
 * @param criticality replaces that of the endpoint, unless it is null
 * @param hasClosed whether the client has closed its connection; it must be thread-safe
 */
public record ClientOptions(@Nullable Criticality criticality, BooleanSupplier hasClosed) {
  public static final ClientOptions DEFAULT = new ClientOptions(null, () -> false);
}
