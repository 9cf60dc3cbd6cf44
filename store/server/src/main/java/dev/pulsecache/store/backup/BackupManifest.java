package dev.pulsecache.store.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
 * Describes a backup directory, which also holds one file of rows per shard in {@code
 * SnapshotFormat}. It is written last, so a directory without it is incomplete.
 *
 * @param time when the rows were captured, in ISO 8601
 */
public record BackupManifest(
    int formatVersion,
    String clusterName,
    String time,
    int initialShardCount,
    List<ShardFile> shards) {
  public static final String FILE_NAME = "backup.yaml";

  /** Repeats the initial shard count, which no checksum covers. Earlier releases omit the file. */
  static final String INITIAL_COUNT_FILE_NAME = "initial-shards";

  /** The format of a backup in which no row has a stamp, as before an upgrade is finalized. */
  static final int FORMAT_VERSION = 3;

  static final int STAMPED_FORMAT_VERSION = 4;

  /** The number of rows in a shard's file, and the CRC-32C of the whole file. */
  public record ShardFile(long rowCount, long checksum) {}

  public long getRowCount() {
    return shards.stream().mapToLong(ShardFile::rowCount).sum();
  }

  static Path getShardPath(Path directory, int shardIndex) {
    return directory.resolve("shard-" + shardIndex);
  }

  public static BackupManifest readFrom(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new InvalidInputException(
          "%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
    }
    BackupManifest manifest = YamlFiles.read(List.of(file), BackupManifest::decode);
    Path unlistedFile = getShardPath(directory, manifest.shards.size());
    if (manifest.shards.isEmpty() || Files.exists(unlistedFile)) {
      throw new InvalidInputException(
          "%s is damaged: it does not list %s".formatted(file, unlistedFile));
    }
    return manifest;
  }

  private static BackupManifest decode(YamlNode root) {
    int version = root.get("format").asInt(1, STAMPED_FORMAT_VERSION);
    List<ShardFile> shards =
        root.get("shards")
            .asList(
                shard ->
                    new ShardFile(
                        shard.get("rows").asLong(0, Long.MAX_VALUE),
                        shard.get("crc32c").asLong(0, Long.MAX_VALUE)));
    int initialShardCount = shards.size();
    if (version > 1) {
      initialShardCount = root.get("initial_shards").asInt(1, Short.MAX_VALUE);
      int shardCount = root.get("shard_count").asInt(1, Short.MAX_VALUE);
      if (shardCount != shards.size()) {
        root.get("shards")
            .reportError("expected %d shards, found %d".formatted(shardCount, shards.size()));
      }
    }
    return new BackupManifest(
        version,
        root.get("cluster").asString(),
        root.get("time").asString(),
        initialShardCount,
        shards);
  }

  void writeInitialCountCopy(Path directory) throws IOException {
    Files.writeString(directory.resolve(INITIAL_COUNT_FILE_NAME), initialShardCount + "\n");
  }

  boolean matchesInitialCountCopy(Path directory) throws IOException {
    Path file = directory.resolve(INITIAL_COUNT_FILE_NAME);
    return Files.exists(file)
        && Files.readString(file, ISO_8859_1).strip().equals(Integer.toString(initialShardCount));
  }

  void writeTo(Path directory) throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("format", formatVersion);
    fields.put("cluster", clusterName);
    fields.put("time", time);
    fields.put("initial_shards", initialShardCount);
    fields.put("shard_count", shards.size());
    fields.put(
        "shards",
        shards.stream()
            .map(shard -> Map.of("rows", shard.rowCount, "crc32c", shard.checksum))
            .toList());
    YamlFiles.write(directory.resolve(FILE_NAME), fields);
  }
}
