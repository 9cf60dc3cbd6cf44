package dev.pulsecache.runtime.routing;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Looks up the addresses of a DNS name. It may block. */
@FunctionalInterface
public interface NameResolver {
  NameResolver SYSTEM = name -> List.of(InetAddress.getAllByName(name));

  List<InetAddress> resolve(String name) throws UnknownHostException;
}
