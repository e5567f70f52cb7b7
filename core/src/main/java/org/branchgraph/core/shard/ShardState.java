package org.branchgraph.core.shard;

import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** What all replicas of a shard agree on, and how a log entry changes it. */
final class ShardState {
  final Prepares prepares;
  final Stages stages;

  private final Store store;
  private final MetaKeys keys;
  private final Map<CommitId, Integer> refusals = new LinkedHashMap<>();
  private final Int2ObjectMap<LayerState> layers = new Int2ObjectOpenHashMap<>();
  private Progress progress = Progress.getDefaultInstance();

  /** These two are this replica's own figures, and no part of what all agree on. */
  long freedBytes;

  long commitsApplied;

  ShardState(Store store, MetaKeys keys, Locks locks) {
    this.store = store;
    this.keys = keys;
    prepares = new Prepares(locks);
    stages = new Stages(store, keys, prepares);
  }

  static void found(Batch batch, Progress.Builder start) {
    start.setAppliedIndex(Replication.FOUNDING_INDEX);
    byte[] key = new MetaKeys(start.getShard().getId()).progress();
    batch.put(Column.META, key, start.build().toByteArray());
  }

  static List<KeyRange> ranges(Shard shard) {
    return List.of(
        KeyRange.ofGroup(shard.getId()),
        KeyRange.ofPositions(Column.GRAPH, shard.getFrom(), shard.getTo()),
        KeyRange.ofPositions(Column.CONTENT, shard.getFrom(), shard.getTo()));
  }

  void load() {
    forget();
    byte[] stored = store.get(Column.META, keys.progress());
    if (stored != null) {
      progress = Protos.parse(Progress.parser(), stored);
      each(MetaKeys.PREPARED, Prepared.parser(), prepares::add);
      each(MetaKeys.STAGE, Stage.parser(), stages::load);
      each(MetaKeys.REFUSAL, Refusal.parser(), row -> refusals.put(row.getId(), row.getAttempt()));
      each(MetaKeys.LAYER, LayerState.parser(), row -> layers.put(row.getLayer(), row));
    }
  }

  /** Leaves a state that holds no position, and so serves nothing. */
  void forget() {
    progress = Progress.getDefaultInstance();
    prepares.clear();
    stages.clear();
    refusals.clear();
    layers.clear();
  }

  Progress progress() {
    return progress;
  }

  /** The last attempt of the commit that is refused, or 0. */
  int refusedUpTo(CommitId id) {
    return refusals.isEmpty() ? 0 : refusals.getOrDefault(id, 0);
  }

  LayerState layer(int layer) {
    return layers.getOrDefault(layer, LayerState.getDefaultInstance());
  }

  /** The stamp up to which the store holds all of the layer; for layer 0, of every layer. */
  long safe(int layer) {
    long safe = Math.min(progress.getClosed(), readableUntil(layer));
    return Math.min(safe, prepares.below(layer));
  }

  private long readableUntil(int layer) {
    return layer == 0
        ? layers.values().stream()
            .mapToLong(LayerHolds::readableUntil)
            .reduce(Long.MAX_VALUE, Math::min)
        : LayerHolds.readableUntil(layer(layer));
  }

  /**
   * Applies an entry, leaving its writes in the batch, and returns the shards that it split off.
   */
  List<Shard> apply(long index, Entry entry, Batch batch) {
    Application application = new Application(index, entry, batch);
    entry.getCommandsList().forEach(application::run);
    application.finish();
    return application.children;
  }

  private <M> void each(char kind, Parser<M> parser, Consumer<M> consumer) {
    store.forEachValue(keys.all(kind), value -> consumer.accept(Protos.parse(parser, value)));
  }

  /** The applying of one entry. */
  private final class Application {
    private final Batch batch;
    private final JournalRecord.Builder journal = JournalRecord.newBuilder();
    private final List<Shard> children = new ArrayList<>(0);
    private final Progress.Builder next;

    Application(long index, Entry entry, Batch batch) {
      this.batch = batch;
      next =
          progress.toBuilder()
              .setAppliedIndex(index)
              .setClosed(entry.getClosed())
              .setCeiling(entry.getCeiling());
    }

