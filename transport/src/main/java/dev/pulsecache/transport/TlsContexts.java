package dev.pulsecache.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** The TLS 1.3 contexts of one process. */
public record TlsContexts(SslContext server, SslContext client) {
  /** Loads PEM files for mutual TLS. */
  public static TlsContexts load(Path certificateFile, Path privateKeyFile, Path caFile)
      throws IOException {
    return new TlsContexts(
        SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
            .trustManager(caFile.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificateFile.toFile(), privateKeyFile.toFile())
            .trustManager(caFile.toFile())
            .protocols("TLSv1.3")
            .build());
  }
}
