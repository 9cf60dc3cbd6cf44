package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code bin/pulse} in a working directory, as a user does. */
record PulseCli(Path workingDirectory, Path checkout) {
  static final Path PROJECT_ROOT = Path.of("../..").toAbsolutePath().normalize();
  static final String GROCERY_CLUSTER =
      PROJECT_ROOT.resolve("examples/grocery/cluster.yaml").toString();
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Result(int exitStatus, String output, String errorOutput) {}

  PulseCli(Path workingDirectory) {
    this(workingDirectory, PROJECT_ROOT);
  }

  /** Returns the standard output of a script that must succeed, without its line break. */
  static String runScript(Path script) throws Exception {
    Process process = new ProcessBuilder(script.toString()).start();
    String output = process.inputReader().readAllAsString().strip();
    assertThat(process.waitFor()).as(process.errorReader().readAllAsString()).isZero();
    return output;
  }

  ProcessBuilder createCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(checkout.resolve("bin/pulse").toString());
    return new ProcessBuilder(command).directory(workingDirectory.toFile());
  }

  Result runCommand(String... arguments) throws Exception {
    Path output = Files.createTempFile(workingDirectory, "stdout", "");
    Path errorOutput = Files.createTempFile(workingDirectory, "stderr", "");
    Process process =
        createCommand(arguments)
            .redirectOutput(output.toFile())
            .redirectError(errorOutput.toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(10))).as("exited in time").isTrue();
      return new Result(
          process.exitValue(), Files.readString(output), Files.readString(errorOutput));
    } finally {
      process.destroyForcibly();
    }
  }

  /** Returns the standard output of a command that must succeed. */
  String getOutput(String... arguments) throws Exception {
    Result result = runCommand(arguments);
    assertThat(result.exitStatus()).as("%s", result).isZero();
    return result.output();
  }

  List<JsonNode> getProcesses() throws Exception {
    return parseJson(getOutput("status", "--json")).required("instances").valueStream().toList();
  }

  JsonNode getProcess(String id) throws Exception {
    return getProcesses().stream()
        .filter(process -> process.get("id").asString().equals(id))
        .findAny()
        .orElseThrow();
  }

  static HttpResponse<String> sendRequest(String method, String url) throws Exception {
    return HTTP_CLIENT.send(
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(Duration.ofMinutes(1))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the body of a request that must succeed. */
  static JsonNode fetchJson(String method, String url) throws Exception {
    HttpResponse<String> response = sendRequest(method, url);
    assertThat(response.statusCode()).as("%s %s: %s", method, url, response.body()).isEqualTo(200);
    return parseJson(response.body());
  }

  static JsonNode parseJson(String text) {
    return JsonMapper.shared().readTree(text);
  }
}
