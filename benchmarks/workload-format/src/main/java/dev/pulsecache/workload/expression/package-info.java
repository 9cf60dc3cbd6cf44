/** The expression language of workload files: values, syntax tree, parser and evaluator. */
package dev.pulsecache.workload.expression;
