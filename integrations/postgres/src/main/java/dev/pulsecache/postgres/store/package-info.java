/** Internal. The tracker's rows in the store, and its calls to the store. */
@NullMarked
package dev.pulsecache.postgres.store;

import org.jspecify.annotations.NullMarked;
