package dev.pulsecache.runtime;

import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.runtime.call.CallScope;

/** A node's access to the store. */
public interface NodeStore {
  /** Returns the store as one handler run sees it. Thread-safe. */
  StoreWriter createStore(CallScope scope);

  /** Applies the shards of a changed cluster file. Event loop only. */
  void updateConfig(StoreConfig config);
}
