package dev.pulsecache.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Works around a defect of Netty 4.2.21: a socket whose event mask becomes empty is removed from
 * epoll and never added again, which truncates a large response to a half-closed client. This
 * handler replaces an empty mask with {@code EPOLLET}, which selects no event either.
 */
record NonEmptyMaskIoHandler(IoHandler delegate) implements IoHandler {
  /** Spring Boot 4.0 selects a version of Netty without {@code EpollIoOps.NONE}. */
  private static final IoOps EMPTY_MASK = EpollIoOps.valueOf(0);

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  private record Registration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps mask) {
      return delegate.submit(mask.equals(EMPTY_MASK) ? EpollIoOps.EPOLLET : mask);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }
}
