package dev.pulsecache.grpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingChannelBuilder2;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.util.ArrayList;
import java.util.List;

/** Puts the cache behind the channel's interceptors, so that the key has the metadata they add. */
final class CachingChannelBuilder extends ForwardingChannelBuilder2<CachingChannelBuilder> {
  private final PulseGrpc pulse;
  private final String service;
  private final ManagedChannelBuilder<?> delegate;
  private final List<ClientInterceptor> interceptors = new ArrayList<>();
  private String authority;
  private SizeLimits limits = SizeLimits.DEFAULT;

  CachingChannelBuilder(PulseGrpc pulse, String service, ManagedChannelBuilder<?> delegate) {
    this.pulse = pulse;
    this.service = service;
    this.authority = service;
    this.delegate = delegate;
  }

  @Override
  protected ManagedChannelBuilder<?> delegate() {
    return delegate;
  }

  @CanIgnoreReturnValue
  @Override
  public CachingChannelBuilder intercept(List<ClientInterceptor> added) {
    interceptors.addAll(added);
    return this;
  }

  @Override
  public CachingChannelBuilder intercept(ClientInterceptor... added) {
    return intercept(List.of(added));
  }

  @Override
  public CachingChannelBuilder overrideAuthority(String newAuthority) {
    authority = newAuthority;
    return super.overrideAuthority(newAuthority);
  }

  @Override
  public CachingChannelBuilder maxInboundMessageSize(int byteCount) {
    limits = limits.withMessageBytes(byteCount);
    return super.maxInboundMessageSize(byteCount);
  }

  @Override
  public CachingChannelBuilder maxInboundMetadataSize(int byteCount) {
    limits = limits.withMetadataBytes(byteCount);
    return super.maxInboundMetadataSize(byteCount);
  }

  @Override
  public ManagedChannel build() {
    var router = new CallRouter(pulse, service, authority, delegate.build(), limits);
    return new CachingChannel(ClientInterceptors.intercept(router, interceptors), router);
  }
}
