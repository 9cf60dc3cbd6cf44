package dev.pulsecache.postgres.barrier;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.postgres.generation.Generation;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@code pulse.get_changes()}.
 *
 * @param clusterId the cluster to which the database is attached, or 0 before its first use
 * @param generation null before schema version 4, and before the first advance
 */
public record Changes(
    long clusterId,
    long serverId,
    long sourceId,
    long systemId,
    @Nullable Generation generation,
    Transaction transaction) {

  /** A result of {@code pulse.format_changes()}, and how long the transaction had been open. */
  public record Transaction(
      long id, List<Long> keys, String digest, long ageNs, boolean isSchemaVersion1) {
    String formatReceipt(long clusterId) {
      return isSchemaVersion1 ? digest : clusterId + ":" + digest;
    }

    public static Transaction parse(String text, long ageNs) {
      List<Long> fields = Arrays.stream(text.split(" ", -1)).map(Long::valueOf).toList();
      return new Transaction(
          fields.getFirst(),
          fields.stream().skip(1).distinct().toList(),
          computeDigest(text),
          ageNs,
          /* isSchemaVersion1= */ false);
    }
  }

  private static final Pattern FORMAT =
      Pattern.compile("v2 (\\S+) (\\S+) (\\S+) (\\S+) (\\S+) (\\S+)(?: (\\+\\d+))?( .+)");

  private static final Pattern VERSION_1_FORMAT = Pattern.compile("(-?\\d+) (-?\\d+) (\\d+ .+)");

  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  public static Changes parse(String text) {
    Matcher version1Fields = VERSION_1_FORMAT.matcher(text);
    if (version1Fields.matches()) {
      return parseVersion1(version1Fields);
    }
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException("changes is not a result of pulse.get_changes(): " + text);
    }
    return new Changes(
        Long.parseLong(fields.group(1)),
        Long.parseLong(fields.group(2)),
        Long.parseLong(fields.group(4)),
        Long.parseLong(fields.group(5)),
        Generation.parse(fields.group(7)),
        Transaction.parse(
            fields.group(6) + fields.group(8),
            TimeUnit.MICROSECONDS.toNanos(Long.parseLong(fields.group(3)))));
  }

  /** That schema knows no cluster, and its receipt covers the whole text. */
  private static Changes parseVersion1(Matcher fields) {
    Transaction transaction = Transaction.parse(fields.group(3), 0);
    return new Changes(
        /* clusterId= */ 0,
        /* serverId= */ 0,
        Long.parseLong(fields.group(1)),
        Long.parseLong(fields.group(2)),
        /* generation= */ null,
        new Transaction(
            transaction.id,
            transaction.keys,
            computeDigest(fields.group()),
            0,
            /* isSchemaVersion1= */ true));
  }

  private static String computeDigest(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
