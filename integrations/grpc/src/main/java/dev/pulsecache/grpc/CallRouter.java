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

  final ManagedChannel plainChannel;

  /** Null if the channel has an option that only plain gRPC honors. */
  private final @Nullable ChannelSettings settings;

  /** The calls that wait for the node, which the plain channel's shutdown does not know. */
  final PendingCalls pendingCalls = new PendingCalls();

  private final Map<String, ReadEndpoint<HttpMessage, HttpMessage>> endpointsByMethodName =
      new ConcurrentHashMap<>();

  CallRouter(
      PulseGrpc pulse,
      String service,
      ManagedChannel plainChannel,
      @Nullable ChannelSettings settings) {
    this.pulse = pulse;
    this.service = service;
    this.plainChannel = plainChannel;
    this.settings = settings;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    ServiceConfig callee = pulse.node.getConfig().services().get(service);
    // Call credentials and stream tracers add their metadata only in the transport, where no key
    // would have it.
    if (callee == null
        || settings == null
        || !isCacheable(callee, method)
        || options.getCredentials() != null
        || !options.getStreamTracerFactories().isEmpty()
        || plainChannel.isShutdown()) {
      return createPlainCall(MethodRun.findCurrent(), method, options);
    }
    return new CachedClientCall<>(
        this, settings, getSettings(callee).ignoredMetadata(), method, options);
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
