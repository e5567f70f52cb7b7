package org.branchgraph.cli;

import java.util.stream.Stream;
import java.nio.file.Path;
import java.nio.file.Files;
import java.io.File;
/** Other projects' programs that tests use. */
final class Programs {
  private Programs() {}

  static boolean isInstalled(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator)).anyMatch(folder -> Files.isExecutable(Path.of(folder, name)));
  }
}
