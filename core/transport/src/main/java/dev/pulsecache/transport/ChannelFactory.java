package dev.pulsecache.transport;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.config.TlsConfig.GatewayTlsMode;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens TCP channels under one security policy: TLS if it is configured, and otherwise plaintext on
 * loopback addresses only, unless plaintext is explicitly allowed. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class ChannelFactory implements TransportFactory {
  /** No TLS and no customizer. */
  public static final ChannelFactory LOOPBACK =
      new ChannelFactory(null, ClientPolicy.MEMBERS, false, ChannelCustomizer.NONE);

  /** The instance id of the remote process. The channel's owner sets it as soon as it is known. */
  public static final AttributeKey<String> PEER_ID = AttributeKey.valueOf("pulse.peerId");

  private static final Logger logger = LoggerFactory.getLogger(ChannelFactory.class);
  static final HostResolver RESOLVER = new HostResolver(SystemResolver::resolveHost);

  // A read that fills its buffer is followed by another system call, so buffers stay large.
  private static final int MIN_READ_BYTES = 8 * 1024;
  private static final int MAX_READ_BYTES = 256 * 1024;

  private static final int MAX_SOCKET_ADDRESS_BYTES = 128;

  /** Netty's default of one makes new connections wait for seconds behind a busy loop. */
  private static final int MAX_ACCEPTS_PER_ITERATION = 1024;

  /**
   * Paces the handshakes of clients. Thousands at once would all finish late, so the others wait in
   * the kernel's queue.
   */
  private static final int MAX_TLS_CLIENT_ACCEPTS_PER_ITERATION = 16;

  /** Accepted connections leave a quarter of the descriptors for files and outbound links. */
  private static final Semaphore DESCRIPTOR_PERMITS =
      new Semaphore(Math.clamp(readDescriptorLimit() / 4 * 3, 1, Integer.MAX_VALUE));

  /** A listener with at most this limit, such as for Raft or admin requests, needs no permits. */
  private static final int MAX_EXEMPT_CONNECTION_COUNT = 256;

  private final @Nullable TlsCredentials credentials;
  private final ClientPolicy clientPolicy;
  private final boolean allowPlaintext;
  private final ChannelCustomizer customizer;
  private final String stateDirectoryId;
  private final boolean negotiatesHttp2;
  private final Deployment deployment = new Deployment();

  ChannelFactory(
      @Nullable TlsCredentials credentials,
      ClientPolicy clientPolicy,
      boolean allowPlaintext,
      ChannelCustomizer customizer) {
    this(credentials, clientPolicy, allowPlaintext, customizer, "", /* negotiatesHttp2= */ false);
  }

  private ChannelFactory(
      @Nullable TlsCredentials credentials,
      ClientPolicy clientPolicy,
      boolean allowPlaintext,
      ChannelCustomizer customizer,
      String stateDirectoryId,
      boolean negotiatesHttp2) {
    this.negotiatesHttp2 = negotiatesHttp2;
    this.stateDirectoryId = stateDirectoryId;
    this.credentials = credentials;
    this.clientPolicy = clientPolicy;
    this.allowPlaintext = allowPlaintext;
    this.customizer = customizer;
  }

  /**
   * Returns the factory for links and Raft traffic, whose TLS is mutual.
   *
   * @throws dev.pulsecache.config.InvalidInputException if a TLS file is unusable
   */
  public static ChannelFactory create(ClusterConfig config, ChannelCustomizer customizer) {
    TlsConfig tls = config.security().tls();
    var factory =
        new ChannelFactory(
            tls == null ? null : new TlsCredentials(config.name(), tls),
            ClientPolicy.MEMBERS,
            config.security().allowPlaintext(),
            customizer,
            config.stateDirectoryId(),
            /* negotiatesHttp2= */ false);
    factory.deployment.updateConfig(config);
    return factory;
  }

  @Override
  public Transport createTransport(
      IoLoop loop, String clusterName, String instanceId, LinkSettings settings) {
    return new SocketTransport(
        loop,
        this,
        new Handshake(clusterName, instanceId, stateDirectoryId, /* storeId= */ 0),
        settings);
  }

  /** See {@link ClusterConfig#stateDirectoryId}. */
  public String getStateDirectoryId() {
    return stateDirectoryId;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  /** Returns null without TLS. */
  public @Nullable TlsCredentials getCredentials() {
    return credentials;
  }

  /** Returns the admin server's variant: no customizer, and an optional client certificate. */
  public ChannelFactory createAdminFactory() {
    return new ChannelFactory(
        credentials, ClientPolicy.MEMBERS_OR_ANONYMOUS, allowPlaintext, ChannelCustomizer.NONE);
  }

  /** Returns the gateway's variant: no customizer, and the configured {@link GatewayTlsMode}. */
  public ChannelFactory createGatewayFactory() {
    return createGatewayFactory(/* negotiatesHttp2= */ false);
  }

  /** Like {@link #createGatewayFactory()}, but its TLS negotiates HTTP/2, as gRPC requires. */
  public ChannelFactory createHttp2Factory() {
    return createGatewayFactory(/* negotiatesHttp2= */ true);
  }

  private ChannelFactory createGatewayFactory(boolean negotiatesHttp2) {
    GatewayTlsMode mode =
        credentials == null ? GatewayTlsMode.MUTUAL : credentials.getConfig().gatewayMode();
    boolean plaintext = mode == GatewayTlsMode.PLAINTEXT;
    return new ChannelFactory(
        plaintext ? null : credentials,
        mode == GatewayTlsMode.MUTUAL ? ClientPolicy.MEMBERS_OR_CLIENTS : ClientPolicy.ANONYMOUS,
        allowPlaintext || plaintext,
        ChannelCustomizer.NONE,
        /* stateDirectoryId= */ "",
        negotiatesHttp2);
  }

  /**
   * Binds {@code address} and returns the server channel. Blocks, so it must not be called on
   * {@code loop}.
   *
   * @param maxConnectionCount a connection above this count replaces one of the {@link
   *     AnonymousConnections}, or is closed as it is accepted
   * @param initializer appends the caller's handlers to each accepted channel, on {@code loop}.
   *     They must time out a TLS handshake; Netty's timer would count a pause of this process.
   */
  public Channel listen(
      IoLoop loop, InetSocketAddress address, int maxConnectionCount, Consumer<Channel> initializer)
      throws IOException {
    return listen(loop, address, maxConnectionCount, initializer, () -> {});
  }

  /** Also runs {@code refusalListener} on {@code loop}, before it closes an excess connection. */
  public Channel listen(
      IoLoop loop,
      InetSocketAddress address,
      int maxConnectionCount,
      Consumer<Channel> initializer,
      Runnable refusalListener)
      throws IOException {
    return bind(
        loop,
        EpollServerSocketChannel.class,
        resolveListenAddress(address),
        new Acceptor(maxConnectionCount, /* acceptsPeers= */ false, initializer, refusalListener));
  }

  /** Like {@link #listen}, but also accepts the {@link LocalSockets} of {@link #connectToPeer}. */
  public Channel listenToPeers(
      IoLoop loop, InetSocketAddress address, int maxConnectionCount, Consumer<Channel> initializer)
      throws IOException {
    var acceptor =
        new Acceptor(maxConnectionCount, /* acceptsPeers= */ true, initializer, () -> {});
    Channel server =
        bind(loop, EpollServerSocketChannel.class, resolveListenAddress(address), acceptor);
    SocketAddress localAddress =
        LocalSockets.findAddress((InetSocketAddress) server.localAddress());
    if (localAddress != null) {
      try {
        Channel localServer =
            bind(loop, EpollServerDomainSocketChannel.class, localAddress, acceptor);
        server.closeFuture().addListener(_ -> localServer.close());
      } catch (IOException e) {
        server.close();
        throw e;
      }
    }
    return server;
  }

  private static Channel bind(
      IoLoop loop, Class<? extends ServerChannel> type, SocketAddress address, Acceptor acceptor)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(EpollLoop.getNettyLoop(loop))
            .channel(type)
            .option(ChannelOption.RECVBUF_ALLOCATOR, acceptor.createAcceptPolicy())
            .childHandler(acceptor)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      String name =
          address instanceof InetSocketAddress tcp
              ? NetUtil.toSocketAddressString(tcp)
              : address.toString().replace('\0', '@');
      throw new IOException(
          "Cannot listen on %s: %s".formatted(name, binding.cause().getMessage()), binding.cause());
    }
    return binding.channel();
  }

  /**
   * Closes a channel from {@link #listen} after accepting its queued connections, which the kernel
   * would otherwise reset although their clients may have sent requests. Event loop only.
   * Idempotent.
   */
  public static void stopListening(Channel serverChannel) {
    if (!serverChannel.isOpen()) {
      return;
    }
    var socket = (Socket) ((EpollServerSocketChannel) serverChannel).fd();
    var peerAddress = new byte[MAX_SOCKET_ADDRESS_BYTES];
    List<Integer> descriptors = new ArrayList<>();
    try {
      for (int descriptor = socket.accept(peerAddress);
          descriptor >= 0;
          descriptor = socket.accept(peerAddress)) {
        descriptors.add(descriptor);
      }
      socket.shutdown(); // Refuses further connections, before the slower steps below.
    } catch (IOException e) {
      logger.warn("Cannot accept the queued connections of {}", serverChannel.localAddress(), e);
    }
    descriptors.forEach(
        descriptor -> serverChannel.pipeline().fireChannelRead(new EpollSocketChannel(descriptor)));
    serverChannel.close();
  }

  /** Returns whether the peer has presented a certificate, which the handshake has verified. */
  public static boolean hasPeerCertificate(SslHandler tls) {
    try {
      return tls.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Attaches a new or deregistered channel to {@code loop}, on which the future completes. */
  public static ChannelFuture registerChannel(IoLoop loop, Channel channel) {
    return EpollLoop.getNettyLoop(loop).register(channel);
  }

  /**
   * Starts to connect, and resolves an unresolved {@code address} on another thread. A failure
   * closes the returned future's channel.
   *
   * @param initializer appends the caller's handlers, on {@code loop}, before the channel connects
   */
  public ChannelFuture connect(
      IoLoop loop, InetSocketAddress address, Consumer<Channel> initializer) {
    Channel channel = new EpollSocketChannel();
    addClientInitializer(channel, initializer);
    registerChannel(loop, channel);
    ChannelPromise connection = channel.newPromise();
    connection.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    boolean needsLookup =
        address.isUnresolved()
            && NetUtil.createByteArrayFromIpAddressString(address.getHostString()) == null;
    if (needsLookup) {
      RESOLVER
          .resolveHost(address.getHostString(), loop)
          .whenComplete(
              (host, failure) -> {
                if (failure == null) {
                  connectChannel(new InetSocketAddress(host, address.getPort()), connection);
                } else {
                  connection.tryFailure(requireNonNullElse(failure.getCause(), failure));
                }
              });
    } else {
      loop.execute(() -> connectChannel(address, connection));
    }
    return connection;
  }

  private void connectChannel(InetSocketAddress address, ChannelPromise connection) {
    try {
      connection.channel().connect(resolveAddress(address), connection);
    } catch (IOException e) {
      connection.tryFailure(e);
    }
  }

  /**
   * Like {@link #connect}, but uses a Unix socket if a local peer has called {@link
   * #listenToPeers}.
   */
  public ChannelFuture connectToPeer(
      IoLoop loop, InetSocketAddress address, Consumer<Channel> initializer) {
    DomainSocketAddress localAddress = LocalSockets.findAddress(address);
    Channel channel = localAddress == null ? null : LocalSockets.tryConnect(localAddress);
    if (channel == null) {
      return connect(loop, address, initializer);
    }
    addClientInitializer(channel, initializer);
    return registerChannel(loop, channel);
  }

  private void addClientInitializer(Channel newChannel, Consumer<Channel> initializer) {
    newChannel
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                configureChannel(channel);
                if (credentials != null && credentials.getConfig().connectsWithTls()) {
                  channel
                      .pipeline()
                      .addLast(
                          credentials
                              .getClientContext(negotiatesHttp2)
                              .newHandler(channel.alloc()));
                }
                initializer.accept(channel);
              }
            });
  }

  private InetSocketAddress resolveListenAddress(InetSocketAddress address) throws IOException {
    String host = address.getHostString();
    if (!address.isUnresolved() || NetUtil.createByteArrayFromIpAddressString(host) != null) {
      return resolveAddress(address);
    }
    InetAddress localAddress =
        ListenHostResolver.awaitLocalAddress(
            host, SystemResolver::resolveHost, ListenHostResolver.TIMEOUT);
    return resolveAddress(
        new InetSocketAddress(
            InetAddress.getByAddress(host, localAddress.getAddress()), address.getPort()));
  }

  private InetSocketAddress resolveAddress(InetSocketAddress address) throws IOException {
    InetAddress host =
        address.isUnresolved()
            ? SystemResolver.resolveHost(address.getHostString())
            : address.getAddress();
    if (acceptsPlaintext() && !allowPlaintext && !host.isLoopbackAddress()) {
      throw new IOException(
          NetUtil.toSocketAddressString(address)
              + " is not a loopback address: set security.tls with the mode require, or security.allow_plaintext");
    }
    return new InetSocketAddress(host, address.getPort());
  }

  private boolean acceptsPlaintext() {
    return credentials == null || credentials.getConfig().acceptsPlaintext();
  }

  private static long readDescriptorLimit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  private void configureChannel(Channel channel) {
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(4));
    customizer.customize(channel);
  }

  private final class Acceptor extends ChannelInitializer<Channel> {
    private final int maxConnectionCount;
    private final boolean acceptsPeers;
    private final Consumer<Channel> initializer;
    private final Runnable refusalListener;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AnonymousConnections anonymousConnections =
        new AnonymousConnections(clientPolicy);
    private long refusedCount;

    Acceptor(
        int maxConnectionCount,
        boolean acceptsPeers,
        Consumer<Channel> initializer,
        Runnable refusalListener) {
      this.refusalListener = refusalListener;
      this.maxConnectionCount = maxConnectionCount;
      this.acceptsPeers = acceptsPeers;
      this.initializer = initializer;
    }

    RecvByteBufAllocator createAcceptPolicy() {
      var policy = new ServerChannelRecvByteBufAllocator();
      policy.maxMessagesPerRead(
          acceptsPeers || credentials == null
              ? MAX_ACCEPTS_PER_ITERATION
              : MAX_TLS_CLIENT_ACCEPTS_PER_ITERATION);
      policy.respectMaybeMoreData(false); // On epoll, this heuristic stops after one connection.
      return policy;
    }

    @Override
    protected void initChannel(Channel channel) {
      int permitCount = maxConnectionCount > MAX_EXEMPT_CONNECTION_COUNT ? 1 : 0;
      if (connectionCount.get() == maxConnectionCount
          || DESCRIPTOR_PERMITS.availablePermits() < permitCount) {
        anonymousConnections.closeOldest();
      }
      if (connectionCount.get() == maxConnectionCount
          || !DESCRIPTOR_PERMITS.tryAcquire(permitCount)) {
        // Logging only at powers of two keeps a connection flood out of the log.
        if (Long.bitCount(++refusedCount) == 1) {
          logger.warn(
              "{} is at its limit of {} connections; {} refused so far",
              channel.localAddress(),
              connectionCount.get(),
              refusedCount);
        }
        refusalListener.run();
        channel.close();
        return;
      }
      connectionCount.incrementAndGet();
      channel
          .closeFuture()
          .addListener(
              _ -> {
                connectionCount.decrementAndGet();
                DESCRIPTOR_PERMITS.release(permitCount);
              });
      configureChannel(channel);
      if (credentials != null) {
        Supplier<SslHandler> tls = () -> createTlsHandler(credentials, channel);
        channel
            .pipeline()
            .addLast(acceptsPlaintext() ? new TlsDetector(tls, acceptsPeers) : tls.get());
      }
      initializer.accept(channel);
    }

    private SslHandler createTlsHandler(TlsCredentials serverCredentials, Channel channel) {
      SslHandler tls =
          serverCredentials
              .getServerContext(clientPolicy, negotiatesHttp2)
              .newHandler(channel.alloc());
      if (!acceptsPeers) {
        tls.setHandshakeTimeoutMillis(0);
      }
      anonymousConnections.addConnection(channel, tls);
      return tls;
    }
  }
}
