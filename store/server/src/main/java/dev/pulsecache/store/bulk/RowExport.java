package dev.pulsecache.store.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.PrivateFiles;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Saves the unrouted rows that a command drops, as lines of JSON. */
public final class RowExport {
  /** Passes each row with the index of the shard that holds it. */
  public interface Source {
    void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException;
  }

  private final Path file;
  private @Nullable Writer output;
  private long rowCount;

  private RowExport(Path file) {
    this.file = file;
  }

  /** Returns the number of rows, once they are durable. Without any, it creates no file. */
  public static long exportRows(Source source, Path file) throws IOException {
    var export = new RowExport(file);
    try {
      source.readRows(export::writeRow);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "Cannot export the unrouted rows to %s; name a writable file with --export-file: %s"
              .formatted(file, e.getCause()),
          e);
    } finally {
      if (export.output != null) {
        export.output.close();
      }
    }
    if (export.rowCount > 0) {
      try (var channel = FileChannel.open(file)) {
        channel.force(true);
      }
    }
    return export.rowCount;
  }

  /** Returns the notice for the operator. */
  public static String describeExport(long rowCount, Path file) {
    return "Exported %,d rows to %s, because their table's partition part count does not route them to the shard that held them. They may have been deleted or overwritten; write those that you need through the application."
        .formatted(rowCount, file);
  }

  private void writeRow(KeyValue row, int shardIndex) {
    String table = Key.decodeTableName(row.key());
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("table", table);
    fields.put("key", Key.decode(Table.of(table, Codec.bytes()), row.key()).getParts());
    fields.put("shard", shardIndex);
    fields.put("value_base64", Base64.getEncoder().encodeToString(requireNonNull(row.value())));
    try {
      if (output == null) {
        output =
            Channels.newWriter(
                Files.newByteChannel(
                    file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE), PrivateFiles.FILE_PERMISSIONS),
                UTF_8);
      }
      output.append(JsonMapper.shared().writeValueAsString(fields)).append('\n');
      rowCount++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
