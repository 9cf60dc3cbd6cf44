/** {@code pulse demo}: checked traffic against the grocery example, with and without the cache. */
package dev.pulsecache.cli.demo;
