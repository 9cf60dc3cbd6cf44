package dev.pulsecache.replication.disk;

import static dev.pulsecache.replication.disk.DataDirectory.LOG_PREFIX;
import static dev.pulsecache.replication.disk.DataDirectory.SNAPSHOT_PREFIX;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a data directory holds when a replica starts.
 *
 * @param entries the consecutive entries that follow {@code snapshot}
 * @param lastSegmentBytes the valid length of the segment of {@code lastGeneration}
 */
public record StoredState(
    LogRecord.Vote vote,
    @Nullable SnapshotFile snapshot,
    List<LogRecord.Entry> entries,
    long lastGeneration,
    long lastSegmentBytes) {
  private static final Logger logger = LoggerFactory.getLogger(StoredState.class);
  public static final StoredState EMPTY =
      new StoredState(new LogRecord.Vote(0, ""), null, List.of(), 0, 0);

  /** Reads and verifies {@code directory}. Corrupt data is moved aside and gives an empty state. */
  public static StoredState loadFrom(DataDirectory directory) throws IOException {
    try {
      directory.prepareFiles();
      return readFiles(directory);
    } catch (CorruptDataException e) {
      Path quarantine = directory.quarantineCorruptFiles();
      logger.error(
          "{}. Moved the data to {}; this replica will copy its state from its peers",
          e.getMessage(),
          quarantine);
      return EMPTY;
    }
  }

  long getLastIndex() {
    return (snapshot == null ? 0 : snapshot.index()) + entries.size();
  }

  private static StoredState readFiles(DataDirectory directory) throws IOException {
    long firstGeneration = directory.findLastGeneration(SNAPSHOT_PREFIX);
    long lastGeneration = Math.max(firstGeneration, directory.findLastGeneration(LOG_PREFIX));
    SnapshotFile snapshot =
        firstGeneration == 0
            ? null
            : SnapshotFile.verifySnapshot(directory.getPath(SNAPSHOT_PREFIX, firstGeneration));
    var replay = new Replay(snapshot == null ? 1 : snapshot.index() + 1);
    SyncMark mark = SyncMark.readFrom(directory);
    long validBytes = 0;
    for (long generation = firstGeneration; generation <= lastGeneration; generation++) {
      Path file = directory.getPath(LOG_PREFIX, generation);
      if (Files.notExists(file)) {
        if (lastGeneration == 0 && !directory.isComplete()) {
          return EMPTY;
        }
        throw new CorruptDataException(file, "file is missing");
      }
      SegmentFormat.Extent extent =
          SegmentFormat.readSegment(file, record -> replay.addRecord(file, record));
      validBytes = extent.validBytes();
      // The first batch after a snapshot is synced before that snapshot takes effect.
      boolean lacksFirstBatch =
          validBytes == 0
              && generation == firstGeneration
              && (snapshot != null || (extent.torn() && mark.equals(SyncMark.UNKNOWN)));
      if (lacksFirstBatch
          || (generation < lastGeneration ? extent.torn() : mark.isAfter(generation, validBytes))) {
        throw new CorruptDataException(
            file, "synced data is invalid or missing at offset " + validBytes);
      }
      if (mark.equals(SyncMark.UNKNOWN)
          && (extent.torn() || (validBytes == 0 && generation == 0))) {
        // Nothing shows that the missing batches were never synced.
        directory.markIncomplete();
      }
      if (extent.torn()) {
        saveTornTail(file, validBytes);
      }
    }
    return new StoredState(replay.lastVote, snapshot, replay.entries, lastGeneration, validBytes);
  }

  private static void saveTornTail(Path file, long offset) throws IOException {
    Path copy = file.resolveSibling("torn-" + file.getFileName() + "-" + offset);
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      Files.copy(input, copy, REPLACE_EXISTING);
    }
    logger.warn(
        "{} ends with an incomplete batch at offset {}; moved it to {}", file, offset, copy);
  }

  /** The vote and the entries that the records read so far leave in effect. */
  private static final class Replay {
    final long firstIndex;
    final List<LogRecord.Entry> entries = new ArrayList<>();
    LogRecord.Vote lastVote = EMPTY.vote();

    Replay(long firstIndex) {
      this.firstIndex = firstIndex;
    }

    void addRecord(Path file, LogRecord record) throws CorruptDataException {
      switch (record) {
        case LogRecord.Vote vote -> lastVote = vote;
        case LogRecord.Entry entry -> {
          long offset = entry.index() - firstIndex;
          if (offset < 0 || offset > entries.size()) {
            throw new CorruptDataException(
                file,
                "entry %d follows entry %d"
                    .formatted(entry.index(), firstIndex + entries.size() - 1));
          }
          entries.subList((int) offset, entries.size()).clear();
          entries.add(entry);
        }
      }
    }
  }
}
