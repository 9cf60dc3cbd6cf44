/** Internal: the files of one replica. docs/operations/replication.md specifies their format. */
@NullMarked
package dev.pulsecache.replication.disk;

import org.jspecify.annotations.NullMarked;
