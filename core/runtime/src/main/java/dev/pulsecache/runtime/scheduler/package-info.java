/** Internal: runs handlers' virtual threads on the event loop or on worker threads. */
@NullMarked
package dev.pulsecache.runtime.scheduler;

import org.jspecify.annotations.NullMarked;
