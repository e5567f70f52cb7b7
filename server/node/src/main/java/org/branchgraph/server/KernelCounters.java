package org.branchgraph.server;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.status.MachineTotals;

/** What Linux counts for the machine, and for the node's network namespace. */
final class KernelCounters {
  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

  /** The last of the times that add up to all. See proc_stat(5). */
  private static final int STEAL_COLUMN = 8;

  private static final int IDLE_INDEX = 3;
  private static final int IOWAIT_INDEX = 4;

  private KernelCounters() {}

  static MachineTotals read() {
    try (Stream<String> snmp = Files.lines(Path.of("/proc/net/snmp"));
        Stream<String> stat = Files.lines(Path.of("/proc/stat"))) {
      List<List<String>> tcp =
          snmp.filter(line -> line.startsWith("Tcp:")).map(WORDS::splitToList).toList();
      ToLongFunction<String> segments =
          name -> Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf(name)));
      List<String> times =
          WORDS.splitToList(stat.findFirst().orElseThrow()).subList(1, STEAL_COLUMN + 1);
      return new MachineTotals(
          segments.applyAsLong("OutSegs"),
          segments.applyAsLong("RetransSegs"),
          times.stream().mapToLong(Long::parseLong).sum(),
          Long.parseLong(times.get(IDLE_INDEX)) + Long.parseLong(times.get(IOWAIT_INDEX)),
          Long.parseLong(times.getLast()));
    } catch (IOException e) {
      // A node that is out of file descriptors must still answer the placement controller.
      return new MachineTotals(0, 0, 0, 0, 0);
    }
  }
}
