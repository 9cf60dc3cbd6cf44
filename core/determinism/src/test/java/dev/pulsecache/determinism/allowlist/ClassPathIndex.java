package dev.pulsecache.determinism.allowlist;

import module java.base;

/** The class files of the JDK's base and SQL modules and of the test's class path. */
final class ClassPathIndex {
  private static final String SUFFIX = ".class";

  private final NavigableSet<String> classNames = new TreeSet<>();
  private final Map<String, Optional<ClassModel>> modelsByName = new HashMap<>();

  ClassPathIndex() throws IOException {
    for (String module : List.of("java.base", "java.sql", "java.logging")) {
      addClasses(Path.of(URI.create("jrt:/" + module)));
    }
    for (String element : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(element);
      if (Files.isDirectory(path)) {
        addClasses(path);
      } else if (Files.exists(path)) {
        try (FileSystem jar = FileSystems.newFileSystem(path)) {
          addClasses(jar.getPath("/"));
        }
      }
    }
  }

  private void addClasses(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      files
          .map(file -> root.relativize(file).toString())
          .filter(name -> name.endsWith(SUFFIX))
          .forEach(name -> classNames.add(name.replace(SUFFIX, "").replace('/', '.')));
    }
  }

  List<String> findClassNames(Entry.Glob glob) {
    String prefix = glob.literals().getFirst();
    return classNames.subSet(prefix, prefix + Character.MAX_VALUE).stream()
        .filter(glob::matchesText)
        .toList();
  }

  Optional<ClassModel> findModel(String className) {
    return modelsByName.computeIfAbsent(
        className,
        _ -> {
          try (InputStream file =
              ClassLoader.getSystemResourceAsStream(className.replace('.', '/') + SUFFIX)) {
            return file == null
                ? Optional.empty()
                : Optional.of(ClassFile.of().parse(file.readAllBytes()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
