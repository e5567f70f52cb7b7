package org.branchgraph.torture.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Event.Write;

/** What every cell of every branch must hold at every stamp, from the committed writes alone. */
final class Model {
  private static final Versions NEVER_WRITTEN = new Versions("", List.of());

  private final Map<String, Fork> forks = new HashMap<>();
  private final Map<String, Map<String, Versions>> byBranchAndCell = new HashMap<>();
  private final Map<String, Versions> byBranch = new HashMap<>();

  /** The writers of one cell on one branch, by rising stamp. */
  static final class Versions {
    private final String cell;
    private final List<Txn> writers;
    private final long[] firstAcknowledgedFrom;

    Versions(String cell, List<Txn> writers) {
      this.cell = cell;
      this.writers = writers;
      this.firstAcknowledgedFrom = new long[writers.size() + 1];
      firstAcknowledgedFrom[writers.size()] = Long.MAX_VALUE;
      for (int i = writers.size() - 1; i >= 0; i--) {
        firstAcknowledgedFrom[i] = Math.min(writers.get(i).ended(), firstAcknowledgedFrom[i + 1]);
      }
    }

    List<Txn> writers() {
      return writers;
    }

    long value(int index) {
      return lastWrite(writers.get(index), cell);
    }

    /** How many versions are at or below the stamp. */
    int countUpTo(long stamp) {
      int low = 0;
      for (int high = writers.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (writers.get(middle).stamp() <= stamp) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    /** When a version above the stamp was first acknowledged; the end of time if none was. */
    long outdatedAt(long stamp) {
      return firstAcknowledgedFrom[countUpTo(stamp)];
    }
  }

  Model(History history) {
    history.all(Fork.class).forEach(fork -> forks.put(fork.branch(), fork));
    Map<String, Map<String, List<Txn>>> writers = new HashMap<>();
    Map<String, List<Txn>> commits = new HashMap<>();
    history
        .all(Txn.class)
        .filter(Txn::wrote)
        .sorted(Comparator.comparingLong(Txn::stamp))
        .forEach(
            txn -> {
              var cells = writers.computeIfAbsent(txn.branch(), branch -> new HashMap<>());
              for (Write write : txn.writes()) {
                cells.computeIfAbsent(write.cell(), unwritten -> new ArrayList<>()).add(txn);
              }
              commits.computeIfAbsent(txn.branch(), branch -> new ArrayList<>()).add(txn);
            });
    writers.forEach((branch, cells) -> cells.forEach((cell, txns) -> add(branch, cell, txns)));
    commits.forEach((branch, txns) -> byBranch.put(branch, new Versions("", txns)));
  }

  boolean isFork(String branch) {
    return forks.containsKey(branch);
  }

  /** When a commit that the snapshot lacks was first acknowledged; the end of time if none was. */
  long outdatedAt(String branch, long snapshot) {
    return byBranch.getOrDefault(branch, NEVER_WRITTEN).outdatedAt(snapshot);
  }

  long expected(Txn reader, Read read, long snapshot) {
    return reader
        .written(read.cell(), read.writesBefore())
        .orElseGet(() -> valueAt(reader.branch(), read.cell(), snapshot));
  }

  Set<String> writtenBranches() {
    return byBranchAndCell.keySet();
  }

  Collection<Versions> cellsOf(String branch) {
    return byBranchAndCell.getOrDefault(branch, Map.of()).values();
  }

  /** The branch's own versions, without those it inherits. */
  Versions versions(String branch, String cell) {
    return byBranchAndCell.getOrDefault(branch, Map.of()).getOrDefault(cell, NEVER_WRITTEN);
  }

  long valueAt(String branch, String cell, long stamp) {
    Versions own = versions(branch, cell);
    int visible = own.countUpTo(stamp);
    if (visible > 0) {
      return own.value(visible - 1);
    }
    Fork fork = forks.get(branch);
    return fork == null ? 0 : valueAt(fork.parent(), cell, Math.min(stamp, fork.forkedAt()));
  }

  private static long lastWrite(Txn writer, String cell) {
    return writer.written(cell, writer.writes().size()).orElseThrow();
  }

  /** Removing what is absent changes nothing, so nobody need conflict with it. */
  private void add(String branch, String cell, List<Txn> writers) {
    List<Txn> changing = new ArrayList<>();
    long before = -1;
    for (Txn writer : writers) {
      long value = lastWrite(writer, cell);
      if (value != before) {
        changing.add(writer);
      }
      before = value;
    }
    byBranchAndCell
        .computeIfAbsent(branch, unwritten -> new HashMap<>())
        .put(cell, new Versions(cell, changing));
  }
}
