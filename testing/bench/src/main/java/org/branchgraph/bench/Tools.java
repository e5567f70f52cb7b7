package org.branchgraph.bench;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Runs the system's small programs. */
public final class Tools {
  private Tools() {}

  /** Runs a program to its end, and returns its output, or throws that if it fails. */
  @CanIgnoreReturnValue
  public static String run(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(command[0] + " failed: " + output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The text of a file that is packed beside this class. */
  static String resource(String name) {
    try {
      return Resources.toString(Resources.getResource(Tools.class, name), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Confines this process's threads, and those it starts later, to cores such as {@code 0-3}. */
  public static void pinThisProcess(String cores) {
    run("taskset", "-a", "-p", "-c", cores, Long.toString(ProcessHandle.current().pid()));
    // It was sized for the whole machine, and carriers that share a core only wake each other.
    ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
        .setParallelism(Runtime.getRuntime().availableProcessors());
  }
}
