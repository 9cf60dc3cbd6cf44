package dev.pulsecache.store;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads the files of a backup, whose checksums it has verified. */
final class BackupReader {
  final BackupManifest manifest;
  final List<ShardLayout> layouts = new ArrayList<>();

  private final Path directory;

  private record NextRow(KeyValue row, int shardIndex, SnapshotFormat.Reader reader) {}

  BackupReader(Path directory) throws IOException {
    this.directory = directory;
    this.manifest = BackupManifest.readFrom(directory);
    for (int index = 0; index < manifest.shards().size(); index++) {
      Path file = BackupManifest.getShardPath(directory, index);
      verifyChecksum(file, manifest.shards().get(index).checksum());
      var layout = new ShardLayout(new Shard(index, manifest.initialShardCount()));
      try (InputStream input = Files.newInputStream(file)) {
        var reader = new SnapshotFormat.Reader(input);
        while (reader.readCommand() instanceof Command.SetRow(KeyValue row)
            && ShardLayout.isLayoutKey(row.key())) {
          layout.applyRow(row);
        }
      }
      layouts.add(layout);
    }
  }

  /** Passes each row of the application, in key order, with the shard from which it came. */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    Queue<NextRow> nextRows =
        new PriorityQueue<>(
            Comparator.comparing((NextRow next) -> next.row.key(), Arrays::compareUnsigned));
    List<InputStream> inputs = new ArrayList<>();
    try {
      for (int index = 0; index < layouts.size(); index++) {
        inputs.add(Files.newInputStream(BackupManifest.getShardPath(directory, index)));
        readNextRow(new SnapshotFormat.Reader(inputs.getLast()), index, nextRows);
      }
      for (NextRow next; (next = nextRows.poll()) != null; ) {
        if (!ShardLayout.isLayoutKey(next.row.key())
            && !layouts.get(next.shardIndex).isHidden(next.row.key())) {
          consumer.accept(next.row, next.shardIndex);
        }
        readNextRow(next.reader, next.shardIndex, nextRows);
      }
    } finally {
      for (InputStream input : inputs) {
        input.close();
      }
    }
  }

  private static void readNextRow(
      SnapshotFormat.Reader reader, int shardIndex, Queue<NextRow> nextRows) throws IOException {
    if (reader.readCommand() instanceof Command.SetRow(KeyValue row)) {
      nextRows.add(new NextRow(row, shardIndex, reader));
    }
  }

  private static void verifyChecksum(Path file, long expectedChecksum) throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      if (input.getChecksum().getValue() != expectedChecksum) {
        throw new InvalidInputException(
            "%s is damaged: its crc32c is %d, expected %d"
                .formatted(file, input.getChecksum().getValue(), expectedChecksum));
      }
    }
  }
}
