package dev.pulsecache.runtime.routing;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Divides a ring of key positions into ranges, each owned by one instance of a service. It depends
 * only on the set of names, so all callers agree, and one more or one fewer of n instances moves
 * about 1/n of the keys. Immutable. See journal/key-ranges.md.
 *
 * <p>Instances named {@code NAME-0}, {@code NAME-1} and so on are added in that order, and each
 * takes part of the largest shares. Every service splits the ring in the same way, so an instance
 * that passes its routing key on calls only the few whose ranges overlap its own. Other names, such
 * as addresses, have no order that survives a change. Each of those owns the keys nearest to its
 * {@link #TOKEN_COUNT} hashes, which is less even and needs more links.
 */
public final class KeyRing {
  static final int NO_INSTANCE = -1;

  /** 2^64 divided by the golden ratio. Its multiples spread consecutive keys almost evenly. */
  private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Its inverse modulo 2^64. */
  private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

  private static final int POSITION_BITS = 60;
  private static final long RING_SIZE = 1L << POSITION_BITS;
  private static final int TOKEN_COUNT = 16;
  private static final int MIN_SOURCE_COUNT = 2;

  /**
   * Divided by an ordinal, the shares from which it takes. A small service, whose busiest instance
   * limits it, gets even shares; a large one gets few overlaps.
   */
  private static final int SOURCE_COUNT_DIVIDEND = 128;

  private static final Pattern ORDINAL = Pattern.compile(".*-(\\d{1,6})");

  /** By instance index: its ordinal or the hash of its name, which no other instance affects. */
  private final long[] instanceNumbers;

  /** In ascending order, from 0. */
  private final long[] rangeStarts;

  /** For each range, its owner, and then the instances that would own it without that one. */
  private final int[][] rangeOwners;

  public KeyRing(List<String> instanceNames) {
    this(instanceNames, parseOrdinals(instanceNames));
  }

  /**
   * Returns the ring of one zone's instances. Their ordinals are divided by their common distance,
   * so 1, 4 and 7 split the ring as 0, 1 and 2 do, whatever the other zones have.
   */
  static KeyRing ofZone(List<String> instanceNames) {
    long[] ordinals = parseOrdinals(instanceNames);
    long stride =
        LongStream.of(ordinals)
            .mapToObj(ordinal -> BigInteger.valueOf(ordinal - ordinals[0]))
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .max(BigInteger.ONE)
            .longValue();
    return new KeyRing(
        instanceNames,
        LongStream.of(ordinals).map(ordinal -> Math.floorDiv(ordinal, stride)).toArray());
  }

  private KeyRing(List<String> instanceNames, long[] ordinals) {
    boolean hasOrdinals =
        LongStream.of(ordinals)
                .filter(ordinal -> ordinal >= 0 && ordinal <= 2L * ordinals.length)
                .distinct()
                .count()
            == ordinals.length;
    instanceNumbers =
        hasOrdinals ? ordinals : instanceNames.stream().mapToLong(RoutingHash::hashName).toArray();
    var ownersByStart = hasOrdinals ? splitInOrder(ordinals) : splitAtTokens(instanceNumbers);
    rangeStarts = ownersByStart.keySet().stream().mapToLong(Long::longValue).toArray();
    rangeOwners = ownersByStart.values().toArray(int[][]::new);
  }

  /** A name without an ordinal gives -1. */
  private static long[] parseOrdinals(List<String> names) {
    return names.stream()
        .map(ORDINAL::matcher)
        .mapToLong(matcher -> matcher.matches() ? Long.parseLong(matcher.group(1)) : -1)
        .toArray();
  }

  private static SortedMap<Long, int[]> splitInOrder(long[] ordinals) {
    var shares =
        new PriorityQueue<>(
            Comparator.comparingLong((Share share) -> -share.size)
                .thenComparingInt(share -> share.ordinal));
    shares.add(new Share(0, List.of(new Range(0, RING_SIZE, new int[0]))));
    long maxOrdinal = LongStream.of(ordinals).max().orElse(0);
    for (int ordinal = 1; ordinal <= maxOrdinal; ordinal++) {
      int sourceCount = Math.max(MIN_SOURCE_COUNT, SOURCE_COUNT_DIVIDEND / ordinal);
      List<Share> sources =
          Stream.generate(shares::remove).limit(Math.min(sourceCount, ordinal)).toList();
      long equalSize =
          sources.stream().mapToLong(source -> source.size).sum() / (sources.size() + 1);
      List<Range> movedRanges = new ArrayList<>();
      sources.forEach(source -> source.shrinkTo(equalSize, movedRanges));
      shares.addAll(sources);
      shares.add(new Share(ordinal, movedRanges));
    }
    int[] indexesByOrdinal = new int[shares.size()];
    Arrays.fill(indexesByOrdinal, NO_INSTANCE);
    for (int index = 0; index < ordinals.length; index++) {
      indexesByOrdinal[(int) ordinals[index]] = index;
    }
    SortedMap<Long, int[]> ownersByStart = new TreeMap<>();
    for (Share share : shares) {
      for (Range range : share.ranges) {
        ownersByStart.put(
            range.start,
            IntStream.of(share.listOwners(range))
                .map(ordinal -> indexesByOrdinal[ordinal])
                .filter(index -> index != NO_INSTANCE)
                .toArray());
      }
    }
    return ownersByStart;
  }

  private static SortedMap<Long, int[]> splitAtTokens(long[] nameHashes) {
    SortedMap<Long, Integer> ownersByToken = new TreeMap<>();
    for (int index = 0; index < nameHashes.length; index++) {
      for (int token = 0; token < TOKEN_COUNT; token++) {
        ownersByToken.put(
            RoutingHash.hashPair(nameHashes[index], token) >>> (Long.SIZE - POSITION_BITS), index);
      }
    }
    SortedMap<Long, int[]> ownersByStart = new TreeMap<>();
    var tokens = List.copyOf(ownersByToken.entrySet());
    for (int rank = 0; rank < tokens.size(); rank++) {
      var previous = tokens.get(Math.max(0, rank - 1));
      var token = tokens.get(rank);
      var next = tokens.get(Math.min(rank + 1, tokens.size() - 1));
      // The first token has no lower neighbor, and the last no upper one.
      ownersByStart.put(
          rank == 0 ? 0 : (previous.getKey() + token.getKey()) / 2,
          new int[] {token.getValue(), (rank == 0 ? next : previous).getValue()});
      if (rank > 0 && rank + 1 < tokens.size()) {
        ownersByStart.put(
            (previous.getKey() + next.getKey()) / 2, new int[] {token.getValue(), next.getValue()});
      }
    }
    return ownersByStart;
  }

  /** Returns the routing hash of a position, which is an unsigned fraction of 2^64. */
  static long toRoutingHash(long position) {
    return position * INVERSE_MULTIPLIER;
  }

  /** Returns the index of the instance that owns {@code routingHash}. */
  public int findOwner(long routingHash) {
    return findInstance(routingHash, _ -> true);
  }

  int getInstanceCount() {
    return instanceNumbers.length;
  }

  long getInstanceNumber(int index) {
    return instanceNumbers[index];
  }

  /**
   * Returns the index of the best instance for {@code routingHash} that {@code isUsable} accepts,
   * or {@link #NO_INSTANCE}. After a range's own list come those of the ranges on the key's side.
   */
  int findInstance(long routingHash, IntPredicate isUsable) {
    long position = (routingHash * FIBONACCI_MULTIPLIER) >>> (Long.SIZE - POSITION_BITS);
    int found = Arrays.binarySearch(rangeStarts, position);
    int range = found >= 0 ? found : -found - 2;
    long rangeEnd = range + 1 < rangeStarts.length ? rangeStarts[range + 1] : RING_SIZE;
    int direction = position - rangeStarts[range] < rangeEnd - position ? -1 : 1;
    for (int distance = 0; distance < rangeOwners.length; distance++) {
      for (int owner :
          rangeOwners[Math.floorMod(range + direction * distance, rangeOwners.length)]) {
        if (isUsable.test(owner)) {
          return owner;
        }
      }
    }
    return NO_INSTANCE;
  }

  /** {@code previousOrdinals} are its earlier owners, the latest first. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  private record Range(long start, long size, int[] previousOrdinals) {}

  /** The ranges of one ordinal, while the ring is being split. */
  private static final class Share {
    final int ordinal;
    final List<Range> ranges;
    long size;

    Share(int ordinal, List<Range> ranges) {
      this.ordinal = ordinal;
      this.ranges = new ArrayList<>(ranges);
      this.size = ranges.stream().mapToLong(Range::size).sum();
    }

    int[] listOwners(Range range) {
      return IntStream.concat(IntStream.of(ordinal), IntStream.of(range.previousOrdinals))
          .toArray();
    }

    /** Moves the excess to {@code movedRanges}, from the end of the largest range. */
    void shrinkTo(long newSize, List<Range> movedRanges) {
      while (size > newSize) {
        Range largest = Collections.max(ranges, Comparator.comparingLong(Range::size));
        long keptSize = Math.max(0, largest.size - (size - newSize));
        ranges.remove(largest);
        if (keptSize > 0) {
          ranges.add(new Range(largest.start, keptSize, largest.previousOrdinals));
        }
        movedRanges.add(
            new Range(largest.start + keptSize, largest.size - keptSize, listOwners(largest)));
        size -= largest.size - keptSize;
      }
    }
  }
}
