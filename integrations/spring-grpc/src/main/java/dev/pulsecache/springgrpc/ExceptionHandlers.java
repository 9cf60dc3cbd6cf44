package dev.pulsecache.springgrpc;

import io.grpc.StatusException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.grpc.server.exception.CompositeGrpcExceptionHandler;
import org.springframework.grpc.server.exception.GrpcExceptionHandler;

/** Holds the handlers in an immutable list, which the checks can inspect, unlike Spring's array. */
record ExceptionHandlers(List<GrpcExceptionHandler> handlers) implements GrpcExceptionHandler {
  @Override
  public @Nullable StatusException handleException(Throwable exception) {
    return new CompositeGrpcExceptionHandler(handlers.toArray(GrpcExceptionHandler[]::new))
        .handleException(exception);
  }
}