    void run(Command command) {
      switch (command.getKindCase()) {
        case COMMIT -> {
          Commit commit = command.getCommit();
          Attempt attempt = new Attempt(commit.getId(), commit.getAttempt());
          stages.commit(commit.getStage(), commit.getStamp(), batch);
          commit(commit.getLayer(), attempt, commit.getStamp(), commit.getWritesList());
        }
        case PREPARE -> prepare(command.getPrepare());
        case DECISION -> decide(command.getDecision());
        case REFUSAL -> refuse(command.getRefusal());
        case UPKEEP -> upkeep(command.getUpkeep());
        case KIND_NOT_SET -> throw new AssertionError("a log entry of a later release");
      }
    }

    void finish() {
      expireRefusals();
      stages.expire(next.getClosed(), batch);
      if (journal.getStampsCount() > 0) {
        batch.put(Column.META, keys.journal(next.getClosed()), journal.build().toByteArray());
      }
      progress = next.build();
      batch.put(Column.META, keys.progress(), progress.toByteArray());
    }

    private void commit(int layer, Attempt attempt, long stamp, List<Version> writes) {
      stages.written(layer, writes, batch);
      store(layer, attempt, stamp, writes);
    }

    private void store(int layer, Attempt attempt, long stamp, List<Version> writes) {
      journal
          .addClients(attempt.id().getClient())
          .addSequences(attempt.id().getSequence())
          .addAttempts(attempt.number())
          .addStamps(stamp);
      commitsApplied++;
      long noted = -1;
      for (Version write : writes) {
        StoredValues.put(batch, layer, write, stamp);
        long position = Keys.position(layer, write.getKey());
        if (position != noted) {
          journal.addPositions(position);
          noted = position;
        }
      }
    }

    private void prepare(Prepared prepared) {
      prepares.add(prepared);
      Attempt attempt = Attempt.of(prepared.getRequest());
      batch.put(Column.META, keys.prepared(attempt), prepared.toByteArray());
    }

    private void decide(Decision decision) {
      Attempt attempt = new Attempt(decision.getId(), decision.getAttempt());
      Prepared decided = prepares.remove(attempt);
      if (decided == null) {
        return;
      }
      batch.delete(Column.META, keys.prepared(attempt));
      if (decision.getStamp() != 0) {
        CommitRequest request = decided.getRequest();
        stages.commit(request.getStage(), decision.getStamp(), batch);
        List<Version> writes = new ArrayList<>(request.getWritesList());
        writes.addAll(decision.getSumsList());
        commit(request.getLayer(), attempt, decision.getStamp(), writes);
      }
    }

    private void refuse(Refusal refusal) {
      refusals.merge(refusal.getId(), refusal.getAttempt(), Math::max);
      storeRefusal(keys, refusal.getId());
    }

    private void storeRefusal(MetaKeys owner, CommitId id) {
      Refusal row = Refusal.newBuilder().setId(id).setAttempt(refusedUpTo(id)).build();
      batch.put(Column.META, owner.refusal(id), row.toByteArray());
    }

    /** Looks once a minute or so, at entries that every replica picks alike. */
    private void expireRefusals() {
      long period = Attempt.ADMISSION_WINDOW / 5;
      if (next.getClosed() / period == progress.getClosed() / period) {
        return;
      }
      for (CommitId id : List.copyOf(refusals.keySet())) {
        if (id.getSent() + Attempt.ADMISSION_WINDOW < next.getClosed()) {
          refusals.remove(id);
          batch.delete(Column.META, keys.refusal(id));
        }
      }
    }

    private void upkeep(Upkeep upkeep) {
      switch (upkeep.getKindCase()) {
        case REWRITE -> rewrite(upkeep.getRewrite());
        case LAYER -> setLayer(upkeep.getLayer());
        case HORIZON -> raiseHorizon(upkeep.getHorizon());
        case SPLIT -> split(upkeep.getSplit().getChild());
        case STAGING -> stages.apply(upkeep.getStaging(), next.getClosed(), batch);
        case DRAIN ->
            stages.drain(
                batch,
                (stage, records) ->
                    store(
                        stage.getLayer(),
                        Attempt.nobodys(stage.getId()),
                        stage.getStamp(),
                        records));
        case CLOSE, KIND_NOT_SET -> {}
      }
    }

