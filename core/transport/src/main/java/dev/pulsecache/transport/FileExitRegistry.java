package dev.pulsecache.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.pulsecache.protocol.manager.ExitRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * An {@link ExitRegistry} of one file per process, in a directory that only one kernel sees.
 *
 * <p>A process holds an exclusive {@code flock} on its file, which the kernel releases when the
 * last thread has exited. Java's own file locks would not do: closing any descriptor of the file,
 * or interrupting a thread that uses its channel, releases them. The file is mapped, so an entry is
 * visible without a system call that could fail. It holds a count of unrecorded links and then
 * slots with link ids or 0, as big-endian 64-bit numbers.
 */
public final class FileExitRegistry implements ExitRegistry, AutoCloseable {
  public static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  static final int SLOT_COUNT = 8191;

  private static final String PREFIX = "pulse-exit-";
  private static final int OVERFLOW_INDEX = 0;
  private static final int FILE_BYTES = (1 + SLOT_COUNT) * Long.BYTES;

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final MethodHandle OPEN = NativeThreads.findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle FLOCK = NativeThreads.findFunction("flock", JAVA_INT, JAVA_INT);
  private static final MethodHandle CLOSE = NativeThreads.findFunction("close", JAVA_INT);

  private final Path directory;
  private final long processId = new SecureRandom().nextLong();
  private final UserPrincipal owner;
  private final LongBuffer slots;

  /** Creates this process's record, and deletes those of the processes that have exited. */
  public FileExitRegistry(Path directory) throws IOException {
    this.directory = directory;
    // Under its final name, another starting process would delete the file until it is locked.
    Path file =
        Files.createFile(
            directory.resolve("new-" + getFile(processId).getFileName()),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    this.owner = Files.getOwner(file);
    // Writing allocates the pages, so that a full file system fails here and not in the mapping.
    Files.write(file, new byte[FILE_BYTES], StandardOpenOption.WRITE);
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      this.slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES).asLongBuffer();
    }
    if (!tryLock(file, LOCK_EX, /* keepsLock= */ true)) {
      throw new IOException("cannot lock " + file);
    }
    Files.move(file, getFile(processId), StandardCopyOption.ATOMIC_MOVE);
    try (var files = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path other : files) {
        if (hasExited(other)) {
          Files.deleteIfExists(other);
        }
      }
    }
  }

  private Path getFile(long id) {
    return directory.resolve(PREFIX + "%016x".formatted(id));
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  @Override
  public void addCallerLink(long linkId) {
    if (linkId == 0 || !tryReplaceSlot(0, linkId)) {
      slots.put(OVERFLOW_INDEX, slots.get(OVERFLOW_INDEX) + 1);
    }
  }

  @Override
  public void removeCallerLink(long linkId) {
    if (linkId == 0 || !tryReplaceSlot(linkId, 0)) {
      slots.put(OVERFLOW_INDEX, slots.get(OVERFLOW_INDEX) - 1);
    }
  }

  private boolean tryReplaceSlot(long expectedId, long newId) {
    for (int index = 1; index <= SLOT_COUNT; index++) {
      if (slots.get(index) == expectedId) {
        slots.put(index, newId);
        return true;
      }
    }
    return false;
  }

  @Override
  public long @Nullable [] findCallerLinksIfExited(long id) {
    Path file = getFile(id);
    try {
      if (!hasExited(file)) {
        return null;
      }
      LongBuffer record = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
      if (record.remaining() != 1 + SLOT_COUNT || record.get() != 0) {
        return null;
      }
      var linkIds = new LongArrayList();
      while (record.hasRemaining()) {
        linkIds.add(record.get());
      }
      return linkIds.longStream().filter(linkId -> linkId != 0).toArray();
    } catch (IOException _) {
      return null; // A process that started meanwhile has deleted the file.
    }
  }

  /** Another user can create a file under the name of one that was deleted. */
  private boolean hasExited(Path file) {
    try {
      return Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(owner)
          && tryLock(file, LOCK_SH, /* keepsLock= */ false);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean tryLock(Path file, int mode, boolean keepsLock) {
    try (var arena = Arena.ofConfined()) {
      int descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        return false;
      }
      boolean isLocked = (int) FLOCK.invokeExact(descriptor, mode | LOCK_NB) == 0;
      if (!isLocked || !keepsLock) {
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
      return isLocked;
    } catch (Throwable e) {
      throw new IllegalStateException("flock(" + file + ") failed", e);
    }
  }

  /** Deletes this process's record, so that no witness reports its exit. Thread-safe. */
  @Override
  public void close() {
    var _ = getFile(processId).toFile().delete();
  }
}
