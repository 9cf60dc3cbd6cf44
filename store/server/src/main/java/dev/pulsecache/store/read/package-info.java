/**
 * Internal. Takes gets and scans from their arrival to the origin manager. Start at {@code
 * ReadPipeline}.
 */
@NullMarked
package dev.pulsecache.store.read;

import org.jspecify.annotations.NullMarked;
