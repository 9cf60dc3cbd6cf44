/** Internal: forwards calls to an HTTP application, for the sidecar and the Spring starter. */
@NullMarked
package dev.pulsecache.bridge;

import org.jspecify.annotations.NullMarked;
