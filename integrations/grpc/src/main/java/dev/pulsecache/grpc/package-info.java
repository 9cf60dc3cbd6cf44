/** Caching for the servers and clients of grpc-java. {@link PulseGrpc} is the entry point. */
@NullMarked
package dev.pulsecache.grpc;

import org.jspecify.annotations.NullMarked;
