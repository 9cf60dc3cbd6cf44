package dev.pulsecache.transport;

import dev.pulsecache.protocol.Frame;

/** Totals over all links of a process. The event loop writes them; other threads may lag. */
public final class LinkStatistics {
  private long sentFrameCount;
  private long sentRequestCount;
  private int openLinkCount;
  private long sentByteCount;
  private long writeCount;

  public void addOpenLinks(int linkCount) {
    openLinkCount += linkCount;
  }

  public void recordFrame(Frame frame) {
    sentFrameCount++;
    if (frame instanceof Frame.Request) {
      sentRequestCount++;
    }
  }

  public void recordWrite(int byteCount) {
    writeCount++;
    sentByteCount += byteCount;
  }

  public long getSentFrameCount() {
    return sentFrameCount;
  }

  public long getSentRequestCount() {
    return sentRequestCount;
  }

  public long getSentByteCount() {
    return sentByteCount;
  }

  /** Returns the number of socket writes that carried the sent frames. */
  public long getWriteCount() {
    return writeCount;
  }

  public int getOpenLinkCount() {
    return openLinkCount;
  }
}
