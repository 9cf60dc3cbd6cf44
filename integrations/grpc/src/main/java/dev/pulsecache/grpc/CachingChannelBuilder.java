package dev.pulsecache.grpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingChannelBuilder2;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Puts the cache behind the channel's interceptors, so that the key has the metadata they add. */
final class CachingChannelBuilder extends ForwardingChannelBuilder2<CachingChannelBuilder> {
  /**
   * The forwarded options that this class applies, or that concern only connections or encodings.
   */
  private static final Set<String> SUPPORTED_OPTIONS =
      Set.of(
          "addMetricSink",
          "compressorRegistry",
          "decompressorRegistry",
          "defaultLoadBalancingPolicy",
          "defaultServiceConfig",
          "directExecutor",
          "disableRetry",
          "disableServiceConfigLookUp",
          "enableRetry",
          "executor",
          "idleTimeout",
          "keepAliveTime",
          "keepAliveTimeout",
          "keepAliveWithoutCalls",
          "maxHedgedAttempts",
          "maxInboundMessageSize",
          "maxInboundMetadataSize",
          "maxRetryAttempts",
          "maxTraceEvents",
          "nameResolverFactory",
          "offloadExecutor",
          "overrideAuthority",
          "perRpcBufferLimit",
          "proxyDetector",
          "retryBufferSize",
          "setNameResolverArg",
          "toString",
          "userAgent");

  private final BuilderOptions options = new BuilderOptions(SUPPORTED_OPTIONS);
  private final PulseGrpc pulse;
  private final String service;
  private final ManagedChannelBuilder<?> delegate;
  private final List<ClientInterceptor> interceptors = new ArrayList<>();
  private @Nullable String userAgent;
  private @Nullable Executor executor;
  private SizeLimits limits = SizeLimits.DEFAULT;

  CachingChannelBuilder(PulseGrpc pulse, String service, ManagedChannelBuilder<?> delegate) {
    this.pulse = pulse;
    this.service = service;
    this.delegate = delegate;
  }

  @Override
  protected ManagedChannelBuilder<?> delegate() {
    options.recordForwardedOption();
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
  public CachingChannelBuilder userAgent(String newUserAgent) {
    userAgent = newUserAgent;
    return super.userAgent(newUserAgent);
  }

  @Override
  public CachingChannelBuilder executor(Executor newExecutor) {
    executor = newExecutor;
    return super.executor(newExecutor);
  }

  @Override
  public CachingChannelBuilder defaultServiceConfig(@Nullable Map<String, ?> serviceConfig) {
    options.recordServiceConfig(serviceConfig);
    return super.defaultServiceConfig(serviceConfig);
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
    ChannelSettings settings =
        options.checkSupported("The channel to " + service)
            ? ChannelSettings.create(limits, userAgent, executor)
            : null;
    var router = new CallRouter(pulse, service, delegate.build(), settings);
    return new CachingChannel(ClientInterceptors.intercept(router, interceptors), router);
  }
}
