package dev.pulsecache.transport;

import io.netty.channel.Channel;

/** A seam for fault injection, applied to every channel of a {@link ChannelFactory}. */
@FunctionalInterface
public interface ChannelCustomizer {
  ChannelCustomizer NONE = _ -> {};

  /**
   * Called on the channel's event loop while its pipeline is empty, so added handlers see raw
   * socket bytes. An accepted channel has a parent. See also {@link ChannelFactory#PEER_ID}.
   */
  void customize(Channel channel);
}
