/** Strict YAML reading for cluster and workload files. Start at {@link YamlFiles}. */
package dev.pulsecache.config.yaml;
