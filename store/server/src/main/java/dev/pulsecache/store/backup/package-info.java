/** Internal. Writes and restores backups. Start at {@code Backup} and {@code Restore}. */
@NullMarked
package dev.pulsecache.store.backup;

import org.jspecify.annotations.NullMarked;
