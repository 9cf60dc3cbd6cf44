package dev.pulsecache.checker.history;

import dev.pulsecache.workload.Workload;

/** Encodes an event as a type tag followed by its fields. */
final class EventCodec {
  private static final int REPLY = 0;
  private static final int IN_DOUBT_WRITE = 1;
  private static final int QUIESCENT_REPLY = 2;
  private static final int FINAL_ROW = 3;
  private static final int MEMORY_SAMPLE = 4;
  private static final int OUT_OF_MEMORY = 5;
  private static final int LOGGED_PUT = 6;

  private EventCodec() {}

  static void writeEvent(Event event, ValueWriter output) {
    switch (event) {
      case Event.Reply reply -> writeReply(REPLY, reply, output);
      case Event.QuiescentReply quiescent -> writeReply(QUIESCENT_REPLY, quiescent.reply(), output);
      case Event.InDoubtWrite write ->
          writeRequest(IN_DOUBT_WRITE, write.invocation(), write.sentNs(), output);
      case Event.LoggedPut logged -> {
        output.writeLong(LOGGED_PUT);
        logged.put().writeTo(output);
        output.writeLong(logged.startNs());
        output.writeLong(logged.endNs() - logged.startNs());
      }
      case Event.FinalRow row -> {
        output.writeLong(FINAL_ROW);
        row.row().writeTo(output);
        output.writeLong(row.version());
        output.writeValue(row.value());
      }
      case Event.MemorySample sample -> {
        output.writeLong(MEMORY_SAMPLE);
        output.writeText(sample.processId());
        output.writeLong(sample.timeNs());
        output.writeLong(sample.resultBytes());
        output.writeLong(sample.dependencyBytes());
      }
      case Event.OutOfMemory failure -> {
        output.writeLong(OUT_OF_MEMORY);
        output.writeText(failure.processId());
      }
    }
  }

  static Event readEvent(ValueReader input, Workload workload) {
    int type = (int) input.readLong();
    return switch (type) {
      case REPLY -> readReply(input, workload);
      case QUIESCENT_REPLY -> new Event.QuiescentReply(readReply(input, workload));
      case IN_DOUBT_WRITE ->
          new Event.InDoubtWrite(readInvocation(input, workload), input.readLong());
      case LOGGED_PUT -> readLoggedPut(input);
      case FINAL_ROW ->
          new Event.FinalRow(RowId.readFrom(input), input.readLong(), input.readValue());
      case MEMORY_SAMPLE ->
          new Event.MemorySample(
              input.readText(), input.readLong(), input.readLong(), input.readLong());
      case OUT_OF_MEMORY -> new Event.OutOfMemory(input.readText());
      default -> throw new IllegalArgumentException("unknown event type " + type);
    };
  }

  private static void writeRequest(
      int type, Invocation invocation, long sentNs, ValueWriter output) {
    output.writeLong(type);
    output.writeLong(invocation.endpoint().index());
    output.writeValue(invocation.arguments());
    output.writeLong(sentNs);
  }

  private static void writeReply(int type, Event.Reply reply, ValueWriter output) {
    writeRequest(type, reply.invocation(), reply.sentNs(), output);
    output.writeLong(reply.receivedNs() - reply.sentNs());
    output.writeValue(reply.result());
    reply.witness().writeTo(output);
  }

  private static Event.LoggedPut readLoggedPut(ValueReader input) {
    Witness.Put put = Witness.Put.readFrom(input);
    long startNs = input.readLong();
    return new Event.LoggedPut(put, startNs, startNs + input.readLong());
  }

  private static Invocation readInvocation(ValueReader input, Workload workload) {
    return new Invocation(
        workload.endpoints().get((int) input.readLong()), input.readValue().asList());
  }

  private static Event.Reply readReply(ValueReader input, Workload workload) {
    Invocation invocation = readInvocation(input, workload);
    long sentNs = input.readLong();
    return new Event.Reply(
        invocation, sentNs, sentNs + input.readLong(), input.readValue(), Witness.readFrom(input));
  }
}
