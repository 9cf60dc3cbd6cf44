package dev.pulsecache.transport;

import static io.netty.handler.codec.dns.DnsResponseCode.NOERROR;
import static io.netty.handler.codec.dns.DnsResponseCode.NXDOMAIN;
import static io.netty.handler.codec.dns.DnsResponseCode.SERVFAIL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsQueryDecoder;
import io.netty.handler.codec.dns.DatagramDnsResponse;
import io.netty.handler.codec.dns.DatagramDnsResponseEncoder;
import io.netty.handler.codec.dns.DefaultDnsRawRecord;
import io.netty.handler.codec.dns.DnsQuestion;
import io.netty.handler.codec.dns.DnsRecordType;
import io.netty.handler.codec.dns.DnsResponseCode;
import io.netty.handler.codec.dns.DnsSection;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemResolverTest {
  @Test
  void resolvesBothAddressFamilies() throws IOException {
    assertThat(SystemResolver.resolveName("localhost"))
        .contains(InetAddress.ofLiteral("127.0.0.1"));
    assertThat(SystemResolver.resolveName("fd00::12"))
        .containsExactly(InetAddress.ofLiteral("fd00::12"));
  }

  @Test
  void seesEachChangeAtTheNextLookup(@TempDir Path directory) throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "");
    InetAddress.getAllByName("localhost"); // The JDK reads the property once, and must not see it.
    System.setProperty("jdk.net.hosts.file", hostsFile.toString());
    try {
      assertThat(SystemResolver.resolveName("prices.test")).isEmpty();
      Files.writeString(hostsFile, "127.0.0.2 prices.test\n127.0.0.3 prices.test\n");
      assertThat(SystemResolver.resolveName("prices.test")).hasSize(2);
      Files.writeString(hostsFile, "127.0.0.3 prices.test\n");
      assertThat(SystemResolver.resolveName("prices.test"))
          .containsExactly(InetAddress.ofLiteral("127.0.0.3"));
    } finally {
      System.clearProperty("jdk.net.hosts.file");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prices.shop.", "prices.shop.test."})
  void reportsAnOutageIfAnyQueryOfAMissingNameFails(String failingName) throws IOException {
    try (var server = startNameServer(name -> name.equals(failingName) ? SERVFAIL : NXDOMAIN)) {
      assertThatThrownBy(() -> queryNameServer(server, "prices.shop"))
          .hasMessageContaining("ServFail");
      assertThat(queryNameServer(server, "stock.shop")).isEmpty();
    }
  }

  @Test
  void findsANameInASearchDomain() throws IOException {
    try (var server =
        startNameServer(name -> name.equals("prices.shop.test.") ? NOERROR : NXDOMAIN)) {
      assertThat(queryNameServer(server, "prices.shop"))
          .containsExactly(InetAddress.ofLiteral("127.0.0.2"));
    }
  }

  @Test
  void reportsAnOutageIfTheNameServerIsSilent() throws IOException {
    try (var server = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(
              () ->
                  SystemResolver.queryNameServers(
                      "prices.shop", createBuilder(server).queryTimeoutMillis(50)))
          .isInstanceOf(IOException.class);
    }
  }

  private static List<InetAddress> queryNameServer(DatagramSocket server, String name)
      throws IOException {
    return SystemResolver.queryNameServers(name, createBuilder(server).queryTimeoutMillis(60_000));
  }

  private static DnsNameResolverBuilder createBuilder(DatagramSocket server) {
    var address = (InetSocketAddress) server.getLocalSocketAddress();
    return new DnsNameResolverBuilder()
        .nameServerProvider(new SingletonDnsServerAddressStreamProvider(address))
        .searchDomains(List.of("test"))
        .ndots(1);
  }

  /** A name whose code is NOERROR has one IPv4 address. */
  private static DatagramSocket startNameServer(Function<String, DnsResponseCode> codeFunction)
      throws IOException {
    var server = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    var _ =
        Thread.startVirtualThread(
            new FutureTask<>(
                () -> {
                  var codec =
                      new EmbeddedChannel(
                          new DatagramDnsQueryDecoder(), new DatagramDnsResponseEncoder());
                  while (true) {
                    var packet = new java.net.DatagramPacket(new byte[512], 512);
                    server.receive(packet);
                    var client = (InetSocketAddress) packet.getSocketAddress();
                    codec.writeInbound(
                        new DatagramPacket(
                            Unpooled.wrappedBuffer(packet.getData(), 0, packet.getLength()),
                            client,
                            client));
                    DatagramDnsQuery query = codec.readInbound();
                    DnsQuestion question = query.recordAt(DnsSection.QUESTION);
                    var response = new DatagramDnsResponse(null, client, query.id());
                    response
                        .setCode(codeFunction.apply(question.name()))
                        .addRecord(DnsSection.QUESTION, question);
                    if (response.code().equals(NOERROR)
                        && question.type().equals(DnsRecordType.A)) {
                      response.addRecord(
                          DnsSection.ANSWER,
                          new DefaultDnsRawRecord(
                              question.name(),
                              DnsRecordType.A,
                              30,
                              Unpooled.wrappedBuffer(new byte[] {127, 0, 0, 2})));
                    }
                    codec.writeOutbound(response);
                    packet.setData(
                        ByteBufUtil.getBytes(codec.<DatagramPacket>readOutbound().content()));
                    server.send(packet);
                  }
                }));
    return server;
  }
}
