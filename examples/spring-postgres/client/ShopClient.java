import module java.base;

/** A blocking HTTP client of one service, with one connection for each calling thread. */
record ShopClient(String baseUrl) {
  static {
    System.setProperty("http.maxConnections", "1024");
  }

  record Response(byte[] body, boolean isHit) {}

  Response getOffer(int id) throws IOException {
    return sendRequest("GET", "/offers/" + id);
  }

  /** Sets the {@code price} or {@code discount} of a product. */
  void setCents(int id, String field, int cents) throws IOException {
    sendRequest("PUT", "/offers/" + id + "/" + field + "?cents=" + cents);
  }

  Response sendRequest(String method, String target) throws IOException {
    URL url = URI.create(baseUrl + target).toURL();
    var connection = (HttpURLConnection) url.openConnection(java.net.Proxy.NO_PROXY);
    connection.setRequestMethod(method);
    connection.setRequestProperty("Accept", "application/json");
    if (!method.equals("GET") || !target.startsWith("/offers/")) {
      connection.setRequestProperty("Authorization", "Bearer example-admin-token");
    }
    connection.setReadTimeout(30_000);
    try (InputStream body = connection.getInputStream()) {
      boolean isHit = "pulse; hit".equals(connection.getHeaderField("Cache-Status"));
      return new Response(body.readAllBytes(), isHit);
    }
  }
}
