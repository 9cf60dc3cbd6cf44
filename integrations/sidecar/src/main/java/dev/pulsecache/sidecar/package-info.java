/** Internal: the inbound and outbound proxies that attach an HTTP application to a cluster. */
@NullMarked
package dev.pulsecache.sidecar;

import org.jspecify.annotations.NullMarked;
