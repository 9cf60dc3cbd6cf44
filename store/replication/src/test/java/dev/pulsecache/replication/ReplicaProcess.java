package dev.pulsecache.replication;

import dev.pulsecache.transport.ChannelFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A replica in its own process. After the end of its standard input, and while it leads, it writes
 * values and prints the acknowledged ones.
 */
final class ReplicaProcess {
  static final int FAILURE_EXIT_STATUS = 3;

  private ReplicaProcess() {}

  /** Returns the command of a replica whose files cannot grow beyond {@code fileSizeLimitKib}. */
  static List<String> createCommand(ReplicaSettings settings, String fileSizeLimitKib) {
    List<String> command = new ArrayList<>(List.of("bash", "-c", "ulimit -f $0 && exec \"$@\""));
    command.addAll(
        List.of(fileSizeLimitKib, ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), ReplicaProcess.class.getName()));
    command.addAll(List.of(settings.localId(), settings.dataDirectory().toString()));
    for (Member member : settings.members()) {
      InetSocketAddress address = member.address();
      command.addAll(List.of(member.id(), address.getHostString(), "" + address.getPort()));
    }
    return command;
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    List<Member> members = new ArrayList<>();
    for (int i = 2; i < arguments.length; i += 3) {
      members.add(
          new Member(
              arguments[i],
              new InetSocketAddress(arguments[i + 1], Integer.parseInt(arguments[i + 2]))));
    }
    var settings =
        new ReplicaSettings(
            "shard", arguments[0], members, Path.of(arguments[1]), Duration.ofSeconds(2));
    var replica = new TestReplica(settings, ChannelFactory.LOOPBACK, new RecordingStateMachine());
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    System.in.readAllBytes();
    while (parent.isAlive() && !replica.log.getTermination().isDone()) {
      String value = UUID.randomUUID().toString().repeat(50);
      if (replica.proposeValue(value).handle((_, cause) -> cause == null).join()) {
        System.out.println(value);
      }
      Thread.sleep(1);
    }
    System.exit(FAILURE_EXIT_STATUS);
  }
}
