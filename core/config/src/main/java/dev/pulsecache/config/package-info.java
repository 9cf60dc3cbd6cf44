/** The cluster file: its immutable model, decoding and validation. Start at {@link ClusterFile}. */
package dev.pulsecache.config;
