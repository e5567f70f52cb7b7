package org.branchgraph.server;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.status.SentPackets;

/** The kernel's counters for the node's network namespace. */
final class TcpTotals {
  private static final Path FILE = Path.of("/proc/net/snmp");

  private TcpTotals() {}

  static SentPackets read() {
    try (Stream<String> lines = Files.lines(FILE)) {
      List<List<String>> table =
          lines.filter(line -> line.startsWith("Tcp:")).map(Splitter.on(' ')::splitToList).toList();
      ToLongFunction<String> column =
          name -> Long.parseLong(table.getLast().get(table.getFirst().indexOf(name)));
      return new SentPackets(column.applyAsLong("OutSegs"), column.applyAsLong("RetransSegs"));
    } catch (IOException e) {
      // A node that is out of file descriptors must still answer the steward.
      return new SentPackets(0, 0);
    }
  }
}
