package dev.pulsecache.runtime;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;

/** The endpoints of the services {@code front}, {@code middle} and {@code leaf}. */
final class TestEndpoints {
  static final ReadEndpoint<Integer, Integer> FRONT =
      ReadEndpoint.of("front.get", Integer.class, Integer.class);
  static final ReadEndpoint<Integer, Integer> MIDDLE =
      ReadEndpoint.of("middle.get", Integer.class, Integer.class);
  static final ReadEndpoint<Integer, Integer> LEAF =
      ReadEndpoint.of("leaf.get", Integer.class, Integer.class);
  static final WriteEndpoint<Integer, Integer> FRONT_WRITE =
      WriteEndpoint.of("front.set", Integer.class, Integer.class);
  static final WriteEndpoint<Integer, Integer> MIDDLE_WRITE =
      WriteEndpoint.of("middle.set", Integer.class, Integer.class);
  static final WriteEndpoint<Integer, Integer> LEAF_WRITE =
      WriteEndpoint.of("leaf.set", Integer.class, Integer.class);

  private TestEndpoints() {}
}
