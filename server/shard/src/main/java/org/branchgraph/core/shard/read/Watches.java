package org.branchgraph.core.shard.read;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;

/**
 * Tells work that gives way what a replica writes meanwhile. The search of a {@link ReadWatch} can
 * take longer than a gateway waits for one attempt, so the next attempt joins that of the last.
 */
public final class Watches {
  /** Whoever has been kept for less has not given up. */
  private static final long SLOW_NANOS = 500_000_000;

  /** Time for a gateway to settle one attempt and to send the next. */
  private static final long KEPT_MILLIS = 3000;

  /** It is told of each version that is stored in one layer. */
  public interface Watcher {
    void written(byte[] stored, byte[] value);
  }

  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final TypeIndex types;

  /** A watch is listed once for each of its users. */
  private final ListMultimap<Integer, Watcher> byLayer = ArrayListMultimap.create();

  public Watches(Replica replica, Lane lane, ReplicaRecords records, TypeIndex types) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.types = types;
  }

  /** One request's use of a watch. */
  public final class Use implements AutoCloseable {
    public final ReadWatch watch;
    private final long beganNanos = lane.nanos();

    private Use(ReadWatch watch) {
      this.watch = watch;
      add(watch.question.layer(), watch);
    }

    @Override
    public void close() {
      Runnable leave = () -> remove(watch.question.layer(), watch);
      if (lane.nanos() - beganNanos > SLOW_NANOS) {
        lane.schedule(KEPT_MILLIS, leave);
      } else {
        leave.run();
      }
    }
  }

  /**
   * @param matters says whether a newer record spoils the reads
   */
  public Use open(ReadWatch.Question question, Predicate<PageCursor> matters) {
    for (Watcher each : byLayer.get(question.layer())) {
      if (each instanceof ReadWatch watch && watch.question.equals(question) && watch.isSound()) {
        return new Use(watch);
      }
    }
    Use use = new Use(new ReadWatch(replica, lane, records, types, this, question, matters));
    use.watch.start();
    return use;
  }

  public void add(int layer, Watcher watcher) {
    byLayer.put(layer, watcher);
  }

  public void remove(int layer, Watcher watcher) {
    byLayer.remove(layer, watcher);
  }

  /** A stage's records count from its commit on, but a watcher hears of them only as they drain. */
  public List<Long> committedStages(int layer) {
    return Lists.transform(records.state().stages.committed(layer), each -> each.stage().getId());
  }

  /** To be told of everything that the replica writes, after its {@link TypeIndex}. */
  public void written(Batch batch) {
    if (byLayer.isEmpty()) {
      return;
    }
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(Column column, byte[] key, byte[] value)
          && column == Column.GRAPH) {
        byLayer.get(Keys.layer(key)).forEach(watch -> watch.written(key, value));
      }
    }
  }

  /**
   * Flags and pardons conflict only with the collector's own reads. Nor do chunks with a user's,
   * which would otherwise meet their own transaction's uploads. Only a slot gives a chunk meaning.
   */
  static boolean counts(PageCursor newer, Reads reads) {
    return reads.getCollector()
        || (!newer.part().isCollectors()
            && (reads.getOfEdits() || !Chunks.isChunk(Keys.entity(newer.key()))));
  }
}
