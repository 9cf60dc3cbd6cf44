package com.acme.shop;

import static com.acme.shop.EchoInterceptor.createKey;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;

/** What an application adds for a sidecar: it forwards the context, and marks its responses. */
final class SidecarClient implements ServerInterceptor, ClientInterceptor {
  private static final Metadata.Key<String> CONTEXT_HEADER = createKey("pulse-context");
  private static final Context.Key<String> TOKEN = Context.keyWithDefault("token", "none");

  volatile String version = "1";

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    var markingCall =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            trailers.put(createKey("pulse-cacheable"), version);
            super.close(status, trailers);
          }
        };
    Context context = Context.current().withValue(TOKEN, headers.get(CONTEXT_HEADER));
    return Contexts.interceptCall(context, markingCall, headers, next);
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    var headers = new Metadata();
    headers.put(CONTEXT_HEADER, TOKEN.get());
    return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, options, next);
  }
}
