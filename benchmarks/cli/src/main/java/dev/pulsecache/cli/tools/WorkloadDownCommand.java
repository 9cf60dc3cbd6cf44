package dev.pulsecache.cli.tools;

import dev.pulsecache.bench.database.DetachedDatabase;
import dev.pulsecache.cli.DownCommand;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Makes {@code pulse down} also stop the database of {@code pulse up --store postgres}. */
@Command(name = "down")
final class WorkloadDownCommand extends DownCommand {
  @Override
  protected void stopCluster(LocalCluster cluster) throws IOException, InterruptedException {
    super.stopCluster(cluster);
    var database = new DetachedDatabase(cluster.getStateDirectory());
    database.stopServer();
    database
        .findServer()
        .ifPresent(server -> System.out.println("PostgreSQL's data is in " + server.directory()));
  }
}
