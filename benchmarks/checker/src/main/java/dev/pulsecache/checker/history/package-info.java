/** What a load generator records for the checker, and its file format. */
package dev.pulsecache.checker.history;
