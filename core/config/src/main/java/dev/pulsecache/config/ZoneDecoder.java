package dev.pulsecache.config;

import dev.pulsecache.config.yaml.YamlNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the top-level {@code zones} of one cluster file, and the {@code zone} of its processes.
 */
final class ZoneDecoder {
  private final Set<String> names = new LinkedHashSet<>();
  private final boolean areNamesDeclared;
  private final boolean areNamesValid;
  private final List<YamlNode> absentFields = new ArrayList<>();

  ZoneDecoder(YamlNode node) {
    areNamesDeclared = node.isPresent();
    if (node.isList()) {
      for (YamlNode element : node.asList()) {
        if (!names.add(decodeName(element))) {
          element.reportError("another zone has the same name");
        }
      }
      if (names.isEmpty() || names.size() > Zones.MAX_COUNT) {
        node.reportError("expected 1 to " + Zones.MAX_COUNT + " zones, found " + names.size());
      }
    } else if (areNamesDeclared) {
      names.addAll(Zones.ofCount(node.asInt(1, Zones.MAX_COUNT)).names());
    }
    areNamesValid = node.isValid();
  }

  /** Returns the number of zones that are declared, or that the processes have named so far. */
  int getZoneCount() {
    return names.size();
  }

  /** Decodes the {@code zone} of a listed process. */
  @Nullable String decodeZone(YamlNode node) {
    if (!node.isPresent()) {
      absentFields.add(node);
      return null;
    }
    String name = decodeName(node);
    if (!areNamesDeclared) {
      names.add(name);
    } else if (areNamesValid && !names.contains(name)) {
      node.reportError("expected one of the zones " + names);
    }
    return name;
  }

  /** Call it after every process. Zones that only the processes name are in alphabetical order. */
  Zones finishZones() {
    if (!names.isEmpty() && areNamesValid) {
      absentFields.forEach(
          node ->
              node.reportError(
                  "required field is missing, because the cluster has the zones " + names));
    }
    return new Zones(areNamesDeclared ? List.copyOf(names) : names.stream().sorted().toList());
  }

  private static String decodeName(YamlNode node) {
    String name = node.asString();
    MembershipCodec.checkName(node, name);
    return name;
  }
}
