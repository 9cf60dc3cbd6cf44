package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Criticality;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What admission knows about the client of one request.
 *
 * @param criticality replaces that of the endpoint, unless it is null
 * @param hasClosed whether the client has closed its connection; it must be thread-safe
 * @param isReplay whether the request only warms this instance, so that its metrics omit it
 */
public record ClientOptions(
    @Nullable Criticality criticality, BooleanSupplier hasClosed, boolean isReplay) {
  public static final ClientOptions DEFAULT = new ClientOptions(null, () -> false);
  public static final ClientOptions REPLAY = new ClientOptions(null, () -> false, true);

  public ClientOptions(@Nullable Criticality criticality, BooleanSupplier hasClosed) {
    this(criticality, hasClosed, false);
  }
}
