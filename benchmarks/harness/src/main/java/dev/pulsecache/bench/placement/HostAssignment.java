package dev.pulsecache.bench.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Minimizes the sum of the hosts' squared loads by simulated annealing. A link within one host adds
 * no load, so that both evens out the hosts and brings together the processes that call each other.
 */
final class HostAssignment {
  private static final int STEPS_PER_PROCESS = 3000;

  /** In units of the squared mean load of a process. It falls geometrically to the last value. */
  private static final double FIRST_TEMPERATURE = 0.5;

  private static final double LAST_TEMPERATURE = 0.002;

  /** A machine. It takes a load in proportion to {@code shareCount}. */
  static final class Host {
    final String name;
    final @Nullable String zone;
    final List<Member> members = new ArrayList<>();
    int shareCount;
    double load;

    Host(String name, @Nullable String zone) {
      this.name = name;
      this.zone = zone;
    }

    double getRelativeLoad() {
      return load / Math.max(1, shareCount);
    }

    double getCost() {
      return load * getRelativeLoad();
    }

    boolean hasCapacityFor(Member member) {
      int count = 0;
      for (Member other : members) {
        count += other.id.role().equals(member.id.role()) ? 1 : 0;
      }
      return shareCount > 0 && count < member.maxCountPerHost && isInZoneOf(member);
    }

    boolean isInZoneOf(Member member) {
      return Objects.equals(zone, member.zone);
    }

    void addMember(Member member) {
      load += member.getLoadOn(this);
      members.add(member);
      member.host = this;
    }

    void takeMember(Member member, Host source) {
      source.members.remove(member);
      source.load -= member.getLoadOn(source);
      addMember(member);
    }
  }

  /** A process on a host. */
  static final class Member {
    final ProcessId id;
    final @Nullable String zone;
    final List<Neighbor> neighbors = new ArrayList<>();

    /** The most instances of its service on one host, or 0 if it must not move. */
    final int maxCountPerHost;

    /** With every neighbor on another host. */
    double load;

    @Nullable Host host;

    Member(ProcessId id, @Nullable String zone, int maxCountPerHost, double load) {
      this.zone = zone;
      this.id = id;
      this.load = load;
      this.maxCountPerHost = maxCountPerHost;
    }

    boolean isMovable() {
      return maxCountPerHost > 0;
    }

    double getLoadOn(Host target) {
      double remainingLoad = load;
      for (Neighbor neighbor : neighbors) {
        remainingLoad -= target.equals(neighbor.member.host) ? 2 * neighbor.linkLoad : 0;
      }
      return remainingLoad;
    }
  }

  /** {@code linkLoad} is part of the load of both ends. */
  record Neighbor(Member member, double linkLoad) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Host> hosts;
  private final List<Member> movableMembers;

  HostAssignment(List<Host> hosts, List<Member> movableMembers) {
    this.hosts = hosts;
    this.movableMembers = movableMembers;
  }

  void minimizeCost() {
    double meanLoad =
        movableMembers.stream().mapToDouble(member -> member.load).average().orElse(0);
    long stepCount = (long) STEPS_PER_PROCESS * movableMembers.size();
    double temperature = FIRST_TEMPERATURE * meanLoad * meanLoad;
    double coolingFactor = StrictMath.pow(LAST_TEMPERATURE / FIRST_TEMPERATURE, 1.0 / stepCount);
    for (long step = 0; step < stepCount; step++) {
      tryMove(drawElement(movableMembers), temperature * random.nextExponential());
      temperature *= coolingFactor;
    }
  }

  /** Moves {@code member} to a neighbor's host or to any, alone or in exchange for another. */
  private void tryMove(Member member, double maxCostIncrease) {
    Host source = member.host;
    Host target =
        member.neighbors.isEmpty() || random.nextBoolean()
            ? drawElement(hosts)
            : drawElement(member.neighbors).member.host;
    if (source == null
        || target == null
        || source.equals(target)
        || !target.hasCapacityFor(member)) {
      return;
    }
    Member other =
        target.members.isEmpty() || random.nextInt(4) == 0 ? null : drawElement(target.members);
    if (other != null && !source.hasCapacityFor(other)) {
      return;
    }
    double maxCost = source.getCost() + target.getCost() + maxCostIncrease;
    exchangeMembers(member, source, other, target);
    if (source.getCost() + target.getCost() > maxCost) {
      exchangeMembers(member, target, other, source);
    }
  }

  private static void exchangeMembers(
      Member first, Host firstHost, @Nullable Member second, Host secondHost) {
    secondHost.takeMember(first, firstHost);
    if (second != null) {
      firstHost.takeMember(second, secondHost);
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
