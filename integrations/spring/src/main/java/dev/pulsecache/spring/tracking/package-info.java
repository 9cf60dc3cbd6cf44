/**
 * Internal. Attributes what each thread reads and does to the result that it works for. {@code
 * Agent} installs the hooks, {@code HookListeners} interprets them, and {@code TrackingScope} and
 * {@code RecordedInputs} hold what one run has read.
 */
@NullMarked
package dev.pulsecache.spring.tracking;

import org.jspecify.annotations.NullMarked;
