package dev.pulsecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the handshake that a link address sends to a new connection, and opens no link. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class HandshakeProbe extends ByteToMessageDecoder {
  private final CompletableFuture<Handshake> answer = new CompletableFuture<>();

  private HandshakeProbe() {}

  /** Returns a future that completes on {@code loop}, and fails after {@code timeoutNs}. */
  static CompletableFuture<Handshake> fetchHandshake(
      IoLoop loop,
      ChannelFactory channelFactory,
      InetSocketAddress address,
      String peerId,
      long timeoutNs) {
    var probe = new HandshakeProbe();
    try {
      Channel channel =
          channelFactory
              .connectToPeer(
                  loop,
                  address,
                  newChannel -> {
                    newChannel.attr(ChannelFactory.PEER_ID).set(peerId);
                    newChannel.pipeline().addLast(probe);
                  })
              .channel();
      IoLoop.Timer timer = loop.schedule(channel::close, timeoutNs);
      channel
          .closeFuture()
          .addListener(
              _ -> {
                timer.cancel();
                probe.answer.completeExceptionally(new IOException(peerId + " did not answer"));
              });
    } catch (ChannelException e) {
      probe.answer.completeExceptionally(e); // The process has no free file descriptor.
    }
    return probe.answer;
  }

  /** A listener with a {@link TlsDetector} waits for a byte. This one starts every handshake. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(context.alloc().buffer(1).writeByte('P'));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    Handshake handshake = Handshake.decode(input);
    if (handshake != null) {
      answer.complete(handshake);
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
