package dev.pulsecache.transport;

import io.netty.handler.ssl.ClientAuth;

/** Which certificates a TLS listener requires of its clients. */
enum ClientPolicy {
  /** Links and Raft. */
  MEMBERS(ClientAuth.REQUIRE),
  /** The admin server, whose open routes need no certificate. */
  MEMBERS_OR_ANONYMOUS(ClientAuth.OPTIONAL),
  /** A gateway with mutual TLS. No other listener accepts the certificate of an HTTP client. */
  MEMBERS_OR_CLIENTS(ClientAuth.REQUIRE),
  ANONYMOUS(ClientAuth.NONE);

  final ClientAuth clientAuth;

  ClientPolicy(ClientAuth clientAuth) {
    this.clientAuth = clientAuth;
  }
}
