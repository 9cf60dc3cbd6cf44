package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileWatcherTest {
  private static final String NO_STORE = "store: {shards: 0}\n";

  @ParameterizedTest
  @ValueSource(strings = {"caching: [", "name: renamed", "services: {stock: {instances: 2}}"})
  void ignoresInvalidVersionAndLoadsTheNext(String invalidText, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), NO_STORE);
    var watcher = new ClusterFileWatcher(file);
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
        new ClusterFileWatcher(
            file,
            path -> ClusterFile.readResolved(isReadable.get() ? path : path.resolve("unreadable")));
    Files.writeString(file, NO_STORE + "caching: false");

    isReadable.set(false);
    assertThat(List.of(pollChange(watcher), pollChange(watcher))).containsOnly(false);
    isReadable.set(true);

    assertThat(pollChange(watcher)).isTrue();
  }
}
