package dev.pulsecache.sidecar;

import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.regex.Pattern;

/** Tells which requests may carry a credential, which can expire without any write. */
final class CredentialHeaders {
  /** The headers that clients and proxies add and that hold none. */
  private static final Pattern PUBLIC_NAME =
      Pattern.compile(
          "(?i)host|user-agent|referer|origin|accept(-(charset|encoding|language))?"
              + "|if-(match|none-match|modified-since|unmodified-since|range)|range"
              + "|cache-control|pragma|content-type|priority|dnt|upgrade-insecure-requests"
              + "|sec-(ch-.*|fetch-.*|gpc|purpose)|x-requested-with|via|forwarded|x-real-ip"
              + "|x-forwarded-(for|host|port|prefix|proto|scheme|server)|x-envoy-.*"
              + "|x-forwarded-(ssl|protocol)|x-original-(forwarded-for|host)|x-scheme|cdn-loop"
              + "|l5d-(client-id|dst-canonical|orig-proto)|true-client-ip|save-data"
              + "|cf-(connecting-ip|ipcountry|visitor)|cloudfront-(forwarded-proto|is-.*-viewer)"
              + "|grpc-(accept-)?encoding");

  private CredentialHeaders() {}

  static boolean mayHaveCredential(HttpMessage request) {
    return request.getHeaders().stream()
        .anyMatch(header -> !PUBLIC_NAME.matcher(header.getKey()).matches());
  }
}
