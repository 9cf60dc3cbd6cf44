package dev.pulsecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets a listener accept both TLS and plaintext, by the first byte of each connection. Netty's
 * OptionalSslHandler would let a server that writes first do so before it knows which to use.
 */
final class TlsDetector extends ByteToMessageDecoder {
  /** No link, Raft connection or HTTP request starts with this byte. */
  private static final byte TLS_HANDSHAKE_RECORD_TYPE = 22;

  private final Supplier<SslHandler> handlerFactory;
  private final boolean defersActivation;

  /** With {@code defersActivation}, later handlers see the channel as active only afterwards. */
  TlsDetector(Supplier<SslHandler> handlerFactory, boolean defersActivation) {
    this.handlerFactory = handlerFactory;
    this.defersActivation = defersActivation;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!defersActivation) {
      context.fireChannelActive();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD_TYPE) {
      context.pipeline().addAfter(context.name(), null, handlerFactory.get());
    }
    if (defersActivation) {
      context.fireChannelActive();
    }
    context.pipeline().remove(this); // This passes the input on.
  }
}
