package org.branchgraph.core.shard.state;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Stage;
import org.branchgraph.core.shard.Staging;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * A shard's stages. A commit that is too large for memory first puts its records in one, where
 * nobody sees them. An ordinary commit then names the stage, which gives them all its stamp at
 * once. They are drained into their layer afterwards, and until then reads look in both places.
 */
public final class Stages {
  /** An open stage whose gateway has been silent for twice as long is ended. */
  private static final long LEASE = 30 * Stamps.SECOND;

  /** Commits wait while they are compared. */
  private static final int GUARDS_COMPARED_MAX = 10_000;

  private final Store store;
  private final MetaKeys keys;
  private final Prepares prepares;
  private final Map<Long, Stage> stages = new TreeMap<>();
  private final List<KeyRange> ended = new ArrayList<>();

  Stages(Store store, MetaKeys keys, Prepares prepares) {
    this.store = store;
    this.keys = keys;
    this.prepares = prepares;
  }

  void load(Stage stage) {
    stages.put(stage.getId(), stage);
    if (stage.getPhase() == Stage.Phase.ENDED) {
      ended.add(keys.allStaged(stage.getId()));
    }
  }

  public List<KeyRange> takeEnded() {
    List<KeyRange> taken = List.copyOf(ended);
    ended.clear();
    return taken;
  }

  void clear() {
    stages.clear();
  }

  /** Whether any has records. They are kept by shard, so a split must wait for them. */
  public boolean inUse() {
    return stages.values().stream().anyMatch(stage -> stage.getPhase() != Stage.Phase.ENDED);
  }

  /** With a margin, so that it does not expire before what the leader logs now is applied. */
  public void requireOpen(long id, long now) {
    Stage stage = stages.get(id);
    if (stage == null
        || stage.getPhase() != Stage.Phase.OPEN
        || stage.getRenewedAt() + LEASE < now) {
      throw CONFLICT.because("another commit changed what was to be removed");
    }
  }

  /** One that has been drained keeps its stamp. */
  public boolean wasCommitted(long id) {
    return stages.getOrDefault(id, Stage.getDefaultInstance()).getStamp() != 0;
  }

  /** Those of the layer; for layer 0, of every layer. */
  public List<StagedRecords> committed(int layer) {
    return stages.isEmpty()
        ? List.of()
        : in(Stage.Phase.COMMITTED, layer).stream()
            .map(stage -> new StagedRecords(store, keys, stage))
            .toList();
  }

  void apply(Staging staging, long now, Batch batch) {
    long id = staging.getId();
    boolean opens = staging.hasOpen() && !hasExpired(staging.getOpen(), now);
    Stage stage = stages.getOrDefault(id, opens ? staging.getOpen() : null);
    if (stage == null || stage.getPhase() != Stage.Phase.OPEN) {
      return;
    } else if (staging.getAbandon()) {
      abandon(stage, batch);
      return;
    } else if (staging.getWritesCount() > 0 && staging.getRound() < stage.getRound()) {
      return;
    }
    staging
        .getGuardsList()
        .forEach(key -> batch.put(Column.META, keys.guard(id, key), new byte[0]));
    for (Version write : staging.getWritesList()) {
      batch.put(Column.META, keys.stagedRecord(id, write.getKey()), StoredValues.of(write));
      if (!write.getContent().isEmpty()) {
        batch.put(
            Column.META, keys.stagedContent(id, write.getKey()), write.getContent().toByteArray());
      }
    }
    put(
        stage.toBuilder()
            .setRenewedAt(Math.max(now, stage.getRenewedAt()))
            .setRound(Math.max(staging.getRound(), stage.getRound())),
        batch);
  }

  /** To be told of every commit, which ends the open stages that rest on what it writes. */
  void written(int layer, ByteString writes, Batch batch) {
    if (!stages.isEmpty()) {
      for (Stage stage : in(Stage.Phase.OPEN, layer)) {
        if (spoils(writes, stage)) {
          abandon(stage, batch);
        }
      }
    }
  }

  /** Writes come in runs of rising keys, and between two guards they need no look at the store. */
  private boolean spoils(ByteString writes, Stage stage) {
    byte[] end = keys.guards(stage.getId()).to();
    byte[] unguardedFrom = end;
    byte[] nextGuard = end;
    for (PageCursor write = PageCursor.of(writes); write.valid(); write.next()) {
      if (write.part().isCollectors() && !stage.getCollector()) {
        continue;
      }
      byte[] guard = keys.guard(stage.getId(), write.key());
      if (Arrays.compareUnsigned(guard, unguardedFrom) < 0
          || Arrays.compareUnsigned(guard, nextGuard) > 0) {
        unguardedFrom = guard;
        try (Cursor guards = store.scan(new KeyRange(Column.META, guard, end))) {
          nextGuard = guards.valid() ? guards.key() : end;
        }
      }
      // The flags on the targets of garbage are too many to guard, and are seldom lifted meanwhile.
      if ((write.part() == Part.SOURCES_CONDEMNED && !write.isLive())
          || Arrays.equals(guard, nextGuard)) {
        return true;
      }
    }
    return false;
  }

