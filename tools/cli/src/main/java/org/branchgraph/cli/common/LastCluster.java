package org.branchgraph.cli.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Remembers the folder of the local cluster that this user started last. */
public final class LastCluster {
  private LastCluster() {}

  /** Returns the remembered folder, or else the one that {@code up} uses by default. */
  public static Path dir() throws IOException {
    return Files.exists(note()) ? Path.of(Files.readString(note())) : defaultDir();
  }

  public static Path defaultDir() {
    return stateDir().resolve("cluster");
  }

  public static void remember(Path dir) throws IOException {
    Files.createDirectories(stateDir());
    Files.writeString(note(), dir.toAbsolutePath().toString());
  }

  private static Path note() {
    return stateDir().resolve("last-cluster");
  }

  public static Path stateDir() {
    String state = System.getenv("XDG_STATE_HOME");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return state == null || state.isEmpty()
        ? Path.of(home, ".local", "state", "branchgraph")
        : Path.of(state, "branchgraph");
  }
}
