package dev.pulsecache.cli;

import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;
import java.util.TimeZone;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Adds a {@link TimeZoneFilter} to the plain and TLS sockets of the JDBC driver. Public only for
 * the driver.
 */
public final class TimeZoneSocketFactory extends SSLSocketFactory {
  private static final String UNSUPPORTED_MESSAGE = "the JDBC driver connects its sockets itself";

  /** They name the TLS factory of the user's URL. */
  private final Properties tlsProperties;

  public TimeZoneSocketFactory(Properties properties) {
    tlsProperties = new Properties(properties);
    PGProperty.SSL_FACTORY.set(
        tlsProperties, PGProperty.SOCKET_FACTORY_ARG.getOrDefault(properties));
  }

  /** Makes the sessions of {@code dataSource} begin in the same time zone as those of psql. */
  static void configureDataSource(PGSimpleDataSource dataSource) {
    if (!tryConfigureDataSource(dataSource)
        && !TimeZoneFilter.findRequestedTimeZone()
            .equals(Optional.of(TimeZone.getDefault().getID()))) {
      throw new InvalidInputException(
          "--url: with gssEncMode or socketFactory, the server's time zone is unknown; set TZ and PGTZ to the same zone, such as UTC");
    }
  }

  /** Like {@link #configureDataSource}, but returns false if the URL prevents that. */
  static boolean tryConfigureDataSource(PGSimpleDataSource dataSource) {
    if (dataSource.getSocketFactory() != null
        || dataSource.getGssEncMode().matches("(?i)prefer|require")) {
      return false;
    }
    dataSource.setSocketFactoryArg(dataSource.getSslfactory());
    dataSource.setSocketFactory(TimeZoneSocketFactory.class.getName());
    dataSource.setSslfactory(TimeZoneSocketFactory.class.getName());
    return true;
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new TimeZoneFilter(super.getOutputStream());
      }
    };
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    try {
      return new TimeZoneTlsSocket(
          (SSLSocket)
              SocketFactoryFactory.getSslSocketFactory(tlsProperties)
                  .createSocket(socket, host, port, autoClose));
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw new SocketException(UNSUPPORTED_MESSAGE);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw new SocketException(UNSUPPORTED_MESSAGE);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw new SocketException(UNSUPPORTED_MESSAGE);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw new SocketException(UNSUPPORTED_MESSAGE);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return ((SSLSocketFactory) getDefault()).getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return ((SSLSocketFactory) getDefault()).getSupportedCipherSuites();
  }
}
