/**
 * One replica of the sharded key-value store. {@link dev.pulsecache.store.StoreNode} is the entry
 * point. Every class is confined to the process's event loop unless it says otherwise.
 */
@NullMarked
package dev.pulsecache.store;

import org.jspecify.annotations.NullMarked;