    private void rewrite(Rewrite rewrite) {
      int layer = rewrite.getLayer();
      if (admits(rewrite) && rewrite.getPieceOf() != 0) {
        commit(
            layer,
            Attempt.nobodys(rewrite.getEpoch()),
            rewrite.getPieceOf(),
            rewrite.getPutsList());
      } else if (admits(rewrite)) {
        freedBytes += rewrite.getFreedBytes();
        rewrite.getRemovalsList().forEach(gone -> StoredValues.remove(batch, layer, gone));
        rewrite.getPutsList().forEach(put -> StoredValues.put(batch, layer, put, put.getStamp()));
      }
    }

    private void setLayer(LayerState told) {
      int layer = told.getLayer();
      LayerState state = LayerHolds.next(layer(layer), told);
      boolean forgotten = state.getLife() == LayerState.Life.FORGOTTEN;
      if (state.getEpoch() < layer(layer).getEpoch()
          || (forgotten && layer(layer).getLife() != LayerState.Life.DROPPED)) {
        return;
      }
      if (forgotten
          || (state.getLife() == LayerState.Life.LIVE
              && state.getEpoch() == 0
              && !state.hasHold())) {
        layers.remove(layer);
        batch.delete(Column.META, keys.layer(layer));
        return;
      }
      layers.put(layer, state);
      batch.put(Column.META, keys.layer(layer), state.toByteArray());
      long from = Math.max(next.getShard().getFrom(), Keys.firstPosition(layer));
      long to = Math.min(next.getShard().getTo(), Keys.firstPosition(layer + 1));
      if (state.getLife() == LayerState.Life.DROPPED && from < to) {
        KeyRange.ofRecords(from, to).forEach(this::erase);
        stages.erase(layer, batch);
      }
    }

    private void erase(KeyRange range) {
      freedBytes += store.approximateBytes(range);
      batch.clear(range);
    }

    private void raiseHorizon(Horizon horizon) {
      Horizon.Builder raised = next.getHorizonBuilder();
      raised.setReads(Math.max(raised.getReads(), horizon.getReads()));
      raised.setCatalogVersion(Math.max(raised.getCatalogVersion(), horizon.getCatalogVersion()));
      if (horizon.getPruned() > 0 && horizon.getPruned() >= raised.getPruned()) {
        raised.setPruned(horizon.getPruned());
        raised.setHolds(horizon.getHolds()).setScanDue(horizon.getScanDue());
      }
      if (horizon.getJournal() > raised.getJournal()) {
        byte[] from = keys.journal(raised.getJournal());
        batch.clear(new KeyRange(Column.META, from, keys.journal(horizon.getJournal())));
        raised.setJournal(horizon.getJournal());
      }
    }

    /** No record moves, since both shards share the store. The journal stays with the parent. */
    private void split(Shard proposed) {
      Shard child = proposed.toBuilder().setBornAt(next.getClosed()).build();
      MetaKeys childKeys = new MetaKeys(child.getId());
      // Any that was opened since the leader looked.
      stages.abandonAll(0, batch);
      found(batch, next.build().toBuilder().setShard(child));
      refusals.keySet().forEach(id -> storeRefusal(childKeys, id));
      for (LayerState state : List.copyOf(layers.values())) {
        int layer = state.getLayer();
        if (Keys.firstPosition(layer + 1) > child.getFrom()) {
          batch.put(Column.META, childKeys.layer(layer), state.toByteArray());
        }
        if (Keys.firstPosition(layer) >= child.getFrom()) {
          layers.remove(layer);
          batch.delete(Column.META, keys.layer(layer));
        }
      }
      next.getShardBuilder().setTo(child.getFrom());
      children.add(child);
    }
  }

  boolean admits(Rewrite rewrite) {
    LayerState state = layer(rewrite.getLayer());
    boolean current =
        rewrite.getPieceOf() == 0
            ? rewrite.getEpoch() >= state.getEpoch()
            : LayerHolds.admitsPiece(state, rewrite);
    return current && state.getLife() != LayerState.Life.DROPPED;
  }
}
