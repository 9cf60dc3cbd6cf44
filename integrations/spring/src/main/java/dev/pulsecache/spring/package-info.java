/**
 * The Spring Boot starter. Applications use {@link dev.pulsecache.spring.PulseCacheable} and {@link
 * dev.pulsecache.spring.PulseCache}.
 *
 * <p>The subpackages are internal, and may change in any release. {@code PulseAutoConfiguration}
 * connects them. A call enters {@code method}, which runs it in a scope of {@code tracking}. Its
 * queries pass {@code jdbc}, its calls {@code client}, and its reads of fields {@code shared}.
 */
@NullMarked
package dev.pulsecache.spring;

import org.jspecify.annotations.NullMarked;
