package dev.pulsecache.grpc;

import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.runtime.PlainRequests;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/**
 * Makes a drain wait for the calls on a server's own port. A listener's last callback follows the
 * method's return, even if the client has cancelled earlier.
 */
record CountingInterceptor(PlainRequests requests) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (GrpcMessages.isHealthCheck(call.getMethodDescriptor().getFullMethodName())) {
      return next.startCall(call, headers);
    }
    requests.startRequest();
    ServerCall.Listener<Q> listener;
    try {
      listener = next.startCall(call, headers);
    } catch (Throwable e) {
      requests.finishRequest();
      throw e;
    }
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onCancel() {
        finishCall(super::onCancel);
      }

      @Override
      public void onComplete() {
        finishCall(super::onComplete);
      }
    };
  }

  private void finishCall(Runnable callback) {
    try {
      callback.run();
    } finally {
      requests.finishRequest();
    }
  }
}
