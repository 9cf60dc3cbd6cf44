package dev.pulsecache.store;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Describes a backup directory, which also holds one file of rows per shard in {@link
 * SnapshotFormat}. It is written last, so a directory without it is incomplete.
 *
 * @param time when the rows were captured, in ISO 8601
 */
public record BackupManifest(String clusterName, String time, List<ShardFile> shards) {
  static final String FILE_NAME = "backup.yaml";
  private static final int FORMAT_VERSION = 1;

  /** The number of rows in a shard's file, and the CRC-32C of the whole file. */
  public record ShardFile(long rowCount, long checksum) {}

  public long getRowCount() {
    return shards.stream().mapToLong(ShardFile::rowCount).sum();
  }

  static Path getShardPath(Path directory, int shardIndex) {
    return directory.resolve("shard-" + shardIndex);
  }

  static BackupManifest readFrom(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new InvalidInputException(
          "%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
    }
    return YamlFiles.read(List.of(file), BackupManifest::decode);
  }

  private static BackupManifest decode(YamlNode root) {
    var _ = root.get("format").asInt(FORMAT_VERSION, FORMAT_VERSION);
    return new BackupManifest(
        root.get("cluster").asString(),
        root.get("time").asString(),
        root.get("shards")
            .asList(
                shard ->
                    new ShardFile(
                        shard.get("rows").asLong(0, Long.MAX_VALUE),
                        shard.get("crc32c").asLong(0, Long.MAX_VALUE))));
  }

  void writeTo(Path directory) throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("format", FORMAT_VERSION);
    fields.put("cluster", clusterName);
    fields.put("time", time);
    fields.put(
        "shards",
        shards.stream()
            .map(shard -> Map.of("rows", shard.rowCount, "crc32c", shard.checksum))
            .toList());
    YamlFiles.write(directory.resolve(FILE_NAME), fields);
  }
}
