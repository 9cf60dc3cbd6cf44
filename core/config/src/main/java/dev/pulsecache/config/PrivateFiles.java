package dev.pulsecache.config;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The permissions of the files and directories with rows or keys, which only the owner may use. */
public final class PrivateFiles {
  public static final FileAttribute<Set<PosixFilePermission>> FILE_PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  public static final FileAttribute<Set<PosixFilePermission>> DIRECTORY_PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private static final Logger logger = LoggerFactory.getLogger(PrivateFiles.class);

  private PrivateFiles() {}

  /**
   * Closes an existing directory to other users. The root of a mounted volume may belong to another
   * user, whose permissions then stay.
   */
  public static void restrictDirectory(Path directory) throws IOException {
    try {
      Files.setPosixFilePermissions(directory, DIRECTORY_PERMISSIONS.value());
    } catch (FileSystemException e) {
      logger.warn("Cannot set the mode of {} to 700: {}", directory, e.getReason());
    }
  }
}
