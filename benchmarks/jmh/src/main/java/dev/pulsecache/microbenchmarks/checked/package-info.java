/** The code that {@code CheckedRunBenchmark} instruments. */
@NullMarked
package dev.pulsecache.microbenchmarks.checked;

import org.jspecify.annotations.NullMarked;
