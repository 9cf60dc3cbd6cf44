package dev.pulsecache.replication.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reads the handshake of the process that listens on a member's address, and disconnects. Two
 * deployments may list the same host names, so only the local resolution of a name shows which
 * process is the member.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class AddressCheck extends SimpleChannelInboundHandler<ByteBuf> {
  private final CompletableFuture<String> handshake;

  private AddressCheck(CompletableFuture<String> handshake) {
    this.handshake = handshake;
  }

  /** Completes {@code handshake} on the channel's event loop, with an empty string on a failure. */
  static void attachTo(Channel channel, CompletableFuture<String> handshake) {
    channel.config().setConnectTimeoutMillis(PeerConnection.TIMEOUT_MS);
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(PeerConnection.TIMEOUT_MS, TimeUnit.MILLISECONDS),
            new LengthFieldBasedFrameDecoder(
                PeerConnection.HEADER_BYTES + PeerConnection.MAX_HANDSHAKE_BYTES,
                /* lengthFieldOffset= */ 0,
                /* lengthFieldLength= */ Integer.BYTES,
                /* lengthAdjustment= */ PeerConnection.HEADER_BYTES - Integer.BYTES,
                /* initialBytesToStrip= */ PeerConnection.HEADER_BYTES),
            new AddressCheck(handshake));
    channel.closeFuture().addListener(_ -> handshake.complete(""));
  }

  /** A listener that also accepts TLS answers only after the first byte, here of a frame length. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(context.alloc().buffer().writeInt(0));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
    handshake.complete(body.toString(UTF_8));
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
