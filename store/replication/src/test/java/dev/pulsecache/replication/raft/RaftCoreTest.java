package dev.pulsecache.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.microraft.RaftNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RaftCoreTest {
  private static final Pattern INTERNAL_PACKAGE =
      Pattern.compile("io\\.microraft\\.(\\w+\\.)*impl\\.");

  @Test
  void refusesAnotherVersionOfTheLibrary() {
    assertThat(RaftNode.class.getPackage().getImplementationVersion())
        .isEqualTo(RaftCore.LIBRARY_VERSION);

    assertThatIllegalStateException()
        .isThrownBy(() -> RaftCore.checkLibraryVersion("0.8"))
        .withMessageContainingAll("microraft of version 0.8", RaftCore.LIBRARY_VERSION);
  }

  @Test
  void noOtherClassUsesTheInternalsOfTheLibrary() throws IOException {
    try (Stream<Path> paths = Files.walk(Path.of("src/main/java"))) {
      assertThat(paths.filter(Files::isRegularFile))
          .filteredOnAssertions(
              path -> assertThat(path).content().containsPattern(INTERNAL_PACKAGE))
          .singleElement()
          .satisfies(path -> assertThat(path).hasFileName("RaftCore.java"));
    }
  }
}
