package dev.pulsecache.sidecar;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.pulsecache.sidecar.ListeningSockets.Listener;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the processes that may answer on a set of listening sockets: those that hold one, and their
 * children that run the same executable, to which Node.js's cluster module passes connections.
 *
 * <p>A poll lists {@code /proc} and inspects only new processes. The kernel shows the descriptors
 * of a process only to its own user, within a PID namespace. Not thread-safe.
 */
final class ApplicationProcesses {
  private final Set<Path> socketLinks;
  private final Set<String> holderPids = new HashSet<>();
  private final Set<String> applicationPids = new HashSet<>();
  private Set<String> inspectedPids = Set.of();

  ApplicationProcesses(Set<Listener> listeners) {
    socketLinks =
        listeners.stream()
            .map(listener -> Path.of("socket:[" + listener.inode() + "]"))
            .collect(toUnmodifiableSet());
  }

  /** Returns the application's pids, or none if no visible process holds a socket. */
  Set<String> pollPids() {
    if (socketLinks.isEmpty()) {
      return Set.of();
    }
    Set<String> pids = new HashSet<>(listDirectory("/proc"));
    pids.removeIf(name -> !Character.isDigit(name.charAt(0)));
    holderPids.retainAll(pids);
    if (applicationPids.retainAll(pids)) {
      // The exit is reported without delay. Any process may have received the socket before it.
      inspectedPids = Set.of();
    } else {
      inspectProcesses(pids.stream().filter(pid -> !inspectedPids.contains(pid)).toList());
      inspectedPids = pids;
    }
    return holderPids.isEmpty() ? Set.of() : Set.copyOf(applicationPids);
  }

  private void inspectProcesses(List<String> pids) {
    pids.stream().filter(this::holdsSocket).forEach(holderPids::add);
    pids.stream()
        .filter(pid -> holderPids.contains(pid) || isWorker(pid))
        .forEach(applicationPids::add);
  }

  boolean holdsSocket(String pid) {
    return listDirectory("/proc/" + pid + "/fd").stream()
        .flatMap(descriptor -> readLink(pid, "fd/" + descriptor).stream())
        .anyMatch(socketLinks::contains);
  }

  private boolean isWorker(String pid) {
    return ProcessHandle.of(Long.parseLong(pid))
        .flatMap(ProcessHandle::parent)
        .map(parent -> Long.toString(parent.pid()))
        .filter(holderPids::contains)
        .filter(parentPid -> findExecutable(parentPid).equals(findExecutable(pid)))
        .isPresent();
  }

  /** The kernel marks the link of a process whose executable a package upgrade has replaced. */
  static Optional<String> findExecutable(String pid) {
    return readLink(pid, "exe").map(path -> path.toString().replace(" (deleted)", ""));
  }

  /** Returns no name if the process has exited, or belongs to another user. */
  private static List<String> listDirectory(String path) {
    String[] names = new File(path).list();
    return names == null ? List.of() : List.of(names);
  }

  private static Optional<Path> readLink(String pid, String name) {
    try {
      return Optional.of(Files.readSymbolicLink(Path.of("/proc", pid, name)));
    } catch (IOException _) {
      return Optional.empty(); // It has been closed, or belongs to another user.
    }
  }
}
