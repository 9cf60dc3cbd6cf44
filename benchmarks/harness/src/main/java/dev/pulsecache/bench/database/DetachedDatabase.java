package dev.pulsecache.bench.database;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.postgres.local.LocalPostgres;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/**
 * The PostgreSQL server of {@code pulse up --workload}, as its state directory records it. The data
 * is elsewhere, because the user {@code postgres} may have no access to that directory.
 */
public record DetachedDatabase(Path stateDirectory) {
  private record Location(String directory, String host, int port, List<String> commandPrefix) {}

  /** Refuses a state directory that has a database, whose triggers may be of another mode. */
  public void checkAbsent() {
    if (Files.exists(getFile())) {
      throw new InvalidInputException(
          "state directory %s has a PostgreSQL database; reopen it without --workload, or use a new directory"
              .formatted(stateDirectory));
    }
  }

  public void saveServer(LocalPostgres server) {
    JsonMapper.shared()
        .writeValue(
            getFile(),
            new Location(
                server.directory().toString(),
                server.address().getHostString(),
                server.address().getPort(),
                server.commandPrefix()));
  }

  /** Starts the server, if there is one and it is stopped. */
  public void startServer() throws IOException {
    Optional<LocalPostgres> server = findServer();
    if (server.isPresent() && server.get().findProcess().isEmpty()) {
      server.get().startProcess();
    }
  }

  /** Stops the server, if there is one and it runs. Its data stays. */
  public void stopServer() throws IOException {
    Optional<LocalPostgres> server = findServer();
    if (server.isPresent() && server.get().findProcess().isPresent()) {
      server.get().stopProcess();
    }
  }

  public Optional<LocalPostgres> findServer() {
    return Optional.of(getFile())
        .filter(Files::exists)
        .map(file -> JsonMapper.shared().readValue(file, Location.class))
        .map(
            location ->
                new LocalPostgres(
                    Path.of(location.directory),
                    new InetSocketAddress(location.host, location.port),
                    location.commandPrefix));
  }

  private Path getFile() {
    return stateDirectory.resolve("postgres.json");
  }
}
