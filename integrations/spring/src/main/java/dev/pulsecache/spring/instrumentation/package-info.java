/** Internal. The hooks that the agent inserts, their target methods and their bytecode. */
@NullMarked
package dev.pulsecache.spring.instrumentation;

import org.jspecify.annotations.NullMarked;
