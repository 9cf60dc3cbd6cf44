package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.PortAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM whose options differ from those of the training run would ignore the cache. */
final class AotCacheTest {
  @Test
  void processOfPulseRunLoadsTheCache(@TempDir Path directory) throws Exception {
    // A copy of the build, so that other tests run without the cache.
    String libraries = PulseCli.runScript(PulseCli.PROJECT_ROOT.resolve("bin/build-cli"));
    runCommand("cp", "-R", libraries, directory.resolve("lib").toString());
    runCommand("cp", "-R", PulseCli.PROJECT_ROOT.resolve("bin").toString(), directory.toString());
    String cache = PulseCli.runScript(directory.resolve("bin/create-aot-cache"));
    Files.writeString(
        directory.resolve("cluster.yaml"),
        """
        application: {class: %s}
        jvm_options: ["-XX:AOTMode=on", "-Xlog:class+load", "--dry-run"]
        services:
          items:
            instances: [{id: items-0, link: "%s", admin: "%s"}]
        store: {shards: 0}
        """
            .formatted(
                AotTraining.class.getName(),
                PortAllocator.allocateAddress(),
                PortAllocator.allocateAddress()));
    var pulse = new PulseCli(directory, directory);

    assertThat(pulse.getOutput("run", "--config=cluster.yaml", "--id=items-0", "--print-command"))
        .contains("-XX:AOTCache=" + cache);
    assertThat(pulse.getOutput("run", "--config=cluster.yaml", "--id=items-0").lines())
        .anyMatch(line -> line.endsWith(".runtime.ServiceNode source: shared objects file"));
  }

  private static void runCommand(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
