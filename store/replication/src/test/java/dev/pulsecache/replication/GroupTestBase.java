package dev.pulsecache.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a group of three replicas, none of which is started. */
abstract class GroupTestBase {
  @TempDir Path directory;
  TestGroup group;

  @BeforeEach
  void createGroup() throws IOException {
    group = new TestGroup(directory, "a", "b", "c");
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }
}
