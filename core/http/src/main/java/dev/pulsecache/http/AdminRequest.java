package dev.pulsecache.http;

import dev.pulsecache.http.server.ProblemException;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The query parameters and JSON body of a request to the {@link AdminServer}. */
public record AdminRequest(Map<String, List<String>> parameters, String body) {
  /** Returns a required query parameter. Its absence is answered with 400. */
  public String getParameter(String name) {
    List<String> values = parameters.getOrDefault(name, List.of());
    if (values.size() != 1) {
      throw new ProblemException(400, "Query parameter '" + name + "' is required exactly once");
    }
    return values.getFirst();
  }

  /** Decodes the body. A malformed one is answered with 400. */
  public <T> T decodeBody(Class<T> type) {
    try {
      return JsonMapper.shared().readValue(body, type);
    } catch (JacksonException e) {
      throw new ProblemException(400, "Invalid request body: " + e.getOriginalMessage());
    }
  }
}
