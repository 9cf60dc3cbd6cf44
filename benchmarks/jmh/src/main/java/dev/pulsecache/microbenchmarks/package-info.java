/** JMH benchmarks. Run them with {@code benchmarks/jmh/run.sh}. */
@NullMarked
package dev.pulsecache.microbenchmarks;

import org.jspecify.annotations.NullMarked;
