package org.branchgraph.core.shard.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LayerUsage;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Store;

/** When each of a shard's layers was last written, and how often, of late and in all. */
public final class Activity {
  /** Commits are counted by such periods, and only the first write of each is stored. */
  private static final long PERIOD = 10 * Stamps.SECOND;

  private static final class Tally {
    long lastWrite;
    long total;
    long periodEnd;
    int commits;
    int commitsBefore;
  }

  private final Store store;
  private final MetaKeys keys;
  private final Int2ObjectMap<Tally> tallies = new Int2ObjectOpenHashMap<>();

  Activity(Store store, MetaKeys keys) {
    this.store = store;
    this.keys = keys;
  }

  void load() {
    tallies.clear();
    store.forEachValue(
        keys.all(MetaKeys.ACTIVITY),
        value -> {
          LayerUsage stored = Protos.parse(LayerUsage.parser(), value);
          Tally tally = tally(stored.getLayer());
          tally.lastWrite = stored.getLastWrite();
          tally.total = stored.getCommits();
        });
  }

  /** A commit counts once, though it may be written on several shards and in pieces. */
  void written(int layer, long stamp, boolean counts, Batch batch) {
    Tally tally = tally(layer);

    tally.lastWrite = Math.max(tally.lastWrite, stamp);
    tally.total += counts ? 1 : 0;
    if (stamp >= tally.periodEnd) {
      tally.commitsBefore = stamp < tally.periodEnd + PERIOD ? tally.commits : 0;
      tally.commits = 0;
      tally.periodEnd = (stamp / PERIOD + 1) * PERIOD;
      put(keys, layer, tally.total, batch);
    }
    tally.commits += counts ? 1 : 0;
  }

  void erase(int layer, Batch batch) {
    if (tallies.remove(layer) != null) {
      batch.delete(Column.META, keys.activity(layer));
    }
  }

  void split(long at, MetaKeys child, Batch batch) {
    for (int layer : tallies.keySet().toIntArray()) {
      if (Keys.firstPosition(layer) >= at) {
        put(child, layer, tally(layer).total, batch);
        erase(layer, batch);
      } else if (Keys.firstPosition(layer + 1) > at) {
        put(child, layer, 0, batch);
      }
    }
  }

  /** The rate is that of the last whole period and the running one. */
  public LayerUsage.Builder of(int layer, long now) {
    LayerUsage.Builder usage = LayerUsage.newBuilder().setLayer(layer);
    Tally tally = tallies.get(layer);
    if (tally == null) {
      return usage;
    }
    long commits = now < tally.periodEnd + PERIOD ? tally.commits : 0;
    commits += now < tally.periodEnd ? tally.commitsBefore : 0;
    double seconds = (double) (PERIOD + now % PERIOD) / Stamps.SECOND;
    return usage
        .setLastWrite(tally.lastWrite)
        .setCommits(tally.total)
        .setCommitsPerSecond(commits / seconds);
  }

  private Tally tally(int layer) {
    return tallies.computeIfAbsent(layer, unused -> new Tally());
  }

  private void put(MetaKeys owner, int layer, long commits, Batch batch) {
    LayerUsage row =
        LayerUsage.newBuilder()
            .setLayer(layer)
            .setLastWrite(tally(layer).lastWrite)
            .setCommits(commits)
            .build();
    batch.put(Column.META, owner.activity(layer), row.toByteArray());
  }
}
