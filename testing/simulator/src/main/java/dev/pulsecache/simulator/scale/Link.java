package dev.pulsecache.simulator.scale;

/** A link between two processes. Service instances are numbered first, then store leaders. */
record Link(int holderIndex, int grantorIndex) {
  /** The default has many collisions among pairs of small numbers. */
  @Override
  public int hashCode() {
    return holderIndex * 0x9E3779B9 + grantorIndex;
  }
}
