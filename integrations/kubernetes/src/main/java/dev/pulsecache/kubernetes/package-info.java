/** Internal: membership from the EndpointSlices of Kubernetes. */
package dev.pulsecache.kubernetes;
