/** Internal: what a process reports to {@code pulse explain}. Reports hold keys but no values. */
@NullMarked
package dev.pulsecache.runtime.diagnostics;

import org.jspecify.annotations.NullMarked;
