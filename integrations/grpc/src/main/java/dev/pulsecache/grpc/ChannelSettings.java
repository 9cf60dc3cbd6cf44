package dev.pulsecache.grpc;

import io.grpc.internal.GrpcUtil;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The options of a channel that a call on a link applies itself.
 *
 * @param userAgent the complete value of the metadata {@code user-agent}
 * @param executor runs the callbacks of a call that has no executor of its own, or null for the
 *     default
 */
record ChannelSettings(SizeLimits limits, String userAgent, @Nullable Executor executor) {
  static ChannelSettings create(
      SizeLimits limits, @Nullable String applicationUserAgent, @Nullable Executor executor) {
    return new ChannelSettings(
        limits, GrpcUtil.getGrpcUserAgent("netty", applicationUserAgent), executor);
  }
}
