package dev.pulsecache.inmemory;

/**
 * The resources that the processes of one host share.
 *
 * @param speed divides every CPU time
 * @param packetNs the CPU time that the host spends on each packet that it sends or receives
 * @param packetBatchNs the further CPU time for each batch of packets
 * @param meanStallNs the mean length of the stalls in which a packet queue holds its output, a
 *     third of the time
 * @param maxQueuedPacketCount the length of each packet queue, beyond which it drops packets
 * @param stealRatio the time for which the hypervisor takes a core away, per unit of CPU time
 */
public record HostCapacity(
    int coreCount,
    double speed,
    long packetNs,
    long packetBatchNs,
    long meanStallNs,
    int maxQueuedPacketCount,
    double stealRatio) {
  private static final long PACKET_BATCH_NS = 30_000;
  private static final long MEAN_STALL_NS = 4_000_000;
  private static final long QUEUE_CAPACITY_NS = 150_000_000;

  /** Returns a host whose packets cost nothing, with enough cores for one process. */
  public static HostCapacity ofDedicatedHost(double speed) {
    return new HostCapacity(2, speed, 0, 0, 0, Integer.MAX_VALUE, 0);
  }

  /** Returns a host like the measured virtual machines, which tunnel their packets in software. */
  public static HostCapacity ofVirtualMachine(int coreCount, double speed, int packetsPerSecond) {
    long packetNs = 1_000_000_000 / packetsPerSecond;
    return new HostCapacity(
        coreCount,
        speed,
        packetNs,
        PACKET_BATCH_NS,
        MEAN_STALL_NS,
        (int) (QUEUE_CAPACITY_NS / packetNs),
        0);
  }

  /** Returns a host with steal time, which replaces half of the packet queues' own stalls. */
  public HostCapacity withStealRatio(double ratio) {
    return new HostCapacity(
        coreCount, speed, packetNs, packetBatchNs, meanStallNs / 2, maxQueuedPacketCount, ratio);
  }

  long scaleDurationNs(long durationNs) {
    return (long) (durationNs / speed);
  }
}
