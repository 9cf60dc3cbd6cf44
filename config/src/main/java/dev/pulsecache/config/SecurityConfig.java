package dev.pulsecache.config;

import org.jspecify.annotations.Nullable;

/**
 * Transport security.
 *
 * @param tls null for plaintext
 * @param allowPlaintext whether addresses other than loopback may be used without {@code tls}
 */
public record SecurityConfig(@Nullable TlsConfig tls, boolean allowPlaintext) {}
