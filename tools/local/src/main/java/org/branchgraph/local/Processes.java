package org.branchgraph.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Starts and inspects Linux processes. */
public final class Processes {
  private static final String MAIN_CLASS = "org.branchgraph.cli.Main";
  private static final Splitter WORDS = Splitter.onPattern("\\s+").omitEmptyStrings();
  private static final Splitter ENTRIES = Splitter.on('\0').omitEmptyStrings();

  /** In /proc/PID/stat, counting from the field after the command's name. */
  private static final int START_TIME_FIELD = 19;

  private static final int USER_TIME_FIELD = 11;
  private static final double TICKS_PER_SECOND = 100;

  /** In /proc/PID/net/tcp. */
  private static final int INODE_COLUMN = 9;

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
    List<String> fields = fieldsOf(read(Path.of("/proc", Long.toString(pid), "stat")));
    String started = fields.size() > START_TIME_FIELD ? fields.get(START_TIME_FIELD) : "gone";
    return pid + "\n" + started + " " + read(Path.of("/proc/sys/kernel/random/boot_id"));
  }

  private static List<String> fieldsOf(String stat) {
    return WORDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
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

  /** How to start the process again as it is now: from the same build, and on the same cores. */
  static ProcessBuilder commandOf(long pid) throws IOException {
    Path folder = Path.of("/proc", Long.toString(pid));
    List<String> command = new ArrayList<>(List.of("setsid", "taskset", "-c", cores(pid)));
    ENTRIES.split(Files.readString(folder.resolve("cmdline"))).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.directory(Files.readSymbolicLink(folder.resolve("cwd")).toFile()).environment().clear();
    for (String variable : ENTRIES.split(Files.readString(folder.resolve("environ")))) {
      int equals = variable.indexOf('=');
      builder.environment().put(variable.substring(0, equals), variable.substring(equals + 1));
    }
    return builder;
  }

  /** The processor time of each of a JVM's compiler threads, by the thread's id. */
  public static Map<String, Double> compilerSeconds(long pid) {
    Map<String, Double> seconds = new HashMap<>();
    for (File thread : list(pid, "task")) {
      String stat = read(thread.toPath().resolve("stat"));
      if (stat.contains(" CompilerThre")) {
        List<String> fields = fieldsOf(stat);
        long ticks =
            Long.parseLong(fields.get(USER_TIME_FIELD))
                + Long.parseLong(fields.get(USER_TIME_FIELD + 1));
        seconds.put(thread.getName(), ticks / TICKS_PER_SECOND);
      }
    }
    return seconds;
  }

  /** A TCP socket. One that listens has the remote port 0. */
  public record Socket(int localPort, int remotePort) {}

  public static List<Socket> sockets(long pid) {
    Set<String> open = new HashSet<>();
    for (File descriptor : list(pid, "fd")) {
      try {
        open.add(Files.readSymbolicLink(descriptor.toPath()).toString());
      } catch (IOException closedMeanwhile) {
        // It is no socket of the process any more.
      }
    }
    return Stream.of("tcp", "tcp6")
        .flatMap(table -> read(Path.of("/proc", Long.toString(pid), "net", table)).lines())
        .map(WORDS::splitToList)
        .filter(row -> open.contains("socket:[" + row.get(INODE_COLUMN) + "]"))
        .map(row -> new Socket(portOf(row.get(1)), portOf(row.get(2))))
        .toList();
  }

  private static int portOf(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  private static List<File> list(long pid, String folder) {
    File[] files = Path.of("/proc", Long.toString(pid), folder).toFile().listFiles();
    return files == null ? List.of() : List.of(files);
  }
}