  /** Ends the layer's other open stages that may rest on its records. */
  void commit(long id, long stamp, Batch batch) {
    Stage stage = stages.get(id);
    // The leader found it open, and since then only the erasing of its layer can have ended it.
    if (stage != null && stage.getPhase() == Stage.Phase.OPEN) {
      put(stage.toBuilder().setPhase(Stage.Phase.COMMITTED).setStamp(stamp), batch);
      in(Stage.Phase.OPEN, stage.getLayer()).stream()
          .filter(other -> other.getCollector() || mayGuardRecordsOf(other, stage))
          .forEach(other -> abandon(other, batch));
    }
  }

  private boolean mayGuardRecordsOf(Stage guarding, Stage written) {
    KeyRange range = keys.guards(guarding.getId());
    try (Cursor guards = store.scan(range);
        Cursor records =
            store.scan(
                keys.stagedRecords(written.getId(), ByteString.EMPTY, Spans.all().getTo()))) {
      for (int seen = 0; guards.valid() && seen < GUARDS_COMPARED_MAX; guards.next(), seen++) {
        ByteString entity = ByteString.copyFrom(guards.key()).substring(range.from().length);
        byte[] first = keys.stagedRecord(written.getId(), entity);
        records.seek(first);
        if (!records.valid()) {
          return false;
        } else if (ByteString.copyFrom(records.key()).startsWith(ByteString.copyFrom(first))) {
          return true;
        }
      }
      return guards.valid();
    }
  }

  /**
   * Hands over the next records of a committed stage, which the caller stores in the same batch.
   */
  void drain(Batch batch, BiConsumer<Stage, Writes> layer) {
    for (StagedRecords records : committed(0)) {
      Page page = records.nextPiece();
      layer.accept(records.stage(), Writes.of(Pages.versions(page)));
      if (page.isLast()) {
        end(records.stage(), batch);
      } else {
        put(records.stage().toBuilder().setDrainedTo(page.getResume()), batch);
      }
    }
  }

  /** How much the next {@link #drain} hands over. */
  public long nextPieceBytes() {
    return committed(0).stream().mapToLong(records -> records.nextPiece().bytes()).sum();
  }

  /** Ends the open ones of the layer; for layer 0, of every layer. */
  void abandonAll(int layer, Batch batch) {
    in(Stage.Phase.OPEN, layer).forEach(stage -> abandon(stage, batch));
  }

  void erase(int layer, Batch batch) {
    in(Stage.Phase.OPEN, layer).forEach(stage -> end(stage, batch));
    in(Stage.Phase.COMMITTED, layer).forEach(stage -> end(stage, batch));
  }

  void expire(long now, Batch batch) {
    for (Stage stage : stages.isEmpty() ? List.<Stage>of() : List.copyOf(stages.values())) {
      if (hasExpired(stage, now) && stage.getPhase() == Stage.Phase.OPEN) {
        abandon(stage, batch);
      } else if (hasExpired(stage, now) && stage.getPhase() == Stage.Phase.ENDED) {
        stages.remove(stage.getId());
        batch.delete(Column.META, keys.stage(stage.getId()));
      }
    }
  }

  private static boolean hasExpired(Stage stage, long now) {
    return stage.getRenewedAt() + 2 * LEASE < now;
  }

  /** One that a prepare names may be committed already. */
  private void abandon(Stage stage, Batch batch) {
    if (prepares.all().stream()
        .noneMatch(each -> each.prepared().getRequest().getStage() == stage.getId())) {
      end(stage, batch);
    }
  }

  private void end(Stage stage, Batch batch) {
    batch.clear(keys.allStaged(stage.getId()));
    put(stage.toBuilder().setPhase(Stage.Phase.ENDED).clearDrainedTo(), batch);
  }

  private void put(Stage.Builder changed, Batch batch) {
    Stage stage = changed.build();
    load(stage);
    batch.put(Column.META, keys.stage(stage.getId()), stage.toByteArray());
  }

  private List<Stage> in(Stage.Phase phase, int layer) {
    return stages.values().stream()
        .filter(stage -> stage.getPhase() == phase && (layer == 0 || stage.getLayer() == layer))
        .toList();
  }

  /** For one who reads the store itself, while that lacks a part of a committed stage. */
  public static Failure draining() {
    return Failure.Kind.UNAVAILABLE.because("a large commit is still being stored; try again");
  }
}
