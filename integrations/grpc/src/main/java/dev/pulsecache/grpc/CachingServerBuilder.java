package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.BindableService;
import io.grpc.ForwardingServerBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Puts the cache in front of each cacheable method and of its interceptors, so that a response is
 * cached together with the decisions of those, whether the call arrives on a link or on the port.
 */
final class CachingServerBuilder extends ForwardingServerBuilder<CachingServerBuilder> {
  private final PulseGrpc pulse;
  private final ServerBuilder<?> delegate;
  private final Map<String, ServerServiceDefinition> servicesByName = new LinkedHashMap<>();
  private final List<ServerInterceptor> interceptors = new ArrayList<>();
  private SizeLimits limits = SizeLimits.DEFAULT;

  CachingServerBuilder(PulseGrpc pulse, ServerBuilder<?> delegate) {
    this.pulse = pulse;
    this.delegate = delegate;
  }

  @Override
  protected ServerBuilder<?> delegate() {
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

  /** From here on, other instances can call the cacheable methods. */
  @Override
  public Server build() {
    Set<String> cacheableNames = listCacheableNames();
    servicesByName.values().forEach(service -> delegate.addService(addCache(service)));
    interceptors.forEach(
        interceptor -> delegate.intercept(new OtherMethodInterceptor(interceptor, cacheableNames)));
    Server server = delegate.build();
    try {
      pulse.node.listen(pulse.instance.config().linkAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return server;
  }

  private Set<String> listCacheableNames() {
    Set<String> names =
        servicesByName.values().stream()
            .flatMap(service -> service.getServiceDescriptor().getMethods().stream())
            .filter(this::isCacheable)
            .map(MethodDescriptor::getFullMethodName)
            .collect(Collectors.toUnmodifiableSet());
    Set<String> unknownNames = new TreeSet<>(pulse.settings.cacheableMethods());
    unknownNames.removeAll(names);
    if (!unknownNames.isEmpty()) {
      throw new InvalidInputException(
          "services.%s.grpc.cacheable: the server has no unary method %s"
              .formatted(pulse.instance.config().service(), String.join(" or ", unknownNames)));
    }
    return names;
  }

  private boolean isCacheable(MethodDescriptor<?, ?> method) {
    return method.getType() == MethodDescriptor.MethodType.UNARY
        && (method.isSafe()
            || pulse.settings.cacheableMethods().contains(method.getFullMethodName()));
  }

  private ServerServiceDefinition addCache(ServerServiceDefinition service) {
    ServerServiceDefinition intercepted = ServerInterceptors.intercept(service, interceptors);
    ServerServiceDefinition serialized =
        ServerInterceptors.useMarshalledMessages(intercepted, BufferMarshaller.INSTANCE);
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    for (ServerMethodDefinition<?, ?> method : service.getMethods()) {
      String name = method.getMethodDescriptor().getFullMethodName();
      methods.add(
          isCacheable(method.getMethodDescriptor())
              ? addEndpoint(serialized.getMethod(name), intercepted.getMethod(name))
              : method);
    }
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder result = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(result::addMethod);
    return result.build();
  }

  /** Returns the definition that serves the server's own port. */
  @SuppressWarnings("unchecked") // The serialized definition has the type of BufferMarshaller.
  private ServerMethodDefinition<?, ?> addEndpoint(
      ServerMethodDefinition<?, ?> serialized, ServerMethodDefinition<?, ?> intercepted) {
    var method =
        new CachedMethod(
            pulse,
            (ServerMethodDefinition<ByteBuffer, ByteBuffer>) requireNonNull(serialized),
            intercepted.getServerCallHandler(),
            limits);
    ReadEndpoint<HttpMessage, HttpMessage> endpoint =
        GrpcMessages.createEndpoint(pulse.instance.config().service(), method.getFullName());
    pulse.node.addEndpoint(endpoint, method::handleRead);
    return method.definition.withServerCallHandler(
        (call, headers) -> new EntryListener(pulse, method, endpoint.getName(), call, headers));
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
