package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.protocol.manager.CacheManager;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sets the cache mode of each hosted endpoint from the cluster file and from an operator's
 * overrides, which take precedence. Event loop only, except the getters.
 */
public final class CacheSwitch {
  private final CacheManager manager;
  private final Collection<HostedEndpoint> endpoints;
  private volatile CacheModes configured;
  private volatile CacheModes overrides = CacheModes.EMPTY;

  CacheSwitch(CacheManager manager, Collection<HostedEndpoint> endpoints, CacheModes configured) {
    this.manager = manager;
    this.endpoints = endpoints;
    this.configured = configured;
  }

  CacheMode getMode(String endpoint) {
    return requireNonNullElse(
        overrides.findMode(endpoint),
        requireNonNullElse(configured.findMode(endpoint), CacheMode.ON));
  }

  public void setConfiguredModes(CacheModes modes) {
    configured = modes;
    applyModes(() -> {});
  }

  /**
   * Overrides the mode of {@code target}, or removes its overrides if {@code mode} is null. {@code
   * onApplied} runs when the results of the endpoints that changed are revoked.
   */
  public void setOverride(String target, @Nullable CacheMode mode, Runnable onApplied) {
    CacheModes previous = overrides;
    overrides = previous.withMode(target, mode);
    applyModes(onApplied);
  }

  public CacheModes getOverrides() {
    return overrides;
  }

  public void setOverrides(CacheModes modes, Runnable onApplied) {
    overrides = modes;
    applyModes(onApplied);
  }

  private void applyModes(Runnable onApplied) {
    Set<String> changedNames = new HashSet<>();
    for (HostedEndpoint endpoint : endpoints) {
      CacheMode mode = getMode(endpoint.getName());
      if (mode != endpoint.mode) {
        endpoint.mode = mode;
        changedNames.add(endpoint.getName());
        if (endpoint.embeddedOptions != null) {
          changedNames.add(endpoint.embeddedOptions.enclosingEndpoint());
        }
      }
    }
    if (changedNames.isEmpty()) {
      onApplied.run();
      return;
    }
    // Entries that no handler uses would only delay writes.
    boolean isAllOff = endpoints.stream().allMatch(endpoint -> endpoint.mode == CacheMode.OFF);
    manager.clear(key -> isAllOff || changedNames.contains(key.getEndpoint()), onApplied);
  }
}
