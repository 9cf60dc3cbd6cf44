package com.acme.shop;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Refuses one user, and copies the metadata whose names start with "echo" to the response. That
 * also gets the request's value of each name in "copy", and a constant for each name in "send".
 */
final class EchoInterceptor implements ServerInterceptor {
  static final Metadata.Key<String> USER_HEADER = createKey("user");
  static final Context.Key<String> USER = Context.key("user");

  static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String user = headers.get(USER_HEADER);
    if ("blocked".equals(user)) {
      call.close(Status.PERMISSION_DENIED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    var echoingCall =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata responseHeaders) {
            copyMetadata(headers, responseHeaders);
            super.sendHeaders(responseHeaders);
          }

          @Override
          public void close(Status status, Metadata trailers) {
            copyMetadata(headers, trailers);
            if (headers.containsKey(createKey("copy-authority"))) {
              trailers.put(createKey("seen-authority"), call.getAuthority());
            }
            super.close(status, trailers);
          }
        };
    Context context = Context.current().withValue(USER, user == null ? "anonymous" : user);
    return Contexts.interceptCall(context, echoingCall, headers, next);
  }

  private static void copyMetadata(Metadata source, Metadata target) {
    for (String name : source.keys()) {
      if (name.equals("copy")) {
        for (String copiedName : source.getAll(createKey(name))) {
          target.put(createKey("seen-" + copiedName), "" + source.get(createKey(copiedName)));
        }
      } else if (name.equals("send")) {
        source.getAll(createKey(name)).forEach(sent -> target.put(createKey(sent), "value"));
      } else if (name.startsWith("echo") && name.endsWith("-bin")) {
        copyValues(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER), source, target);
      } else if (name.startsWith("echo")) {
        copyValues(createKey(name), source, target);
      }
    }
  }

  private static <T> void copyValues(Metadata.Key<T> key, Metadata source, Metadata target) {
    for (T value : source.getAll(key)) {
      target.put(key, value);
    }
  }
}
