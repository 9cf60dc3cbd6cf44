package dev.pulsecache.config;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cache modes by target: {@link #CLUSTER}, a service name or an endpoint name. */
public record CacheModes(Map<String, CacheMode> modesByTarget) {
  public static final String CLUSTER = "";
  public static final CacheModes EMPTY = new CacheModes(Map.of());
  public static final CacheModes ALL_OFF = new CacheModes(Map.of(CLUSTER, CacheMode.OFF));

  /** Returns the mode of the most specific target that covers {@code endpoint}, or null. */
  public @Nullable CacheMode findMode(String endpoint) {
    return modesByTarget.getOrDefault(
        endpoint, modesByTarget.getOrDefault(getService(endpoint), modesByTarget.get(CLUSTER)));
  }

  /** Replaces the modes of {@code target} and of all that it covers. A null mode removes them. */
  public CacheModes withMode(String target, @Nullable CacheMode mode) {
    Map<String, CacheMode> modes = new HashMap<>(modesByTarget);
    modes.keySet().removeIf(name -> covers(target, name));
    if (mode != null) {
      modes.put(target, mode);
    }
    return new CacheModes(Map.copyOf(modes));
  }

  public static boolean covers(String target, String name) {
    return target.equals(CLUSTER) || target.equals(name) || target.equals(getService(name));
  }

  /** Returns the service of an endpoint name. Any other target is returned as it is. */
  public static String getService(String target) {
    int dotIndex = target.indexOf('.');
    return dotIndex < 0 ? target : target.substring(0, dotIndex);
  }
}
