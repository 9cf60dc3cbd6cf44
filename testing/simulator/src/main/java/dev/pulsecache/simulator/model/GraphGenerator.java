package dev.pulsecache.simulator.model;

import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.ServiceCall.Trait;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Generates a random call graph in levels. Each call has one input on the level below and others on
 * any lower level, which creates diamonds. Calls are assigned to services at random, which creates
 * cycles between services.
 */
public final class GraphGenerator {
  private static final int MAX_DEPTH = 11;

  /** Exceeds the protocol's {@code max_height}. */
  private static final int EXCESSIVE_DEPTH = 18;

  /** Bounds the cost of an uncached execution, which would grow exponentially with the depth. */
  private static final int MAX_TREE_SIZE = 24;

  private final SeededRandom random;
  private final CallGraph graph = new CallGraph();
  private final int serviceCount;

  private GraphGenerator(SeededRandom random) {
    this.random = random;
    this.serviceCount = random.nextInt(2, 8);
  }

  public static CallGraph generateGraph(SeededRandom random) {
    var generator = new GraphGenerator(random);
    generator.addStoreReads();
    generator.addLevels();
    return generator.graph;
  }

  private void addStoreReads() {
    for (byte shard = (byte) random.nextInt(2); shard >= 0; shard--) {
      for (byte table = (byte) random.nextInt(2); table >= 0; table--) {
        for (byte row = (byte) random.nextInt(2); row >= 0; row--) {
          graph.addRow(shard, table, row);
        }
        if (random.nextBoolean(0.3)) {
          graph.addScan(shard, table);
        }
      }
      if (random.nextBoolean(0.2)) {
        graph.addScan(shard);
      }
      if (random.nextBoolean(0.3)) {
        graph.addPage(random.nextBoolean(0.5) ? 1 : -1, shard);
      }
      if (random.nextBoolean(0.1)) {
        graph.addScan(graph.getRows().getLast().key().getArgument());
      }
    }
  }

  private void addLevels() {
    int depth =
        random.nextBoolean(0.02) ? EXCESSIVE_DEPTH : (int) random.nextLogUniform(2, MAX_DEPTH);
    int levelStart = 0;
    for (int level = 1; level <= depth; level++) {
      List<CallNode> lowerCalls = List.copyOf(graph.getCalls());
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        addCall(random.nextElement(lowerCalls.subList(levelStart, lowerCalls.size())), lowerCalls);
      }
      levelStart = lowerCalls.size();
    }
  }

  private void addCall(CallNode firstInput, List<CallNode> lowerCalls) {
    List<CallNode> inputs = new ArrayList<>(List.of(firstInput));
    List<CallNode> conditionalInputs = new ArrayList<>();
    int treeSize = getTreeSize(firstInput);
    while (random.nextBoolean(0.5)) {
      CallNode input = random.nextElement(lowerCalls);
      treeSize += getTreeSize(input);
      if (treeSize <= MAX_TREE_SIZE) {
        (random.nextBoolean(0.7) ? inputs : conditionalInputs).add(input);
      }
    }
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    for (Trait trait : Trait.values()) {
      double probability =
          switch (trait) {
            case NONDETERMINISTIC -> 0.01;
            case CATCHES_ERRORS -> 0.3;
            case EXPIRES -> 0.04;
          };
      if (random.nextBoolean(probability)) {
        traits.add(trait);
      }
    }
    long divisor = random.nextBoolean(0.7) ? 1 : random.nextLogUniform(2, 32);
    graph.addServiceCall(random.nextInt(serviceCount), inputs, conditionalInputs, divisor, traits);
  }

  private static int getTreeSize(CallNode call) {
    int size = 1;
    if (call instanceof ServiceCall serviceCall) {
      for (CallNode input : serviceCall.getPossibleInputs()) {
        size += getTreeSize(input);
      }
    }
    return size;
  }
}
