package dev.pulsecache.config.yaml;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlValue.Located;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.representer.StandardRepresenter;

/**
 * Reads YAML strictly. A decoder function converts the root {@link YamlNode} to a model. Every
 * error that it meets, and every field that it never asks for, is then thrown in one {@link
 * InvalidInputException} as {@code file:line: field: message} lines.
 */
public final class YamlFiles {
  private YamlFiles() {}

  /** Decodes one or more files. A later file's top-level fields replace an earlier file's. */
  public static <T> T read(List<Path> files, Function<YamlNode, T> decoder) {
    var errors = new ErrorList();
    Map<String, Located> fields = new LinkedHashMap<>();
    for (Path file : files) {
      fields.putAll(parseFile(file, errors));
    }
    return decode(files.getFirst().toString(), fields, errors, decoder);
  }

  /** Decodes {@code text}. Errors name {@code sourceName} as the file. */
  public static <T> T parse(String sourceName, String text, Function<YamlNode, T> decoder) {
    var errors = new ErrorList();
    var fields = YamlParser.parseDocument(sourceName, new StringReader(text), errors);
    return decode(sourceName, fields, errors, decoder);
  }

  /** Returns the YAML text of a tree of maps, lists, strings, paths, numbers and booleans. */
  public static String format(Object document) {
    DumpSettings settings = DumpSettings.builder().setSplitLines(false).build();
    var representer =
        new StandardRepresenter(settings) {
          @Override
          protected Node representScalar(Tag tag, String value, ScalarStyle style) {
            boolean needsQuotes = tag.equals(Tag.STR) && YamlParser.isNullText(value);
            return super.representScalar(
                tag, value, needsQuotes ? ScalarStyle.SINGLE_QUOTED : style);
          }
        };
    return new Dump(settings, representer).dumpToString(mapPaths(document, Path::toString));
  }

  /** Replaces {@code file} atomically, so that no reader sees a part of it. */
  public static void write(Path file, Object document) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, format(document), CREATE, TRUNCATE_EXISTING, DSYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns a copy of {@code tree} in which {@code function} has replaced each path. */
  public static @Nullable Object mapPaths(@Nullable Object tree, Function<Path, ?> function) {
    return switch (tree) {
      case Path path -> function.apply(path);
      case List<?> list -> list.stream().map(element -> mapPaths(element, function)).toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((name, field) -> copy.put(name, mapPaths(field, function)));
        yield copy;
      }
      case null, default -> tree;
    };
  }

  private static Map<String, Located> parseFile(Path file, ErrorList errors) {
    if (Files.isDirectory(file)) {
      throw new InvalidInputException(file + ": expected a file, found a directory");
    }
    try (Reader reader = new YamlUnicodeReader(Files.newInputStream(file))) {
      long sizeBytes = Files.size(file);
      if (sizeBytes > YamlParser.MAX_FILE_BYTES) {
        throw new InvalidInputException(
            "%s: the file has %d bytes, which exceeds the limit of %d MiB"
                .formatted(file, sizeBytes, YamlParser.MAX_FILE_BYTES >> 20));
      }
      return YamlParser.parseDocument(file.toString(), reader, errors);
    } catch (NoSuchFileException e) {
      throw new InvalidInputException(file + ": no such file", e);
    } catch (IOException e) {
      throw new InvalidInputException(file + ": cannot read the file: " + e, e);
    }
  }

  private static <T> T decode(
      String sourceName,
      Map<String, Located> fields,
      ErrorList errors,
      Function<YamlNode, T> decoder) {
    var root = new YamlNode(errors, "", new Located(sourceName, 1, new YamlValue.Mapping(fields)));
    T model;
    try {
      model = decoder.apply(root);
    } catch (RuntimeException e) {
      // A placeholder for an invalid value can make the decoder fail; the error is the cause.
      errors.throwIfNotEmpty();
      throw e;
    }
    root.reportUnknownFields();
    errors.throwIfNotEmpty();
    return model;
  }
}
