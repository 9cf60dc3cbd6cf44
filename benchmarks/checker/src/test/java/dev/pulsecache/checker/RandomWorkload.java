package dev.pulsecache.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Generates the text of a small, contended workload that uses every kind of step. */
final class RandomWorkload {
  private static final int READ_COUNT = 4;
  private static final int ENDPOINT_COUNT = 7;

  private final SplittableRandom random;
  private int variableCount;

  RandomWorkload(long seed) {
    random = new SplittableRandom(seed);
  }

  String generateText() {
    var endpoints = new StringBuilder();
    var mix = new StringBuilder();
    for (int index = 0; index < ENDPOINT_COUNT; index++) {
      // Each element is an expression that gives a list.
      List<String> lists = new ArrayList<>(List.of("[item]"));
      List<String> steps = new ArrayList<>();
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        steps.add(generateStep(index, List.copyOf(lists), lists, false));
      }
      String result =
          choose("%s + %s", "%2$s + %1$s", "[%s, %s]", "[hash(%s, %s)]", "[hash(%s) %% 3] + %s")
              .formatted(choose(lists), lists.getLast());
      endpoints.append(
          "  gateway.method%d: {kind: %s, args: [item], steps: %s, returns: \"%s\"}\n"
              .formatted(index, index < READ_COUNT ? "read" : "write", steps, result));
      mix.append(
          "      - {share: %s, call: gateway.method%d, variables: {item: any}, args: [item]}\n"
              .formatted(index < READ_COUNT ? 0.175 : 0.1, index));
    }
    return """
        name: random
        duration_s: 10
        services: {gateway: {instances: 1, entry: true}}
        tables:
          first: {service: gateway, key: [item], init: "hash(item) %% 5"}
          second: {service: gateway, key: [item], init: 0}
        endpoints:
        %s
        distributions: {any: {type: uniform, size: 6}}
        streams:
          - name: traffic
            arrival: poisson
            rate: [[0, 1000], [10, 1000]]
            mix:
        %s
        """
        .formatted(endpoints, mix);
  }

  private String generateStep(
      int endpointIndex, List<String> visible, List<String> declared, boolean isParentSkippable) {
    String condition =
        random.nextInt(5) == 0 ? ", when: \"hash(%s) %% 3\"".formatted(choose(visible)) : "";
    boolean isSkippable = isParentSkippable || !condition.isEmpty();
    if (random.nextInt(6) == 0) {
      return "{parallel: [%s, %s]%s}"
          .formatted(
              generateStep(endpointIndex, visible, declared, isSkippable),
              generateStep(endpointIndex, visible, declared, isSkippable),
              condition);
    }
    boolean hasLoop = random.nextInt(6) == 0;
    String loop =
        hasLoop
            ? ", each: element, over: \"range(hash(%s) %% 3)\", mode: %s"
                .formatted(choose(visible), choose("parallel", "sequential"))
            : "";
    String operand =
        "hash(%s%s)"
            .formatted(
                random.nextInt(25) == 0 ? "random()" : choose(visible), hasLoop ? ", element" : "");
    String row = "%s, key: [\"%s %% 6\"]".formatted(choose("first", "second"), operand);
    boolean isCall = endpointIndex > 0 && random.nextInt(3) == 0;
    String action = random.nextInt(8) == 0 ? "let: \"" + operand + "\"" : "get: " + row;
    if (isCall) {
      action =
          "call: gateway.method%d, args: [\"%s %% 6\"]"
              .formatted(random.nextInt(endpointIndex), operand);
    } else if (endpointIndex >= READ_COUNT && random.nextBoolean()) {
      String value =
          choose(
              "old + 1",
              "1 - old",
              "hash(old, item)",
              "max(old, 3)",
              operand + " % 4",
              operand,
              "random() % 9");
      action = "put: %s, value: \"%s\"".formatted(row, value);
    }
    String name = "result" + variableCount++;
    declared.add(hasLoop || (isCall && !isSkippable) ? name : "[" + name + "]");
    return "{%s%s%s, as: %s}".formatted(action, loop, condition, name);
  }

  private String choose(String... options) {
    return choose(List.of(options));
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
