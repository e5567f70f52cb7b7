package org.branchgraph.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * A stored catalog and its recent changes. The replicated group keeps one, and so does every node.
 * Any thread may ask for the current edition.
 */
final class StoredCatalog {
  private static final int RECENT_CHANGES_KEPT = 20_000;
  private static final long RECENT_BYTES_MAX = Runtime.getRuntime().maxMemory() / 32;
  private static final byte ROWS = 'r';
  private static final byte VERSION = 'v';

  private final Store store;
  private final int group;
  private final Deque<RowChange> recent = new ArrayDeque<>();

  /** Every change above this version is among the recent ones. */
  private long recentBase;

  private long recentBytes;
  private long urgentVersion;

  private final Object2LongMap<String> rowHashes = new Object2LongOpenHashMap<>();
  private long digest;

  private volatile CatalogSnapshot current = CatalogSnapshot.EMPTY;

  StoredCatalog(Store store, int group) {
    this.store = store;
    this.group = group;
    load();
  }

  void load() {
    List<RowChange> rows = new ArrayList<>();
    store.forEachValue(
        KeyRange.ofKind(group, ROWS), value -> rows.add(Protos.parse(RowChange.parser(), value)));
    byte[] version = store.get(Column.META, KeyRange.metaKey(group, VERSION));
    recentBase = version == null ? 0 : Longs.fromByteArray(version);
    forgetHashes();
    rows.forEach(this::hash);
    forgetRecent();
    urgentVersion = recentBase;
    current = CatalogSnapshot.EMPTY.with(recentBase, rows);
  }

  CatalogSnapshot current() {
    return current;
  }

  /** Takes from the delta what is new here, and stores it together with the batch. */
  void apply(Delta delta, Batch batch) {
    long version = current.version();
    if (delta.getVersion() <= version) {
      return;
    }
    Invariants.check(delta.getBase() <= version, "a delta that follows on from the copy");
    boolean whole = delta.getBase() == 0;
    List<RowChange> changes =
        delta.getChangesList().stream().filter(row -> whole || row.getVersion() > version).toList();
    if (whole) {
      batch.clear(KeyRange.ofKind(group, ROWS));
      forgetHashes();
      forgetRecent();
      recentBase = delta.getVersion();
    } else {
      remember(changes);
    }
    if (whole || !onlyLabels(changes)) {
      urgentVersion = delta.getVersion();
    }
    changes.forEach(this::hash);
    store(changes, delta.getVersion(), batch);
    current =
        whole
            ? current.withOnly(delta.getVersion(), changes)
            : current.with(delta.getVersion(), changes);
  }

  /**
   * The last version that is worth waking other nodes for. Later ones travel when their polls end
   * anyway, so thousands of scenarios that set labels add no message.
   */
  long urgentVersion() {
    return urgentVersion;
  }

  private static boolean onlyLabels(List<RowChange> changes) {
    Predicate<RowChange> isLabels = row -> row.getPath().startsWith(BranchLabels.TABLE.path(""));
    Predicate<RowChange> isReceipt = row -> row.getPath().startsWith(ChangeReceipts.TABLE.path(""));
    return changes.stream().anyMatch(isLabels) && changes.stream().allMatch(isLabels.or(isReceipt));
  }

  /** The sum of its rows' hashes. Two ledgers of one version have parted if theirs differ. */
  long digest() {
    return digest;
  }

  private void forgetHashes() {
    rowHashes.clear();
    digest = 0;
  }

  private void hash(RowChange row) {
    digest -= rowHashes.removeLong(row.getPath());
    if (row.hasValue()) {
      long content = ((long) row.getPath().hashCode() << Integer.SIZE) + row.getValue().hashCode();
      long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(content) + row.getVersion());
      rowHashes.put(row.getPath(), hash);
      digest += hash;
    }
  }

  private void store(List<RowChange> changes, long version, Batch batch) {
    for (RowChange change : changes) {
      byte[] key = KeyRange.metaKey(group, ROWS, change.getPath().getBytes(UTF_8));
      if (change.hasValue()) {
        batch.put(Column.META, key, change.toByteArray());
      } else {
        batch.delete(Column.META, key);
      }
    }
    batch.put(Column.META, KeyRange.metaKey(group, VERSION), Longs.toByteArray(version));
    store.write(batch);
  }

  private void remember(List<RowChange> changes) {
    recent.addAll(changes);
    changes.forEach(change -> recentBytes += change.getValue().size());
    // A backup changes three rows for each branch, which must not make all nodes fetch everything.
    int changesMax = Math.max(RECENT_CHANGES_KEPT, current.rowCount() / 2);
    while (recent.size() > changesMax || recentBytes > RECENT_BYTES_MAX) {
      RowChange oldest = recent.removeFirst();
      recentBytes -= oldest.getValue().size();
      recentBase = oldest.getVersion();
    }
  }

  private void forgetRecent() {
    recent.clear();
    recentBytes = 0;
  }

  /** What brings the asker's copy up to date. */
  CatalogAnswer.Builder answer(CatalogQuestion question) {
    return CatalogAnswer.newBuilder().setDelta(since(question)).setDigest(digest);
  }

  private Delta since(CatalogQuestion question) {
    long version = question.getVersion();
    if (version < recentBase || question.getWhole()) {
      return current.whole();
    }
    Deque<RowChange> newer = new ArrayDeque<>();
    for (RowChange change : recent.reversed()) {
      if (change.getVersion() <= version) {
        break;
      }
      newer.addFirst(change);
    }
    return Delta.newBuilder()
        .setBase(version)
        .setVersion(current.version())
        .addAllChanges(newer)
        .build();
  }

  void requireSameCluster(CatalogQuestion question) {
    if (question.getCluster() != 0
        && question.getCluster() != CatalogScalar.CLUSTER_ID.in(current)) {
      throw UNAVAILABLE.because(
          "this node's data is from another cluster; give it an empty folder to join this one");
    }
  }
}
