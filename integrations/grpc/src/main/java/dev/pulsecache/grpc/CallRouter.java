package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Sends one service's cacheable calls through the node, and all others as plain gRPC. */
final class CallRouter extends Channel {
  final PulseGrpc pulse;
  private final String service;

  /** What the callee sees on a link. It does not depend on the address that a caller dials. */
  final String linkAuthority;

  final ManagedChannel plainChannel;
  final SizeLimits limits;
  private final Map<String, ReadEndpoint<HttpMessage, HttpMessage>> endpointsByMethodName =
      new ConcurrentHashMap<>();

  CallRouter(
      PulseGrpc pulse,
      String service,
      String linkAuthority,
      ManagedChannel plainChannel,
      SizeLimits limits) {
    this.pulse = pulse;
    this.service = service;
    this.linkAuthority = linkAuthority;
    this.plainChannel = plainChannel;
    this.limits = limits;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    ServiceConfig callee = pulse.node.getConfig().services().get(service);
    // Call credentials add their metadata only in the transport, where no key would have it.
    if (callee == null
        || !isCacheable(callee, method)
        || options.getCredentials() != null
        || plainChannel.isShutdown()) {
      return createPlainCall(MethodRun.findCurrent(), method, options);
    }
    return new CachedClientCall<>(this, getSettings(callee).ignoredMetadata(), method, options);
  }

  /** A sidecar has no descriptors, so it serves only the listed methods. */
  private static boolean isCacheable(ServiceConfig callee, MethodDescriptor<?, ?> method) {
    return method.getType() == MethodDescriptor.MethodType.UNARY
        && ((method.isSafe() && callee.sidecar() == null)
            || getSettings(callee).cacheableMethods().contains(method.getFullMethodName()));
  }

  private static GrpcConfig getSettings(ServiceConfig callee) {
    return requireNonNullElse(callee.grpc(), GrpcConfig.DEFAULT);
  }

  /** Returns a call that nothing tracks, so the response of {@code run} is not cached. */
  <Q, R> ClientCall<Q, R> createPlainCall(
      @Nullable MethodRun run, MethodDescriptor<Q, R> method, CallOptions options) {
    if (run != null) {
      run.markUnsaved(
          UnsavedReason.UNTRACKED_INPUT,
          "It calls " + method.getFullMethodName() + " as plain gRPC, which is not tracked.");
    }
    return plainChannel.newCall(method, options);
  }

  ReadEndpoint<HttpMessage, HttpMessage> getEndpoint(String fullMethodName) {
    return endpointsByMethodName.computeIfAbsent(
        fullMethodName, name -> GrpcMessages.createEndpoint(service, name));
  }

  @Override
  public String authority() {
    return plainChannel.authority();
  }
}
