/**
 * The types through which an integration uses its instance. Other runtime packages are internal.
 */
package dev.pulsecache.runtime.integration;
