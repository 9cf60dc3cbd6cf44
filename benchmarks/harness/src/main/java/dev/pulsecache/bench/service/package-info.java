/** Runs the services of a workload file on the public service API. */
package dev.pulsecache.bench.service;
