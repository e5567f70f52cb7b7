package org.branchgraph.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** What earlier releases wrote, as zip files among the resources. */
final class Fixtures {
  private Fixtures() {}

  static void unpack(String name, Path dir) throws IOException {
    try (var zip =
        new ZipInputStream(
            requireNonNull(Fixtures.class.getResourceAsStream("/" + name + ".zip")))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(dir.resolve(entry.getName()));
        } else {
          Files.copy(zip, dir.resolve(entry.getName()));
        }
      }
    }
  }
}
