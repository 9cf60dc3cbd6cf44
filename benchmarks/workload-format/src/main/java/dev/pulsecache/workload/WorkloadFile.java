package dev.pulsecache.workload;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Validated workload files.
 *
 * @param mergedText one YAML document with the same content as the files
 */
public record WorkloadFile(Workload workload, String mergedText) {
  /**
   * Reads files; a later file's top-level fields replace an earlier file's.
   *
   * @throws InvalidInputException with the file, line and field of every error
   */
  public static WorkloadFile read(List<Path> files, Overrides overrides) {
    return YamlFiles.read(files, root -> decode(root, overrides));
  }

  /** Like {@link #read}, from text. */
  public static WorkloadFile parse(String text, Overrides overrides) {
    return YamlFiles.parse("workload", text, root -> decode(root, overrides));
  }

  private static WorkloadFile decode(YamlNode root, Overrides overrides) {
    String mergedText = YamlFiles.format(Objects.requireNonNull(root.toPlainValue()));
    return new WorkloadFile(new WorkloadDecoder(root, overrides).decodeWorkload(), mergedText);
  }
}
