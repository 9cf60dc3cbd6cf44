package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.determinism.CheckedCode;
import dev.pulsecache.determinism.CodePolicy;

/** An application's read handler, whose result is saved only if its run passes the checks. */
public record CheckedHandler<C extends ReadContext, Q, R>(
    CheckedCode code, Handler<? super C, Q, R> delegate) implements Handler<C, Q, R> {
  /** See {@link CheckedCode} for {@code signature}. */
  public static <C extends ReadContext, Q, R> CheckedHandler<C, Q, R> create(
      CodePolicy policy, Handler<? super C, Q, R> handler, Object signature) {
    return new CheckedHandler<>(new CheckedCode(policy, handler, signature), handler);
  }

  /** Returns {@code wrapper}, which calls {@code handler}, with the checks of the latter. */
  public static <C extends ReadContext, Q, R> Handler<C, Q, R> copyChecks(
      Handler<?, ?, ?> handler, Handler<C, Q, R> wrapper) {
    return handler instanceof CheckedHandler<?, ?, ?> checked
        ? new CheckedHandler<>(checked.code, wrapper)
        : wrapper;
  }

  @Override
  public R handle(C context, Q request) throws Exception {
    return delegate.handle(context, request);
  }
}
