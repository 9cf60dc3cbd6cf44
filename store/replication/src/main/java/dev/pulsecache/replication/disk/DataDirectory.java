package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pulsecache.config.PrivateFiles;
import dev.pulsecache.protocol.ClusterVersion;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file names, lock and identity of one replica's directory.
 *
 * <p>Files belong to numbered generations. The state is the newest snapshot followed by the log
 * segments of that generation and all later ones, so renaming a snapshot into place atomically
 * supersedes everything older. Generation 0 has no snapshot.
 */
public final class DataDirectory implements Closeable {
  static final String LOG_PREFIX = "log-";
  static final String SNAPSHOT_PREFIX = "snapshot-";

  private static final String CORRUPT_PREFIX = "corrupt-";
  private static final String SUPERSEDED_PREFIX = "superseded-";
  private static final String ID_FILE_NAME = "directory-id";
  private static final String INCOMPLETE_FILE_NAME = "incomplete";
  private static final String JOINED_FILE_NAME = "joined";
  private static final String ORIGINAL_MARK = "original";
  private static final String CHECKSUM_KEY = "crc32c=";
  private static final String MEMBERS_KEY = "members=";
  private static final String DATA_FILE_PATTERN = "(log|snapshot)-\\d{10}";

  private final Path path;
  private final FileChannel lockChannel;
  private final Object lockFileKey;
  private final String groupId;
  private final String localId;
  private volatile List<String> memberIds;
  private volatile StartIds startIds = StartIds.EMPTY;
  private volatile @Nullable UUID joinedId;
  private volatile boolean isJoinOriginal;
  private volatile ClusterVersion clusterVersion = ClusterVersion.OLDEST;

