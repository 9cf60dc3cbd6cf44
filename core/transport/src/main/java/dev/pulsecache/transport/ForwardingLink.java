package dev.pulsecache.transport;

import dev.pulsecache.protocol.Frame;

/** The base of a link's decorators. It passes every call on. */
public abstract class ForwardingLink implements Link {
  private final Link delegate;

  protected ForwardingLink(Link delegate) {
    this.delegate = delegate;
  }

  @Override
  public void send(Frame frame) {
    delegate.send(frame);
  }

  @Override
  public void close(String reason) {
    delegate.close(reason);
  }

  @Override
  public int getWireVersion() {
    return delegate.getWireVersion();
  }

  @Override
  public String getPeerId() {
    return delegate.getPeerId();
  }

  @Override
  public boolean isUnixSocket() {
    return delegate.isUnixSocket();
  }

  @Override
  public boolean isOpen() {
    return delegate.isOpen();
  }

  @Override
  public boolean wasEstablished() {
    return delegate.wasEstablished();
  }

  @Override
  public boolean isWritable() {
    return delegate.isWritable();
  }

  @Override
  public long getQueuedBytes() {
    return delegate.getQueuedBytes();
  }

  @Override
  public void closeIfPathFailed() {
    delegate.closeIfPathFailed();
  }

  @Override
  public long getLastWriteDelayNs() {
    return delegate.getLastWriteDelayNs();
  }
}
