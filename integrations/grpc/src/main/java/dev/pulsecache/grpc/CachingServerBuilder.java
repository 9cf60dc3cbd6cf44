package dev.pulsecache.grpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.BindableService;
import io.grpc.ForwardingServerBuilder;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records the services, interceptors and limits that a {@link ServiceCache} needs. */
final class CachingServerBuilder extends ForwardingServerBuilder<CachingServerBuilder> {
  /** The forwarded options that concern only connections, threads, encodings or other methods. */
  private static final Set<String> SUPPORTED_OPTIONS =
      Set.of(
          "addMetricSink",
          "compressorRegistry",
          "decompressorRegistry",
          "directExecutor",
          "executor",
          "fallbackHandlerRegistry",
          "handshakeTimeout",
          "keepAliveTime",
          "keepAliveTimeout",
          "maxConnectionAge",
          "maxConnectionAgeGrace",
          "maxConnectionIdle",
          "maxInboundMessageSize",
          "maxInboundMetadataSize",
          "permitKeepAliveTime",
          "permitKeepAliveWithoutCalls",
          "toString");

  private final BuilderOptions options = new BuilderOptions(SUPPORTED_OPTIONS);
  private final PulseGrpc pulse;
  private final ServerBuilder<?> delegate;
  private final Map<String, ServerServiceDefinition> servicesByName = new LinkedHashMap<>();
  private final List<ServerInterceptor> interceptors = new ArrayList<>();
  private SizeLimits limits = SizeLimits.DEFAULT;

  /** Only this class needs {@code grpc-netty-shaded}, which Spring Boot does not bring. */
  CachingServerBuilder(PulseGrpc pulse, SocketAddress address, ServerCredentials credentials) {
    this.pulse = pulse;
    this.delegate = NettyServerBuilder.forAddress(address, credentials);
    if (credentials instanceof TlsServerCredentials tls) {
      pulse.checkClientAuthentication(tls.getClientAuth(), options);
    } else if (!(credentials instanceof InsecureServerCredentials)) {
      options.addUnsupportedOption(credentials.getClass().getSimpleName());
    }
  }

  @Override
  protected ServerBuilder<?> delegate() {
    options.recordForwardedOption();
    return delegate;
  }

  @CanIgnoreReturnValue
  @Override
  public CachingServerBuilder addService(BindableService service) {
    return addService(service.bindService());
  }

  @CanIgnoreReturnValue
  @Override
  public CachingServerBuilder addService(ServerServiceDefinition service) {
    servicesByName.put(service.getServiceDescriptor().getName(), service);
    return this;
  }

  @CanIgnoreReturnValue
  @Override
  public CachingServerBuilder intercept(ServerInterceptor interceptor) {
    interceptors.add(interceptor);
    return this;
  }

  @Override
  public CachingServerBuilder maxInboundMessageSize(int byteCount) {
    limits = limits.withMessageBytes(byteCount);
    return super.maxInboundMessageSize(byteCount);
  }

  @Override
  public CachingServerBuilder maxInboundMetadataSize(int byteCount) {
    limits = limits.withMetadataBytes(byteCount);
    return super.maxInboundMetadataSize(byteCount);
  }

  /** From here on, other instances can call the cacheable methods, or learn that none is cached. */
  @Override
  public Server build() {
    if (options.checkSupported("The server")) {
      addCachedServices();
    } else {
      servicesByName.values().forEach(delegate::addService);
      interceptors.forEach(delegate::intercept);
    }
    delegate.intercept(new CountingInterceptor(pulse.node.getPlainRequests()));
    Server server = delegate.build();
    try {
      pulse.node.listen(pulse.instance.config().linkAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return server;
  }

  private void addCachedServices() {
    var cache = new ServiceCache(pulse);
    for (ServerServiceDefinition service : servicesByName.values()) {
      delegate.addService(cache.addService(service, interceptors, limits));
    }
    cache.checkListedMethods();
    Set<String> cacheableNames = cache.getCachedNames();
    interceptors.forEach(
        interceptor -> delegate.intercept(new OtherMethodInterceptor(interceptor, cacheableNames)));
  }

  /** Skips the cacheable methods, which run the interceptor behind the cache. */
  private record OtherMethodInterceptor(ServerInterceptor delegate, Set<String> cacheableNames)
      implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      return cacheableNames.contains(call.getMethodDescriptor().getFullMethodName())
          ? next.startCall(call, headers)
          : delegate.interceptCall(call, headers, next);
    }
  }
}
