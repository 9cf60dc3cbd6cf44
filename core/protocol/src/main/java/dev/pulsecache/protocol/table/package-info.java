/** Tables and linked lists of fixed-width {@code int} records, which cost no object per record. */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol.table;
