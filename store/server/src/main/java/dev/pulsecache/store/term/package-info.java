/**
 * Internal. What the reads and writes of a leader's term share: the log, the ownership check and
 * the runner of application functions. Start at {@code StoreContext}.
 */
@NullMarked
package dev.pulsecache.store.term;

import org.jspecify.annotations.NullMarked;