  /** Creates {@code path} if necessary and locks it against other processes. */
  public DataDirectory(Path path, String groupId, String localId, List<String> memberIds)
      throws IOException {
    this.path = path.toAbsolutePath();
    this.groupId = groupId;
    this.localId = localId;
    this.memberIds = memberIds;
    createDirectoryDurably(this.path);
    PrivateFiles.restrictDirectory(this.path);
    lockChannel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      lockFileKey = readLockFileKey();
    } catch (OverlappingFileLockException e) {
      lockChannel.close();
      throw new IOException("Data directory " + path + " is in use by another replica", e);
    }
  }

  /** Returns whether {@code newIds} only adds members, of which a majority needs every old one. */
  public static boolean canGrow(List<String> oldIds, List<String> newIds) {
    return newIds.containsAll(oldIds) && newIds.size() == 2 * oldIds.size() - 1;
  }

  /** Returns whether a replica has ever run in {@code path}. */
  public static boolean isInitialized(Path path) {
    return Files.exists(path.resolve("identity"));
  }

  /** Returns the random id of the directory at {@code path}, or null if it has none yet. */
  public static @Nullable String readDirectoryId(Path path) throws IOException {
    Path file = path.resolve(ID_FILE_NAME);
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : null;
  }

  /**
   * Returns a number that rises with each start of a replica that joins its group on the data in
   * {@code path}, or 0 if that is unknown.
   */
  public static long readStartNumber(Path path) throws IOException {
    return readLocalStartIds(path).getStartNumber();
  }

  static StartIds readLocalStartIds(Path path) throws IOException {
    return StartIds.findLocalIds(readIdentityOrEmpty(path));
  }

  /** Returns the group id of the data in {@code path}, or an empty string if that is unknown. */
  static String readGroupId(Path path) throws IOException {
    return readIdentityOrEmpty(path)
        .lines()
        .filter(line -> line.startsWith("group="))
        .map(line -> line.split("=", 2)[1])
        .findFirst()
        .orElse("");
  }

  private static String readIdentityOrEmpty(Path path) throws IOException {
    try {
      return isInitialized(path) ? readIdentity(path.resolve("identity")) : "";
    } catch (CorruptDataException e) {
      return "";
    }
  }

  /** Returns whether the replica in {@code path} has caught up with a group since it was empty. */
  public static boolean hasCompleteData(Path path) {
    return isInitialized(path) && Files.notExists(path.resolve(INCOMPLETE_FILE_NAME));
  }

  /** Makes the data count as lost until its replica has caught up. */
  public void markIncomplete() throws IOException {
    syncPath(Files.write(getIncompleteMarker(), new byte[0]));
    syncPath(path);
  }

  /** Returns the file whose presence says that this replica has lost its data or never had any. */
  private Path getIncompleteMarker() {
    return resolveFile(INCOMPLETE_FILE_NAME);
  }

  public boolean isComplete() {
    return Files.notExists(getIncompleteMarker());
  }

  /** Records that this replica has caught up with its group. */
  public void markComplete() throws IOException {
    if (Files.deleteIfExists(getIncompleteMarker())) {
      syncPath(path);
    }
  }

  /** Returns whether files were ever moved aside, which shows that the group had data. */
  public boolean hasQuarantinedFiles() throws IOException {
    return !listFiles("(" + CORRUPT_PREFIX + "|" + SUPERSEDED_PREFIX + ").*").isEmpty();
  }

  public StartIds getStartIds() {
    return startIds;
  }

  /** Replaces the start ids durably. */
  public void writeStartIds(StartIds newIds) throws IOException {
    startIds = newIds;
    writeIdentity();
  }

  /**
   * Returns the id of the last start that has taken part in Raft on this data, or null if that is
   * unknown. A quorum had stored that id, and this data has the ids which that quorum knew.
   */
  public @Nullable UUID getJoinedId() {
    return joinedId;
  }

  /**
   * Returns whether the data is known not to have run in a copy of a part of the group: one of its
   * starts has heard from every peer, and each later one had a {@link DiskProof}.
   */
  public boolean isOriginal() {
    List<UUID> localIds = startIds.localIds();
    return isJoinOriginal && !localIds.isEmpty() && localIds.getLast().equals(joinedId);
  }

  /** Makes the latest start the {@linkplain #getJoinedId joined} one, durably. */
  public void recordJoin(boolean isOriginal) throws IOException {
    UUID startId = startIds.localIds().getLast();
    String text = startId + "\n" + (isOriginal ? ORIGINAL_MARK + "\n" : "");
    renameDurably(
        Files.writeString(getTemporaryPath(JOINED_FILE_NAME), appendChecksum(text)),
        resolveFile(JOINED_FILE_NAME));
    joinedId = startId;
    isJoinOriginal = isOriginal;
  }

  /** Returns the members that form majorities. The configuration may have added more. */
  public List<String> getMemberIds() {
    return memberIds;
  }

  /** Returns those of {@link #getMemberIds} that are not the local one. */
  public List<String> getPeerIds() {
    return memberIds.stream().filter(id -> !id.equals(localId)).toList();
  }

  /** Replaces the member ids durably. */
  public void writeMemberIds(List<String> newIds) throws IOException {
    memberIds = newIds;
    writeIdentity();
  }

  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  /** Records {@code version} durably. A release without support then refuses the directory. */
  public void writeClusterVersion(ClusterVersion version) throws IOException {
    clusterVersion = version;
    writeIdentity();
  }

  /** Moves data that the group no longer uses into a new subdirectory, and returns its path. */
  public Path quarantineSupersededFiles() throws IOException {
    return quarantineFiles(SUPERSEDED_PREFIX);
  }

  /** Returns the path of a file that is deleted at the next start unless it is renamed. */
  public Path getTemporaryPath(String name) {
    return resolveFile(name + ".tmp");
  }

  /** Syncs {@code snapshot} and renames it to be the snapshot of {@code generation}. */
  public SnapshotFile publishSnapshot(SnapshotFile snapshot, long generation) throws IOException {
    Path target = getPath(SNAPSHOT_PREFIX, generation);
    renameDurably(snapshot.path(), target);
    return snapshot.withPath(target);
  }

  /** Deletes the files that the snapshot of {@code generation} has superseded, but one. */
  public void deleteGenerationsBefore(long generation, @Nullable Path keptFile) throws IOException {
    for (Path file : listFiles(DATA_FILE_PATTERN)) {
      if (parseGeneration(file) < generation && !file.equals(keptFile)) {
        Files.deleteIfExists(file);
      }
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }

  /**
   * Throws unless the path still names the locked directory. Another replica's may be there now.
   */
  void checkLocation() throws IOException {
    if (!readLockFileKey().equals(lockFileKey)) {
      throw new IOException("Data directory " + path + " was moved or deleted while in use");
    }
  }

  Path getLocation() {
    return path;
  }

  Path resolveFile(String name) {
    try {
      checkLocation();
      return path.resolve(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getPath(String prefix, long generation) {
    return resolveFile(formatFileName(prefix, generation));
  }

  static String formatFileName(String prefix, long generation) {
    String digits = Long.toString(generation);
    return prefix + "0".repeat(10 - digits.length()) + digits;
  }

  /** Returns the highest generation of the files named {@code prefix}, or 0 if there are none. */
  long findLastGeneration(String prefix) throws IOException {
    checkLocation();
    return findLastGeneration(path, prefix);
  }

  static long findLastGeneration(Path path, String prefix) throws IOException {
    return listFiles(path, prefix + "\\d{10}").stream()
        .mapToLong(DataDirectory::parseGeneration)
        .max()
        .orElse(0);
  }

  /** Initializes an empty directory, or checks that it has this replica's identity and format. */
  void prepareFiles() throws IOException {
    Path file = getIdentityPath();
    if (Files.exists(file)) {
      checkIdentity(file);
      Path joinedFile = resolveFile(JOINED_FILE_NAME);
      if (Files.exists(joinedFile)) {
        List<String> lines = readIdentity(joinedFile).lines().toList();
        joinedId = UUID.fromString(lines.getFirst());
        isJoinOriginal = lines.contains(ORIGINAL_MARK);
      }
    } else if (listFiles(DATA_FILE_PATTERN).isEmpty()) {
      markIncomplete();
      writeIdentity();
    } else {
      throw new CorruptDataException(file, "file is missing");
    }
    if (readDirectoryId(path) == null) {
      renameDurably(
          Files.writeString(getTemporaryPath(ID_FILE_NAME), UUID.randomUUID().toString()),
          resolveFile(ID_FILE_NAME));
    }
    for (Path temporaryFile : listFiles("snapshot-.*\\.tmp")) {
      Files.delete(temporaryFile);
    }
  }

  Path quarantineCorruptFiles() throws IOException {
    return quarantineFiles(CORRUPT_PREFIX);
  }

  /** Moves all data into a new subdirectory, which is never deleted, and starts empty. */
  private Path quarantineFiles(String prefix) throws IOException {
    markIncomplete();
    Path quarantine = Files.createTempDirectory(path, prefix);
    for (Path file :
        listFiles(
            String.join(
                "|",
                "identity",
                JOINED_FILE_NAME,
                SyncMark.FILE_NAME,
                StartHistory.FILE_NAME,
                DATA_FILE_PATTERN))) {
      Files.move(file, quarantine.resolve(file.getFileName()));
    }
    syncPath(quarantine);
    syncPath(path);
    joinedId = null;
    writeStartIds(StartIds.EMPTY);
    return quarantine;
  }

  void syncFileNames() throws IOException {
    syncPath(path);
  }

  private Object readLockFileKey() throws IOException {
    try {
      return Files.readAttributes(path.resolve("lock"), BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException e) {
      return "missing";
    }
  }

  private Path getIdentityPath() {
    return resolveFile("identity");
  }

  private static String readIdentity(Path file) throws IOException {
    String content = new String(Files.readAllBytes(file), UTF_8);
    String storedIdentity = content.substring(0, Math.max(0, content.lastIndexOf(CHECKSUM_KEY)));
    if (!content.equals(appendChecksum(storedIdentity))) {
      throw new CorruptDataException(file, "checksum mismatch");
    }
    return storedIdentity;
  }

  private void checkIdentity(Path file) throws IOException {
    String storedIdentity = readIdentity(file);
    storedIdentity
        .lines()
        .filter(line -> line.startsWith(MEMBERS_KEY))
        .map(line -> List.of(line.substring(MEMBERS_KEY.length()).split(",")))
        .filter(storedIds -> canGrow(storedIds, memberIds))
        .forEach(storedIds -> memberIds = storedIds);
    // Each format only adds to what entries may contain.
    if (IntStream.range(1, ClusterVersion.OLDEST.getDiskFormat())
        .anyMatch(format -> storedIdentity.equals(formatIdentity(format)))) {
      writeIdentity(); // From now on, a release that cannot read the entries refuses the directory.
      return;
    }
    for (ClusterVersion version : ClusterVersion.values()) {
      String prefix = formatIdentity(version.getDiskFormat());
      if (storedIdentity.startsWith(prefix)) {
        clusterVersion = version;
        startIds = StartIds.parseLines(storedIdentity.substring(prefix.length()));
        return;
      }
    }
    throw new IOException(
        "Data directory %s has %s, but this replica requires %s and a format of at most %d"
            .formatted(
                path,
                storedIdentity.lines().toList(),
                formatNames().lines().toList(),
                ClusterVersion.LATEST.getDiskFormat()));
  }

  private String formatIdentity(int format) {
    return "format=" + format + "\n" + formatNames();
  }

  private String formatNames() {
    return "group=%s\nreplica=%s\n%s%s\n"
        .formatted(groupId, localId, MEMBERS_KEY, String.join(",", memberIds));
  }

  private void writeIdentity() throws IOException {
    renameDurably(
        Files.writeString(
            getTemporaryPath("identity"),
            appendChecksum(
                formatIdentity(clusterVersion.getDiskFormat()) + startIds.formatLines())),
        getIdentityPath());
  }

  void renameDurably(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, ATOMIC_MOVE);
    syncPath(path);
  }

  private List<Path> listFiles(String namePattern) throws IOException {
    checkLocation();
    return listFiles(path, namePattern);
  }

  private static List<Path> listFiles(Path path, String namePattern) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }

  private static long parseGeneration(Path file) {
    String name = file.toString();
    return Long.parseLong(name.substring(name.lastIndexOf('-') + 1));
  }

  private static String appendChecksum(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return text + CHECKSUM_KEY + Long.toHexString(checksum.getValue()) + "\n";
  }

  static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  static void syncPath(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }
}
