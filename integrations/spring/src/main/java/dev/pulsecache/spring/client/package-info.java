/**
 * Internal. Sends the HTTP requests for services of the cluster over links. Start at {@code
 * ClusterCalls}.
 */
@NullMarked
package dev.pulsecache.spring.client;

import org.jspecify.annotations.NullMarked;
