package dev.pulsecache.bench.multihost;

/** The barriers of a run. A participant reports each, and waits until the coordinator opens it. */
enum Stage {
  /** A host accepts connectivity probes. */
  LISTENING,
  /** The participant has probed every host. */
  PROBED,
  /** A host's processes are ready. The reference clock starts when this barrier opens. */
  READY,
  /** A generator has uploaded its statistics; a host has undone its faults. */
  TRAFFIC_ENDED,
  /** A generator has repeated its recent reads. It opens once the final rows have been read. */
  REPLAYED,
  /** A generator has uploaded its history; a host has inspected its processes. Nobody waits. */
  FINISHED
}
