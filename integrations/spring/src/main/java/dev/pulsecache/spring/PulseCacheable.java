package dev.pulsecache.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Caches a controller method's result until a write changes what it read.
 *
 * <p>On a miss the method runs as it would without the annotation. Its key is its arguments and
 * whatever it reads of the request and the thread, such as the locale, the user or a tenant. A
 * result with an input that is neither tracked nor in the key is not cached.
 *
 * <p>Servlet filters, interceptors, argument resolution, method security and aspects run on a hit
 * too. The method itself is skipped, so it must have no side effects.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface PulseCacheable {
  /**
   * Whether other services of the cluster may cache the HTTP response, and results derived from it.
   * It has no effect on a request with a cookie or with a user's credentials. A calling service's
   * own credentials are a part of the key.
   *
   * <p>It gains hits along a whole chain of services: without it, no caller's result is cached. It
   * is off by default because those hits skip this service's filters. Turn it on if their decision
   * for a given request never changes. See journal/spring.md, "Hits at callers".
   */
  boolean cacheAtCallers() default false;
}
