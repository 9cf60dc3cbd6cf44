/** The {@code pulse} command. */
package dev.pulsecache.cli;
