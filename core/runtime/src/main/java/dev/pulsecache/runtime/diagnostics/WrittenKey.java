package dev.pulsecache.runtime.diagnostics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.manager.FillHistory;
import java.util.List;
import java.util.Map;

/** A store key whose writes caused {@code sampleCount} of an endpoint's sampled misses. */
public record WrittenKey(String endpoint, String key, long sampleCount) {
  public static List<WrittenKey> countSamples(List<FillHistory.WriteSample> samples) {
    return samples.stream()
        .collect(
            groupingBy(sample -> Map.entry(sample.endpoint(), formatKey(sample.key())), counting()))
        .entrySet()
        .stream()
        .map(
            count ->
                new WrittenKey(
                    count.getKey().getKey(), count.getKey().getValue(), count.getValue()))
        .toList();
  }

  /** Of a key that may be truncated, only the table is shown. */
  private static String formatKey(byte[] key) {
    return key.length < Revocation.MAX_KEY_BYTES
        ? Key.formatEncoded(key)
        : new String(key, US_ASCII).split("\0", 2)[0] + "[...]";
  }
}
