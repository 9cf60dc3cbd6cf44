package dev.pulsecache.bench.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Follows the garbage collection logs of the server JVMs. Unlike the management beans, they cover
 * allocation stalls and the servers of other builds. Not thread-safe.
 */
public final class CollectorLog {
  private static final Pattern PAUSE =
      Pattern.compile("(?:Pause|Stall) .* (\\d+[.,]\\d+)ms$", Pattern.MULTILINE);

  private final Path directory;
  private final Map<Long, Long> offsetsByPid = new HashMap<>();

  public CollectorLog(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
  }

  /** Returns the options that make a JVM write its log. */
  public List<String> getJvmOptions() {
    return List.of(
        "-Xlog:async",
        "-Xlog:gc,gc+phases:file=\"" + directory.resolve("%p.log") + "\":uptime:filecount=0");
  }

  /** Returns the longest pause or stall since the previous call; empty if there is no log yet. */
  OptionalLong readMaxPauseNs(long pid) {
    String text;
    try (InputStream input = Files.newInputStream(directory.resolve(pid + ".log"))) {
      input.skipNBytes(offsetsByPid.getOrDefault(pid, 0L));
      text = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return OptionalLong.empty();
    }
    int completeLength = text.lastIndexOf('\n') + 1;
    offsetsByPid.merge(pid, (long) completeLength, Long::sum);
    return OptionalLong.of(
        PAUSE
            .matcher(text.substring(0, completeLength))
            .results()
            .mapToLong(
                match -> Math.round(Double.parseDouble(match.group(1).replace(',', '.')) * 1e6))
            .max()
            .orElse(0));
  }
}
