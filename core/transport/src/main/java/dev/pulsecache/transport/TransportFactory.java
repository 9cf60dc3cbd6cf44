package dev.pulsecache.transport;

/** A network: {@link ChannelFactory} in production, or a simulated one. */
public interface TransportFactory {
  /** Creates a transport that links only with peers of the same {@code clusterName}. */
  Transport createTransport(
      IoLoop loop, String clusterName, String instanceId, LinkSettings settings);
}
