/** The HTTP/2 connections and streams of gRPC calls. All of it is confined to the event loop. */
@NullMarked
package dev.pulsecache.sidecar.http2;

import org.jspecify.annotations.NullMarked;
