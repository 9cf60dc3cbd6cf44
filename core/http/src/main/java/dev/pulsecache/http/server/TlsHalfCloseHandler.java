package dev.pulsecache.http.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import io.netty.util.ReferenceCountUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Makes a client's {@code close_notify} end only the input (RFC 8446, section 6.1). It precedes the
 * TLS handler.
 *
 * <p>BoringSSL can still write then, but Netty's engine closes both directions, unless it has
 * already recorded that alert. It has no option for this, so the record is set in advance.
 */
final class TlsHalfCloseHandler extends ChannelInboundHandlerAdapter {
  private static final VarHandle RECEIVED_SHUTDOWN = findShutdownField();

  private final ReferenceCountedOpenSslEngine engine;
  private final Runnable onEndOfInput;
  private boolean hasInputEnded;

  TlsHalfCloseHandler(ReferenceCountedOpenSslEngine engine, Runnable onEndOfInput) {
    this.engine = engine;
    this.onEndOfInput = onEndOfInput;
    RECEIVED_SHUTDOWN.set(engine, true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    if (hasInputEnded) {
      ReferenceCountUtil.release(input); // The TLS handler would buffer it without a limit.
      return;
    }
    context.fireChannelRead(input);
    long sslPointer = engine.sslPointer(); // 0 once the engine is destroyed.
    if (sslPointer != 0 && (SSL.getShutdown(sslPointer) & SSL.SSL_RECEIVED_SHUTDOWN) != 0) {
      hasInputEnded = true;
      onEndOfInput.run();
    }
  }

  private static VarHandle findShutdownField() {
    Class<?> owner = ReferenceCountedOpenSslEngine.class;
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, "receivedShutdown", boolean.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot access " + owner.getName() + ".receivedShutdown", e);
    }
  }
}
