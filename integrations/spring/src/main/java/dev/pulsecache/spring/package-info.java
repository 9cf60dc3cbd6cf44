/**
 * The Spring Boot starter. Applications use {@link dev.pulsecache.spring.PulseCacheable} and {@link
 * dev.pulsecache.spring.PulseCache}.
 */
@NullMarked
package dev.pulsecache.spring;

import org.jspecify.annotations.NullMarked;
