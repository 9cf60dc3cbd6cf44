/**
 * Internal. Intercepts a cacheable method: looks up its key, runs it on a miss, and saves its
 * result. Start at {@code CachedMethod}, then read {@code MethodCall} and {@code MethodRun}.
 */
@NullMarked
package dev.pulsecache.spring.method;

import org.jspecify.annotations.NullMarked;
