package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Puts the cache in front of each cacheable method and of its interceptors, so that a response is
 * cached together with the decisions of those, whether the call arrives on a link or on the port.
 * Used by one thread, before the server starts.
 */
final class ServiceCache {
  private final PulseGrpc pulse;
  private final Set<String> cachedNames = new HashSet<>();

  ServiceCache(PulseGrpc pulse) {
    this.pulse = pulse;
  }

  /** Returns the full names of the methods that are endpoints. */
  Set<String> getCachedNames() {
    return Set.copyOf(cachedNames);
  }

  /** Throws {@link InvalidInputException} if the cluster file lists a method that was not added. */
  void checkListedMethods() {
    Set<String> unknownNames = new TreeSet<>(pulse.settings.cacheableMethods());
    unknownNames.removeAll(cachedNames);
    if (!unknownNames.isEmpty()) {
      throw new InvalidInputException(
          "services.%s.grpc.cacheable: the server has no unary method %s"
              .formatted(pulse.instance.config().service(), String.join(" or ", unknownNames)));
    }
  }

  private boolean isCacheable(MethodDescriptor<?, ?> method) {
    return method.getType() == MethodDescriptor.MethodType.UNARY
        && (method.isSafe()
            || pulse.settings.cacheableMethods().contains(method.getFullMethodName()));
  }

  /** Returns the definition for the port. Only its cacheable methods have {@code interceptors}. */
  ServerServiceDefinition addService(
      ServerServiceDefinition service, List<ServerInterceptor> interceptors, SizeLimits limits) {
    ServerServiceDefinition intercepted = ServerInterceptors.intercept(service, interceptors);
    ServerServiceDefinition serialized =
        ServerInterceptors.useMarshalledMessages(intercepted, BufferMarshaller.INSTANCE);
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    for (ServerMethodDefinition<?, ?> method : service.getMethods()) {
      String name = method.getMethodDescriptor().getFullMethodName();
      methods.add(
          isCacheable(method.getMethodDescriptor())
              ? addEndpoint(serialized.getMethod(name), intercepted.getMethod(name), limits)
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
      ServerMethodDefinition<?, ?> serialized,
      ServerMethodDefinition<?, ?> intercepted,
      SizeLimits limits) {
    var method =
        new CachedMethod(
            pulse,
            (ServerMethodDefinition<ByteBuffer, ByteBuffer>) requireNonNull(serialized),
            intercepted.getServerCallHandler(),
            limits);
    ReadEndpoint<HttpMessage, HttpMessage> endpoint =
        GrpcMessages.createEndpoint(pulse.instance.config().service(), method.getFullName())
            .withCriticality(pulse.settings.getCriticality(method.getFullName()));
    cachedNames.add(method.getFullName());
    pulse.node.addEndpoint(endpoint, method::handleRead);
    return method.definition.withServerCallHandler(
        (call, headers) -> new EntryListener(pulse, method, endpoint.getName(), call, headers));
  }
}
