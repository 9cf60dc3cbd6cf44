/** Internal: outgoing calls, from the cache lookup to the link. */
@NullMarked
package dev.pulsecache.runtime.call;

import org.jspecify.annotations.NullMarked;
