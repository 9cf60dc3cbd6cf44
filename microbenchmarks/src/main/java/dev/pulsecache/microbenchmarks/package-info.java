/** JMH benchmarks. Run them with {@code microbenchmarks/run.sh}. */
@NullMarked
package dev.pulsecache.microbenchmarks;

import org.jspecify.annotations.NullMarked;
