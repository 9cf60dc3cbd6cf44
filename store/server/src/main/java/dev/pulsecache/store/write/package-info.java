/** Internal. Takes writes from their arrival to their reply. Start at {@code WritePipeline}. */
@NullMarked
package dev.pulsecache.store.write;

import org.jspecify.annotations.NullMarked;
