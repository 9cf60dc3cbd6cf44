package dev.pulsecache.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Caches a controller method's result, keyed by its arguments, until a write changes what it read.
 *
 * <p>Servlet filters, interceptors, argument resolution and method security run on a hit too. Only
 * the method's body is skipped. On a miss the body runs on its own virtual thread with arguments
 * that were decoded from the key, so it sees no request, session, security context or transaction.
 * It must have no side effects.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface PulseCacheable {
  /**
   * Whether other services of the cluster may cache the HTTP response, and results derived from it.
   * Their hits do not reach this service, so set it only if the filters' decision for a given
   * request never changes. It has no effect on a request with a principal, an {@code Authorization}
   * header or a cookie.
   */
  boolean cacheAtCallers() default false;
}
