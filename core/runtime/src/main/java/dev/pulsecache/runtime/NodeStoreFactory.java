package dev.pulsecache.runtime;

import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.call.Caller;

/** A {@link java.util.ServiceLoader} service that {@code pulse-store-client} provides. */
public interface NodeStoreFactory {
  NodeStore create(Caller caller, Clock clock, StoreConfig config);
}
