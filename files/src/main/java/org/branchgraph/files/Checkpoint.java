package org.branchgraph.files;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Remote;

/**
 * Notes which batches of an import are committed, in a file that is named after the cluster, the
 * branch and every edit. It is only advice: what it lacks is written again, to no effect.
 */
final class Checkpoint {
  private final String branchPrefix;
  private final Path file;
  private final Progress progress;
  private final Set<String> done = ConcurrentHashMap.newKeySet();
  private boolean writable = true;

  /** The file's first line is the stamp at which the import began, and each other names a batch. */
  Checkpoint(Path folder, Database db, Branch branch, Staging staging, Progress progress) {
    this.progress = progress;
    String cluster =
        db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance(), Remote.PATIENCE)
            .getClusterId();
    Hasher target = Hashing.sha256().newHasher().putUnencodedChars(cluster);
    branchPrefix = target.putInt(branch.id()).putLong(branch.forkedAt()).hash() + "-";
    Hasher edits = Hashing.sha256().newHasher().putUnencodedChars(Batches.CUTTING);
    staging.spools().forEach(spool -> edits.putLong(spool.fingerprint()));
    file = folder.resolve(branchPrefix + edits.hash());
    List<String> lines = completeLines();
    if (lines.size() > 1 && isRetained(branch, lines.getFirst())) {
      done.addAll(lines.subList(1, lines.size()));
    }
  }

  boolean isEmpty() {
    return done.isEmpty();
  }

  boolean has(String batch) {
    return done.contains(batch);
  }

  /**
   * Begins a new file, unless there is something to resume. The branch's other files go too: this
   * import may overwrite what they call done, and resuming from one would leave a mix of the two.
   */
  void begin(long stamp) {
    if (isEmpty()) {
      discard();
      append(Long.toString(stamp));
      discardOthers();
    }
  }

  private void discardOthers() {
    try (var all = Files.newDirectoryStream(file.getParent(), branchPrefix + "*")) {
      for (Path other : all) {
        if (!other.equals(file)) {
          Files.deleteIfExists(other);
        }
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  void note(String batch) {
    done.add(batch);
    append(batch);
  }

  void discard() {
    done.clear();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      giveUp(e);
    }
  }

  private List<String> completeLines() {
    try {
      List<String> lines = Splitter.on('\n').splitToList(Files.readString(file));
      return lines.subList(0, lines.size() - 1);
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Within retention, the collector cannot have taken anything that the import wrote. */
  private static boolean isRetained(Branch branch, String line) {
    Long stamp = Longs.tryParse(line);
    if (stamp == null) {
      return false;
    }
    try (Transaction past = branch.transactionAt(stamp)) {
      return past.snapshot() == stamp;
    } catch (ExpiredException | InvalidArgumentException e) {
      return false;
    }
  }

  private synchronized void append(String line) {
    try {
      if (writable) {
        Files.createDirectories(file.getParent());
        Files.writeString(file, line + "\n", CREATE, APPEND);
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  private synchronized void giveUp(IOException e) {
    if (writable) {
      writable = false;
      progress.note("if interrupted, this import will start over: cannot write " + e.getMessage());
    }
  }
}
