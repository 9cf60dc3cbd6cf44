package dev.pulsecache.grpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.concurrent.TimeUnit;

/**
 * The application's interceptors in front of a {@link CallRouter}. The checks of cached code follow
 * its fields, so they accept a stub only if all of its calls are tracked.
 */
final class CachingChannel extends ManagedChannel {
  private final Channel interceptedRouter;
  private final CallRouter router;

  CachingChannel(Channel interceptedRouter, CallRouter router) {
    this.interceptedRouter = interceptedRouter;
    this.router = router;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return interceptedRouter.newCall(method, options);
  }

  @Override
  public String authority() {
    return router.authority();
  }

  @CanIgnoreReturnValue
  @Override
  public ManagedChannel shutdown() {
    router.plainChannel.shutdown();
    return this;
  }

  @CanIgnoreReturnValue
  @Override
  public ManagedChannel shutdownNow() {
    router.plainChannel.shutdownNow();
    router.pendingCalls.failCalls();
    return this;
  }

  @Override
  public boolean isShutdown() {
    return router.plainChannel.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return router.plainChannel.isTerminated() && router.pendingCalls.isEmpty();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    long startNs = System.nanoTime();
    return router.plainChannel.awaitTermination(timeout, unit)
        && router.pendingCalls.awaitEmpty(unit.toNanos(timeout) - (System.nanoTime() - startNs));
  }

  @Override
  public ConnectivityState getState(boolean requestsConnection) {
    return router.plainChannel.getState(requestsConnection);
  }

  @Override
  public void notifyWhenStateChanged(ConnectivityState source, Runnable callback) {
    router.plainChannel.notifyWhenStateChanged(source, callback);
  }

  @Override
  public void resetConnectBackoff() {
    router.plainChannel.resetConnectBackoff();
  }

  @Override
  public void enterIdle() {
    router.plainChannel.enterIdle();
  }
}
