/** Adds the cache to the gRPC services and channels that Spring Boot configures. */
@NullMarked
package dev.pulsecache.springgrpc;

import org.jspecify.annotations.NullMarked;
