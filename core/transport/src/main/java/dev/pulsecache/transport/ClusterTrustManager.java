package dev.pulsecache.transport;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a certificate that has a valid chain and names the cluster in a URI subject alternative
 * name. This replaces host name verification in both directions: instances are often known only by
 * a changing IP address, and an authority may issue certificates for other purposes too. A
 * gateway's variant also trusts the name of the cluster's HTTP clients.
 */
final class ClusterTrustManager extends X509ExtendedTrustManager {
  private static final int URI_NAME_TYPE = 6;

  private final X509TrustManager chainValidator;
  private final List<String> trustedUris;

  ClusterTrustManager(X509TrustManager chainValidator, String... trustedUris) {
    this.chainValidator = chainValidator;
    this.trustedUris = List.of(trustedUris);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkClientTrusted(chain, authType);
    checkClusterUri(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkServerTrusted(chain, authType);
    checkClusterUri(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chainValidator.getAcceptedIssuers();
  }

  private void checkClusterUri(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names == null
        || trustedUris.stream().noneMatch(uri -> names.contains(List.of(URI_NAME_TYPE, uri)))) {
      throw new CertificateException(
          "certificate lacks the subject alternative name URI:"
              + String.join(" or URI:", trustedUris));
    }
  }
}
