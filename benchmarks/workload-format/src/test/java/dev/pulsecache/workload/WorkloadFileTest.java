package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadFileTest {
  private static final Path DIRECTORY = Path.of("../workloads");
  private static final Path PEAK = DIRECTORY.resolve("pullwick-peak.yaml");

  @Test
  void readsEveryBundledFileAndItsMergedText() throws IOException {
    try (Stream<Path> files = Files.walk(DIRECTORY)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".yaml")).toList()) {
        Matcher overlay =
            Pattern.compile("# Overlay: pulse bench ((\\S+\\.yaml ?)+)")
                .matcher(Files.readString(file));
        Stream<Path> bases =
            overlay.find()
                ? Stream.of(overlay.group(1).split(" "))
                    .map(DIRECTORY::resolve)
                    .takeWhile(base -> !base.getFileName().equals(file.getFileName()))
                : Stream.empty();
        var read =
            WorkloadFile.read(Stream.concat(bases, Stream.of(file)).toList(), Overrides.NONE);
        Workload copy = WorkloadFile.parse(read.mergedText(), Overrides.NONE).workload();
        assertThat(copy.name() + ".yaml").isEqualTo(file.getFileName().toString());
        assertThat(copy.tables()).isEqualTo(read.workload().tables());
      }
    }
  }

  @Test
  void scalesParametersRatesAndInstances() {
    Workload workload = WorkloadFile.read(List.of(PEAK), Overrides.NONE).workload();
    assertThat(workload.params()).containsEntry("STORES", 5L).containsEntry("PRODUCTS", 50_000L);
    assertThat(workload.getEntryService().instanceCount()).isEqualTo(5);
    assertThat(workload.services().getLast().instanceCount()).isEqualTo(2);
    assertThat(
            workload.streams().stream().map(stream -> stream.rate().getLast().arrivalsPerSecond()))
        .containsExactly(4000.0, 5.0);
  }

  @Test
  void rejectsOtherActionsOnTheDatabaseAndOtherTargetsOfAFailover() {
    String text =
        """
        name: broken
        duration_s: 10
        services: {web: {instances: 1, entry: true}}
        endpoints: {web.get_zero: {kind: read}}
        faults:
          - {at_s: 1, action: pause, target: {type: database}}
          - {at_s: 1, action: failover, target: {type: instance, service: web}}
        """;
    assertThatThrownBy(() -> WorkloadFile.parse(text, Overrides.NONE))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(
            ":6: faults[0].action: expected crash or failover",
            ":7: faults[1].target.type: expected database");
  }

  @Test
  void reportsEveryErrorWithLineAndField() {
    String text =
        """
        name: broken
        duration_s: 10
        services: {web: {instances: 1, entry: true}}
        tables: {rows: {service: web, key: [id]}}
        endpoints:
          web.first: {kind: read, steps: [{put: rows, key: [], value: 1}]}
          web.second: {kind: read, steps: [{call: web.second}], cpu: 1}
          web.third: {kind: read, steps: [{parallel: [{let: 1, as: a}, {let: a}]}]}
        """;
    assertThatThrownBy(() -> WorkloadFile.parse(text, Overrides.NONE))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(
            ":6: endpoints.web.first.steps[0].put: an endpoint of kind read cannot put",
            ":6: endpoints.web.first.steps[0].key: expected 1 value(s)",
            ":7: endpoints.web.second.steps[0].call: endpoints call each other in a cycle",
            ":7: endpoints.web.second.cpu: unknown field",
            ":8: endpoints.web.third.steps[0].parallel[1].let: unknown name a");
  }
}
