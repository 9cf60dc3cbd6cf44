package dev.pulsecache.springgrpc;

import dev.pulsecache.grpc.SizeLimits;
import dev.pulsecache.spring.client.FrameworkBeans;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.context.ApplicationContext;
import org.springframework.util.unit.DataSize;

/** Recognizes the servers and channels whose builders only Spring Boot's properties configure. */
final class BootDefaults {
  private static final Logger logger = LoggerFactory.getLogger(BootDefaults.class);

  private BootDefaults() {}

  /** Returns false for an in-process or servlet transport. The Netty classes are optional. */
  static boolean isNettyFactory(Object factory) {
    return factory
        .getClass()
        .getName()
        .matches("org\\.springframework\\.grpc\\.\\w+\\.(Shaded)?NettyGrpc\\w+Factory");
  }

  /**
   * Returns whether Spring Boot defines all beans of {@code types}, and logs the others. Those can
   * add an interceptor to a builder or hide a service, and a call on a link would bypass that.
   */
  static boolean checkBeans(ApplicationContext context, String subject, List<Class<?>> types) {
    List<String> names = FrameworkBeans.listCustomBeans(context, types);
    if (!names.isEmpty()) {
      logger.warn(
          "{} is not cached, because a cacheable call would bypass the beans {}. Use interceptor"
              + " beans and the spring.grpc properties instead.",
          subject,
          names);
    }
    return names.isEmpty();
  }

  static SizeLimits createLimits(DataSize messageSize, DataSize metadataSize) {
    return new SizeLimits(toByteCount(messageSize), toByteCount(metadataSize));
  }

  /** A negative size means no limit. */
  private static int toByteCount(DataSize size) {
    return size.isNegative() ? Integer.MAX_VALUE : Math.clamp(size.toBytes(), 0, Integer.MAX_VALUE);
  }
}
