package org.branchgraph.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts, signals and inspects Linux processes. */
public final class Processes {
  private static final String MAIN_CLASS = "org.branchgraph.cli.Main";
  private static final Splitter WORDS = Splitter.onPattern("\\s+").omitEmptyStrings();

  /** In /proc/PID/stat, counting from the field after the command's name. */
  private static final int START_TIME_FIELD = 19;

  private Processes() {}

  /**
   * Prepares a run of the command line.
   *
   * @param wrappers commands such as {@code taskset}, which each replace themselves by the next
   */
  public static ProcessBuilder branchgraph(
      List<String> wrappers, List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(wrappers);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // Each of glibc's arenas holds on to freed memory, and by default there are eight to a core.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder;
  }

  /** Runs a process to its end, and throws its output if it fails. */
  static void run(ProcessBuilder builder) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
  }

  /** The id on a line of its own, then what tells this process from others that had the same. */
  static String identity(long pid) {
    String stat = read(Path.of("/proc", Long.toString(pid), "stat"));
    List<String> fields = WORDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
    String started = fields.size() > START_TIME_FIELD ? fields.get(START_TIME_FIELD) : "gone";
    return pid + "\n" + started + " " + read(Path.of("/proc/sys/kernel/random/boot_id"));
  }

  /** A zombie holds its files and ports until the last of its other threads has gone. */
  static boolean isAlive(long pid) {
    String threads = status(pid, "Threads:");
    return !threads.isEmpty() && !(threads.equals("1") && status(pid, "State:").matches("[ZX]?"));
  }

  static long rssBytes(long pid) {
    return Long.parseLong("0" + status(pid, "VmRSS:")) * 1024;
  }

  /** Those that the process may use, as in {@code 0-3,8}; empty if it is gone. */
  public static String cores(long pid) {
    return status(pid, "Cpus_allowed_list:");
  }

  private static String status(long pid, String label) {
    return read(Path.of("/proc", Long.toString(pid), "status"))
        .lines()
        .filter(line -> line.startsWith(label))
        .map(line -> WORDS.splitToList(line).get(1))
        .findFirst()
        .orElse("");
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }

  static void signal(long pid, String name) throws IOException {
    // The shell's own kill: small systems lack the program of that name.
    run(new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid));
  }
}
