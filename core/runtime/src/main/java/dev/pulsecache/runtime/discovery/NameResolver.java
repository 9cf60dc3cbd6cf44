package dev.pulsecache.runtime.discovery;

import dev.pulsecache.transport.SystemResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;

/** Looks up the addresses of a DNS name. It may block. */
@FunctionalInterface
public interface NameResolver {
  NameResolver SYSTEM = SystemResolver::resolveName;

  /**
   * Returns the current addresses of {@code name}, or none if the name does not exist.
   *
   * @throws IOException if there is no answer
   */
  List<InetAddress> resolve(String name) throws IOException;
}
