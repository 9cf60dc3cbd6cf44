/**
 * The Spring Boot starter. Applications use {@link dev.pulsecache.spring.PulseCacheable} and {@link
 * dev.pulsecache.spring.PulseCache}.
 *
 * <p>The subpackages are internal, and may change in any release. The classes that share the state
 * of a tracked run are package-private. Read each part from its first class:
 *
 * <ul>
 *   <li>Start-up: {@code PulseAutoConfiguration}, {@code EmbeddedNode}
 *   <li>A cached call: {@code CachedMethod}, {@code MethodCall}, {@code MethodRun}
 *   <li>Its inputs: {@code TrackingScope}, {@code RecordedInputs}, {@code ObservedConnection}
 *   <li>Instrumentation: {@code Agent}, {@code HookListeners}
 *   <li>Calls between services: {@code ClusterCalls}, {@code LinkServer}
 * </ul>
 */
@NullMarked
package dev.pulsecache.spring;

import org.jspecify.annotations.NullMarked;
