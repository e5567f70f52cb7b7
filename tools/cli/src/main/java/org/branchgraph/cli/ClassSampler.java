package org.branchgraph.cli;

import com.google.common.base.Splitter;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.local.Ports;

/**
 * Loads the classes that a node and the usual commands need, so that bin/speed-up can list them. It
 * runs a node in this process, and a few commands against it.
 */
final class ClassSampler {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final PrintWriter NOWHERE = new PrintWriter(Writer.nullWriter());

  private ClassSampler() {}

  /** The arguments are two folders for scratch files, the second in memory. */
  public static void main(String[] args) {
    String dir = args[0];
    String address = "127.0.0.1:" + Ports.freeFor(1);
    run("--help");
    run("certs", "--dir=" + dir + "/secrets", address);
    Thread.ofPlatform()
        .start(
            () ->
                run(
                    "node --founders=1 --replicas=1 --listen=" + address,
                    "--seeds=" + address,
                    "--dir=" + dir + "/node",
                    "--credentials=" + dir + "/secrets/hosts/127.0.0.1",
                    "--native-dir=" + dir + "/native",
                    "--notes-dir=" + dir + "/notes",
                    "--memory-dir=" + args[1]));
    for (String command :
        List.of("put a flow=1", "link root to a", "get a", "branch fork b", "digest", "status")) {
      run(
          command + " --json --timeout=" + TIMEOUT.toSeconds() + "s",
          "--config=" + dir + "/secrets/client.json");
    }
    Runtime.getRuntime().halt(0);
  }

  /** The first argument is split into words. Halts if the command fails. */
  private static void run(String words, String... more) {
    List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(words));
    arguments.addAll(List.of(more));
    int code =
        Main.run(NOWHERE, new PrintWriter(System.err, true), arguments.toArray(String[]::new));
    if (code != 0) {
      Runtime.getRuntime().halt(code);
    }
  }
}
