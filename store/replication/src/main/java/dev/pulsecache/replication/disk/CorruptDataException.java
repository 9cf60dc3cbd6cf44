package dev.pulsecache.replication.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file is damaged or missing in a way that a crash cannot cause. */
final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptDataException(Path file, String reason) {
    super(file + ": " + reason);
  }
}
