/** Internal: detection of congestion, and the admission of client requests. */
@NullMarked
package dev.pulsecache.runtime.admission;

import org.jspecify.annotations.NullMarked;
