package dev.pulsecache.sidecar;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel who listens on an address, and who owns a client's socket, through sock_diag(7).
 * It needs no privilege, works across the containers of a pod, and sends nothing to the listener.
 * Not thread-safe.
 */
final class SocketTable implements AutoCloseable {
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM_CLOEXEC = 0x80002;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final short NLM_F_REQUEST_DUMP = 0x301;
  private static final byte IPPROTO_TCP = 6;
  private static final int TCPF_LISTEN = 1 << 10;

  // Sizes and offsets in a message: nlmsghdr, then inet_diag_req_v2 or inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int TYPE_OFFSET = 4;
  private static final int PAYLOAD_OFFSET = 16;
  private static final int SOURCE_PORT_OFFSET = 20;
  private static final int SOURCE_ADDRESS_OFFSET = 24;
  private static final int USER_ID_OFFSET = 80;
  private static final int INODE_OFFSET = 84;

  private final InetSocketAddress address;
  private final FileDescriptor socket = openNetlinkSocket();
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(32 * 1024).order(ByteOrder.nativeOrder());
  private byte family = AF_INET;
  private Set<Long> lastListenerUserIds = Set.of();

  SocketTable(InetSocketAddress address) throws IOException {
    this.address = address;
  }

  /** Returns the owners of the listening sockets of one address family. */
  Set<Long> listListenerUserIds() throws IOException {
    Set<Long> userIds = queryFamily();
    if (userIds.isEmpty()) {
      family = family == AF_INET ? AF_INET6 : AF_INET;
      userIds = queryFamily();
    }
    if (!userIds.isEmpty()) {
      lastListenerUserIds = userIds;
    }
    return userIds;
  }

  /** Returns the last result of {@link #listListenerUserIds} that was not empty. */
  Set<Long> getLastListenerUserIds() {
    return lastListenerUserIds;
  }

  /** Returns the owner of the client's end of an IPv4 connection, or null if it is closed. */
  @Nullable Long findClientUserId(InetSocketAddress client, InetSocketAddress server)
      throws IOException {
    // inet_diag_sockid: two ports, two addresses of 16 bytes, an interface and INET_DIAG_NOCOOKIE.
    ByteBuffer socketId =
        ByteBuffer.allocate(48)
            .putShort((short) client.getPort())
            .putShort((short) server.getPort());
    socketId
        .put(4, client.getAddress().getAddress())
        .put(20, server.getAddress().getAddress())
        .putLong(40, -1);
    sendRequest(NLM_F_REQUEST, AF_INET, socketId.array());
    socket.read(buffer, 0, buffer.capacity());
    // The lookup falls back to a listener on the client's port, and a closed socket has user 0.
    boolean isOpen =
        buffer.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
            && buffer.slice(SOURCE_PORT_OFFSET, 4).equals(socketId.slice(0, 4))
            && buffer.getInt(INODE_OFFSET) != 0;
    return isOpen ? parseUserId(0) : null;
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Set<Long> queryFamily() throws IOException {
    sendRequest(
        NLM_F_REQUEST_DUMP,
        family,
        ByteBuffer.allocate(Short.BYTES).putShort((short) address.getPort()).array());
    Set<Long> userIds = new HashSet<>();
    while (readMessages(userIds)) {}
    return userIds;
  }

  private void sendRequest(short flags, byte addressFamily, byte[] socketId) throws IOException {
    buffer.clear().put(0, new byte[REQUEST_BYTES]);
    buffer.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(flags);
    buffer.position(PAYLOAD_OFFSET).put(addressFamily).put(IPPROTO_TCP).putShort((short) 0);
    buffer.putInt(TCPF_LISTEN).put(socketId); // Only a dump filters by state.
    socket.write(buffer, 0, REQUEST_BYTES);
  }

  /** Adds the matching sockets of one datagram, and returns whether another datagram follows. */
  private boolean readMessages(Set<Long> userIds) throws IOException {
    int length = socket.read(buffer, 0, buffer.capacity());
    for (int offset = 0; offset < length; offset += (buffer.getInt(offset) + 3) & ~3) {
      if (buffer.getShort(offset + TYPE_OFFSET) != SOCK_DIAG_BY_FAMILY) {
        // NLMSG_DONE and NLMSG_ERROR both start with 0 or a negated errno.
        int errorCode = -buffer.getInt(offset + PAYLOAD_OFFSET);
        if (errorCode != 0) {
          throw new IOException("sock_diag failed with errno " + errorCode + " for " + address);
        }
        return false;
      }
      var addressBytes = new byte[buffer.get(offset + PAYLOAD_OFFSET) == AF_INET ? 4 : 16];
      buffer.get(offset + SOURCE_ADDRESS_OFFSET, addressBytes);
      InetAddress boundAddress = InetAddress.getByAddress(addressBytes);
      if (boundAddress.isAnyLocalAddress() || boundAddress.equals(address.getAddress())) {
        userIds.add(parseUserId(offset));
      }
    }
    return true;
  }

  private long parseUserId(int offset) {
    return Integer.toUnsignedLong(buffer.getInt(offset + USER_ID_OFFSET));
  }

  private static FileDescriptor openNetlinkSocket() throws IOException {
    Linker linker = Linker.nativeLinker();
    int descriptor;
    try {
      descriptor =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("socket"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                  .invokeExact(AF_NETLINK, SOCK_DGRAM_CLOEXEC, NETLINK_SOCK_DIAG);
    } catch (Throwable e) {
      throw new IOException("Cannot call socket(2)", e);
    }
    if (descriptor < 0) {
      throw new IOException(
          "socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG) failed; the sidecar needs it to"
              + " find out whether its application listens");
    }
    return new FileDescriptor(descriptor);
  }
}
