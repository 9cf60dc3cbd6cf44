import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import javax.sql.DataSource;
import tools.jackson.databind.json.JsonMapper;

/** The counters of schema.sql in an HTTP server that uses no class of Pulse Cache. */
public record SidecarApplication(DataSource dataSource, String proxyUrl) {
  private static final String VERSION = "1";
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The arguments are the JDBC URL, application_port and proxy_port. */
  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var application =
        new SidecarApplication(CounterSql.createDataSource(arguments[0]), "http://127.0.0.1:" + arguments[2]);
    application.declareVersion();
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[1])), 1000);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", application::handleRequest);
    server.start();
  }

  /** Repeats the declaration until the sidecar and the store are running. */
  private void declareVersion() throws Exception {
    while (true) {
      try {
        sendRequest("none", "PUT", "/version/" + VERSION, "");
        return;
      } catch (IOException _) {
        Thread.sleep(200);
      }
    }
  }

  /** Handles {@code /SERVICE/ENDPOINT?key=KEY&id=ID}. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    boolean isWrite = exchange.getRequestMethod().equals("POST");
    int status = 200;
    Object body;
    try {
      String context = exchange.getRequestHeaders().getFirst("Pulse-Context");
      exchange.getResponseHeaders().set("Pulse-Context", context);
      String endpoint = exchange.getRequestURI().getPath().split("/")[2];
      String[] query = exchange.getRequestURI().getQuery().split("[=&]");
      int key = Integer.parseInt(query[1]);
      if (isWrite) {
        incrementCounter(context, endpoint, key, Long.parseLong(query[3]));
        body = callCounters(context, "get_total", key);
      } else if (endpoint.endsWith("_remote")) {
        body = callCounters(context, endpoint.replace("_remote", ""), key);
      } else {
        body = selectCounter(context, endpoint, key);
      }
      exchange.getResponseHeaders().set("Pulse-Cacheable", VERSION);
    } catch (Exception exception) {
      status = isWrite ? 504 : 503;
      body = Map.of("detail", exception.toString());
    }
    byte[] bytes = JSON.writeValueAsBytes(body);
    try (exchange) {
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private long callCounters(String context, String endpoint, int key) throws Exception {
    return Long.parseLong(
        sendRequest(context, "GET", "/http://counters/counters/" + endpoint + "?key=" + key + "&id=0", ""));
  }

  private long selectCounter(String context, String endpoint, int key) throws Exception {
    String response = sendRequest(context, "POST", "/postgres/dependencies", JSON.writeValueAsString(
        List.of(Map.of("sql", CounterSql.QUERIES.get(endpoint), "parameters", List.of(key)))));
    try (Connection connection = dataSource.getConnection()) {
      long value = CounterSql.selectCounter(connection, endpoint, key);
      var sessionQuery = JSON.readTree(response).get("session_query");
      if (sessionQuery != null) {
        try (var statement = connection.prepareStatement(sessionQuery.asString())) {
          var rows = statement.executeQuery();
          rows.next();
          sendRequest(context, "POST", "/postgres/confirmation", rows.getString(1));
        }
      }
      return value;
    }
  }

  private void incrementCounter(String context, String endpoint, int key, long id) throws Exception {
    try (Connection connection = dataSource.getConnection();
        var getChanges = connection.prepareStatement("SELECT pulse.get_changes()");
        var confirmBarrier = connection.prepareStatement("SELECT pulse.confirm_barrier(?)")) {
      connection.setAutoCommit(false);
      CounterSql.incrementCounter(connection, endpoint, key, id);
      var rows = getChanges.executeQuery();
      rows.next();
      String changes = rows.getString(1);
      if (changes != null) {
        String response = sendRequest(context, "POST", "/postgres/barrier", changes);
        confirmBarrier.setString(1, JSON.readTree(response).get("receipt").asString());
        confirmBarrier.execute();
      }
      connection.commit();
    }
  }

  private String sendRequest(String context, String method, String target, String body) throws Exception {
    var response = CLIENT.send(
        HttpRequest.newBuilder(URI.create(proxyUrl + target)).header("Pulse-Context", context)
            .method(method, HttpRequest.BodyPublishers.ofString(body)).build(),
        HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(target + " returned " + response.statusCode() + ": " + response.body());
    }
    return response.body();
  }
}
