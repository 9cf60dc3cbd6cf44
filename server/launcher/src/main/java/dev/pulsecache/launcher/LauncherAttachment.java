package dev.pulsecache.launcher;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Ties a process to the local launcher that starts it, or separates it from that launcher.
 *
 * <p>The process moves to its own process group, so that a terminal's signals do not reach it. It
 * stays in the launcher's session: Linux can schedule each session as one group, and an event loop
 * would then wait for the CPU time that its own compiler threads have used.
 */
public final class LauncherAttachment {
  private static final String OWNED_VARIABLE = "PULSE_OWNED_BY_LAUNCHER";

  private LauncherAttachment() {}

  /** Called in the launcher. An {@code owned} process halts when the launcher exits. */
  public static void configureChild(ProcessBuilder builder, boolean owned) {
    builder.environment().put(OWNED_VARIABLE, Boolean.toString(owned));
    if (!owned) {
      builder.redirectInput(new File("/dev/null"));
    }
  }

  static boolean isStartedByLauncher() {
    return System.getenv(OWNED_VARIABLE) != null;
  }

  /** Does nothing unless the local launcher started this process. */
  static void applyToCurrentProcess() throws Throwable {
    if (!isStartedByLauncher()) {
      return;
    }
    if (Boolean.parseBoolean(System.getenv(OWNED_VARIABLE))) {
      Thread.ofPlatform().name("pulse-stdin").daemon().start(LauncherAttachment::haltOnEof);
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle setpgid =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpgid"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    if ((int) setpgid.invokeExact(0, 0) != 0) {
      throw new IOException("setpgid(0, 0) failed");
    }
  }

  /** The launcher holds the other end of the pipe, which the kernel closes however it exits. */
  private static void haltOnEof() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("Cannot read standard input: " + e);
    }
    Runtime.getRuntime().halt(1);
  }
}
