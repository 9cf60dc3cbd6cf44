/** Internal. Excludes copies of the cluster's store. Start at {@code GenerationRenewer}. */
@NullMarked
package dev.pulsecache.postgres.generation;

import org.jspecify.annotations.NullMarked;
