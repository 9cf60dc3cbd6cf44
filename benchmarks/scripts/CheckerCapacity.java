import dev.pulsecache.checker.*;
import dev.pulsecache.checker.history.*;
import dev.pulsecache.workload.*;
import dev.pulsecache.workload.expression.*;

/**
 * Generates a correct history of a workload's first stream at scale 1, or checks it.
 *
 * <p>Usage: {@code java -cp 'LIB/*' CheckerCapacity.java (generate|check) WORKLOAD DIRECTORY [REPLY_COUNT]}
 *
 * <p>Each request takes effect at one instant, with exponential delays before and after it. The
 * writes of a millisecond run first, then its reads run in parallel.
 */
static final int GENERATOR_COUNT = 16;

static final double MEAN_DELAY_NS = 20e6;
static final double IN_DOUBT_SHARE = 0.001;
static final Map<RowKey, Event.FinalRow> ROWS = new HashMap<>();

void main(String[] arguments) throws IOException {
  Workload workload =
      WorkloadFile.read(List.of(Path.of(arguments[1])), new Overrides(1.0, 1, 1, null, null))
          .workload();
  List<Path> files =
      IntStream.range(0, GENERATOR_COUNT)
          .mapToObj(index -> Path.of(arguments[2], index + ".history"))
          .toList();
  if (arguments[0].equals("generate")) {
    generateHistories(workload.streams().getFirst(), files, Long.parseLong(arguments[3]));
    return;
  }
  CheckReport report =
      HistoryChecker.checkHistories(
          workload,
          files.stream().map(file -> new HistoryChecker.Source(file, ClockBounds.EXACT)).toList(),
          Runtime.getRuntime().availableProcessors(),
          System.err::println);
  System.out.printf(
      "%,d replies, %,d checked, %,d with a choice of versions, %d violations%n",
      report.replyCount(), report.checkedCount(), report.ambiguousCount(), report.getViolationCount());
}

void generateHistories(StreamSpec stream, List<Path> files, long replyCount) throws IOException {
  List<HistoryWriter> writers = new ArrayList<>();
  for (Path file : files) {
    writers.add(new HistoryWriter(file));
  }
  List<Recorder> recorders = writers.stream().map(HistoryWriter::createRecorder).toList();
  var random = new SplittableRandom(1);
  long batchSize = (long) stream.rate().getLast().arrivalsPerSecond() / 1000;
  for (long sequence = 0, eventCount = 0; sequence < replyCount * (1 + IN_DOUBT_SHARE); ) {
    long timeNs = 1_000_000_000 + sequence / batchSize * 1_000_000;
    List<Event> events = new ArrayList<>();
    List<Invocation> reads = new ArrayList<>();
    for (int count = 0; count < batchSize; count++, sequence++) {
      StreamSpec.MixEntry entry = stream.mix().drawOption(random);
      StreamSpec.Request request = entry.requests().getFirst();
      Bindings bindings = entry.drawBindings(random, timeNs / 1e9, sequence, sequence + 1);
      var invocation =
          new Invocation(request.endpoint(), Expression.evaluateAll(request.arguments(), bindings));
      if (request.endpoint().isWrite()) {
        events.add(new RequestExecutor().runRequest(invocation, timeNs));
      } else {
        reads.add(invocation);
      }
    }
    events.addAll(
        reads.parallelStream().map(read -> new RequestExecutor().runRequest(read, timeNs)).toList());
    for (Event event : events) {
      recorders.get((int) (eventCount++ % GENERATOR_COUNT)).recordEvent(event);
    }
  }
  ROWS.values().forEach(recorders.getFirst()::recordEvent);
  for (HistoryWriter writer : writers) {
    writer.close();
  }
}

static final class RequestExecutor extends SequentialExecutor {
  final ThreadLocalRandom random = ThreadLocalRandom.current();
  final List<Witness.Put> puts = new ArrayList<>();
  final List<Long> draws = new ArrayList<>();

  Event runRequest(Invocation invocation, long timeNs) {
    Value result = callEndpoint(invocation.endpoint(), invocation.arguments());
    long sentNs = timeNs - drawDelayNs();
    return invocation.endpoint().isWrite() && random.nextDouble() < IN_DOUBT_SHARE
        ? new Event.InDoubtWrite(invocation, sentNs)
        : new Event.Reply(invocation, sentNs, timeNs + drawDelayNs(), result, new Witness(puts, draws));
  }

  long drawDelayNs() {
    return 1 + (long) (random.nextExponential() * MEAN_DELAY_NS);
  }

  @Override
  protected Value readRow(TableSpec table, ListValue key) {
    Event.FinalRow row = ROWS.get(new RowKey(table.index(), key));
    return row == null ? table.computeInitialValue(key) : row.value();
  }

  @Override
  protected Value applyPut(Step.Put put, ListValue key, Value[] slots) {
    var row = new RowKey(put.table().index(), key);
    Value oldValue = readRow(put.table(), key);
    slots[put.oldSlot()] = oldValue;
    long draw = put.value().usesRandom() ? addDraw() : 0;
    Value newValue = put.value().evaluate(new Bindings(slots, Witness.createPutRandomSource(draw)));
    long oldVersion = ROWS.containsKey(row) ? ROWS.get(row).version() : 0;
    puts.add(new Witness.Put(row, oldVersion, oldValue, newValue));
    ROWS.put(row, new Event.FinalRow(row, puts.getLast().getNewVersion(), newValue));
    return oldValue;
  }

  @Override
  protected long drawRandom() {
    return Witness.toRandomValue(addDraw());
  }

  long addDraw() {
    draws.add(random.nextLong());
    return draws.getLast();
  }
}
