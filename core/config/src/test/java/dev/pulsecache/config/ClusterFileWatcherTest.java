package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

class ClusterFileWatcherTest {
  private static final String NO_STORE = "store: {shards: 0}\n";
  private static final String TWO_INSTANCES =
      NO_STORE
          + """
          services:
            stock:
              instances:
                - {id: stock-0, link: "127.0.0.1:7000", admin: "127.0.0.1:9000"}
                - {id: stock-1, link: "127.0.0.1:7001", admin: "127.0.0.1:9001"}
          """;

  private final Queue<SubstituteLoggingEvent> logEvents = new ArrayDeque<>();

  private ClusterFileWatcher createWatcher(Path file, Function<Path, ClusterFile> reader) {
    var logger = new SubstituteLogger("watcher", logEvents, /* createdPostInitialization= */ false);
    return new ClusterFileWatcher(file, "stock-0", reader, logger);
  }

  /** Returns the level and the text of the only message that the reload logs. */
  private String reloadFile(ClusterFileWatcher watcher, Path file, String text) throws IOException {
    Path next = Files.writeString(file.resolveSibling("next.yaml"), text);
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    assertThat(List.of(pollChange(watcher), pollChange(watcher))).containsExactly(false, true);
    assertThat(logEvents).hasSize(1);
    SubstituteLoggingEvent event = logEvents.remove();
    return event.getLevel()
        + " "
        + MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          application: {class: shop.Shop}   | application
          early_cutoff: false               | early_cutoff
          memory: {results: 1MiB}           | memory
          request_timeout: 1s               | request_timeout
          lease: {duration: 4s}             | lease
          security: {allow_plaintext: true} | security
          jvm_options: [-Xmx1g]             | jvm_options
          """)
  void warnsOfAStartupSettingUntilItIsReverted(String line, String field, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), NO_STORE);
    var watcher = createWatcher(file, ClusterFile::readResolved);

    for (String text : List.of(line, line + "\ncaching: off")) {
      assertThat(reloadFile(watcher, file, NO_STORE + text))
          .startsWith("WARN " + file)
          .contains("need a restart of this process: " + field + ".")
          .doesNotContain("Reloaded");
    }
    assertThat(watcher.getConfig().cacheModes().findMode("any.get")).isEqualTo(CacheMode.OFF);
    assertThat(reloadFile(watcher, file, NO_STORE)).isEqualTo("INFO Reloaded " + file);
  }

  @Test
  void warnsOnlyOfItsOwnAddress(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), TWO_INSTANCES);
    var watcher = createWatcher(file, ClusterFile::readResolved);

    assertThat(reloadFile(watcher, file, TWO_INSTANCES.replace("7001", "7002")))
        .startsWith("INFO Reloaded");
    assertThat(reloadFile(watcher, file, TWO_INSTANCES.replace("7000", "7002")))
        .startsWith("WARN")
        .contains("the addresses, zone or directory of stock-0.");
    assertThat(reloadFile(watcher, file, NO_STORE)).startsWith("INFO Reloaded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"caching: [", "name: renamed", "services: {stock: {instances: 2}}"})
  void ignoresInvalidVersionAndLoadsTheNext(String invalidText, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), NO_STORE);
    var watcher = createWatcher(file, ClusterFile::readResolved);
    ClusterConfig original = watcher.getConfig();

    Files.writeString(file, NO_STORE + invalidText);
    assertThat(List.of(pollChange(watcher), pollChange(watcher))).containsOnly(false);
    assertThat(watcher.getConfig()).isSameAs(original);

    Files.writeString(file, NO_STORE + "caching: false");
    assertThat(List.of(pollChange(watcher), pollChange(watcher), pollChange(watcher)))
        .containsExactly(false, true, false);
    assertThat(watcher.getConfig().cacheModes().findMode("any.get")).isEqualTo(CacheMode.OFF);
  }

  private static boolean pollChange(ClusterFileWatcher watcher) {
    var hasChanged = new AtomicBoolean();
    watcher.pollChange(_ -> hasChanged.set(true));
    return hasChanged.get();
  }

  @Test
  void loadsAVersionWhoseFirstReadFailed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), NO_STORE);
    var isReadable = new AtomicBoolean(true);
    var watcher =
        createWatcher(
            file,
            path -> ClusterFile.readResolved(isReadable.get() ? path : path.resolve("unreadable")));
    Files.writeString(file, NO_STORE + "caching: false");

    isReadable.set(false);
    assertThat(List.of(pollChange(watcher), pollChange(watcher))).containsOnly(false);
    isReadable.set(true);

    assertThat(pollChange(watcher)).isTrue();
  }
}
