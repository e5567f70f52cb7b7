package org.branchgraph.core.shard.state;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.EraEnd;
import org.branchgraph.core.shard.Horizon;
import org.branchgraph.core.shard.LayerHold;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.PackedPuts;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ShardLoad;
import org.branchgraph.core.shard.SharedCommitList;
import org.branchgraph.core.shard.Stage;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** What all replicas of a shard agree on, and how a log entry changes it. */
public final class ShardState {
  public final Prepares prepares;
  public final Stages stages;
  public final Activity activity;
  public final SharedCommits shared;
  public final LoadRuns runs;

  private final Store store;
  private final MetaKeys keys;
  private final ClusterVersion spoken;
  private final CommitIndexer indexer;
  private final LongSupplier closedOutsideLog;
  private final Map<CommitId, Integer> refusals = new LinkedHashMap<>();
  private final Int2ObjectMap<LayerState> layers = new Int2ObjectOpenHashMap<>();
  private Progress progress = Progress.getDefaultInstance();

  public final FreedSpace freed;

  public long commitsApplied;

  /** Runs for each commit that is no job's own. Clients wait for followers too. */
  public Runnable onUserCommit = () -> {};

  public ShardState(
      Store store,
      MetaKeys keys,
      Locks locks,
      ClusterVersion spoken,
      LongSupplier closedOutsideLog) {
    this.closedOutsideLog = closedOutsideLog;
    this.store = store;
    this.keys = keys;
    this.spoken = spoken;
    indexer = new CommitIndexer(keys);
    prepares = new Prepares(locks);
    stages = new Stages(store, keys, prepares);
    activity = new Activity(store, keys);
    shared = new SharedCommits(keys);
    freed = new FreedSpace(store);
    runs = new LoadRuns(store, keys, freed);
  }

  public static void found(Batch batch, Progress.Builder start) {
    start.setAppliedIndex(Replication.FOUNDING_INDEX).setIndexedSince(start.getIndexedSince());
    byte[] key = new MetaKeys(start.getShard().getId()).progress();
    batch.put(Column.META, key, start.build().toByteArray());
  }

  public static boolean holds(Shard shard, long position) {
    return position >= shard.getFrom() && position < shard.getTo();
  }

  public static List<KeyRange> ranges(Shard shard) {
    return List.of(
        KeyRange.ofGroup(shard.getId()),
        KeyRange.ofPositions(Column.GRAPH, shard.getFrom(), shard.getTo()),
        KeyRange.ofPositions(Column.CONTENT, shard.getFrom(), shard.getTo()));
  }

  public void load() {
    forget();
    byte[] stored = store.get(Column.META, keys.progress());
    if (stored != null) {
      progress = Protos.parse(Progress.parser(), stored);
      spoken.requireKnown(progress.getVersion());
      each(MetaKeys.PREPARED, Prepared.parser(), prepares::add);
      each(MetaKeys.STAGE, Stage.parser(), stages::load);
      each(MetaKeys.REFUSAL, Refusal.parser(), row -> refusals.put(row.getId(), row.getAttempt()));
      each(MetaKeys.LAYER, LayerState.parser(), row -> layers.put(row.getLayer(), row));
      each(MetaKeys.SHARED, SharedCommitList.parser(), shared::load);
      each(MetaKeys.NAMED_RUN, LoadRun.parser(), runs::load);
      activity.load();
      store.noteShardBound(progress.getShard().getFrom());
      store.noteShardBound(progress.getShard().getTo());
    }
  }

  /** Leaves a state that holds no position, and so serves nothing. */
  public void forget() {
    progress = Progress.getDefaultInstance();
    prepares.clear();
    stages.clear();
    refusals.clear();
    layers.clear();
    shared.clear();
    runs.clear();
  }

  public Progress progress() {
    return progress;
  }

  /** Nothing more commits up to this stamp, except what is prepared already. */
  public long closed() {
    return Math.max(progress.getClosed(), closedOutsideLog.getAsLong());
  }

  /** The last attempt of the commit that is refused, or 0. */
  public int refusedUpTo(CommitId id) {
    return refusals.isEmpty() ? 0 : refusals.getOrDefault(id, 0);
  }

  public LayerState layer(int layer) {
    return layers.getOrDefault(layer, LayerState.getDefaultInstance());
  }

  public List<LayerState> layers() {
    return List.copyOf(layers.values());
  }

  /** The stamp up to which the store holds all of the layer; for layer 0, of every layer. */
  public long safe(int layer) {
    return Longs.min(closed(), readableUntil(layer), prepares.below(layer));
  }

  /** The layers that a hold or an undecided commit keeps below the stamp, each with its own. */
  public Map<Integer, Long> heldBelow(long stamp) {
    Map<Integer, Long> held = new TreeMap<>();
    for (int layer : Sets.union(layers.keySet(), prepares.layers())) {
      long whole = Math.min(readableUntil(layer), prepares.below(layer));
      if (whole < stamp) {
        held.put(layer, whole);
      }
    }
    return held;
  }

  private long readableUntil(int layer) {
    return layer == 0 && !layers.isEmpty()
        ? layers.values().stream()
            .mapToLong(LayerHolds::readableUntil)
            .reduce(Long.MAX_VALUE, Math::min)
        : LayerHolds.readableUntil(layer(layer));
  }

  /**
   * Applies an entry, leaving its writes in the batch, and returns the shards that it split off.
   */
  public List<Shard> apply(long index, Entry entry, Batch batch) {
    Application application = new Application(index, entry, batch);
    for (int i = 0; i < entry.getCommandsCount(); i++) {
      application.run(entry.getCommands(i));
    }
    application.finish();
    return application.children;
  }

  /** Halts the node. A replica that skipped what its peers apply would differ from them. */
  private static AssertionError ofLaterRelease() {
    return new AssertionError("a log entry of a later release");
  }

  private <M> void each(char kind, Parser<M> parser, Consumer<M> consumer) {
    store.forEachValue(keys.all(kind), value -> consumer.accept(Protos.parse(parser, value)));
  }

  /** The applying of one entry. */
  private final class Application {
    private final Batch batch;
    private final JournalWriter journal;
    private final List<Shard> children = new ArrayList<>(0);
    private final Progress.Builder next;

    Application(long index, Entry entry, Batch batch) {
      Invariants.check(
          index > progress.getAppliedIndex() && entry.getClosed() >= progress.getClosed(),
          "entries are applied in order, and never open a stamp again");
      Invariants.check(
          entry.getCeiling() >= entry.getClosed(), "what is closed is under the ceiling");
      this.batch = batch;
      journal = new JournalWriter(entry.getCommandsCount());
      next =
          progress.toBuilder()
              .setAppliedIndex(index)
              .setClosed(entry.getClosed())
              .setCeiling(entry.getCeiling())
              .setMayRest(entry.getMayRest());
      if (!next.hasIndexedSince()) {
        next.setIndexedSince(progress.getClosed());
      }
      if (Journal.isAhead(entry)) {
        journal.setAhead(entry.getAhead());
      }
      if (entry.getEra() != 0) {
        noteEndOfEra(entry);
        next.setEra(entry.getEra()).setEraStart(Math.min(progress.getCeiling(), entry.getClosed()));
        next.setLastCommit(next.hasLastCommit() ? next.getLastCommit() : next.getEraStart());
        if (next.getLastCommit() > next.getInherited()) {
          next.setInherited(next.getLastCommit()).setInheritedEra(progress.getEra());
        }
      }
    }

    /** What a revival has lost is on record already. */
    private void noteEndOfEra(Entry entry) {
      if (next.getVersion() >= ClusterVersion.SINCE_0_4_1
          && !next.getRevived()
          && !entry.getEraUncompared()) {
        long closed = progress.getClosed();
        next.setFormerEra(
            EraEnd.newBuilder()
                .setDoubted(entry.getEraDoubted())
                .setClosed(closed)
                .setNextClosed(next.getClosed())
                .setSafe(Math.min(closed, prepares.below(0))));
      }
      next.clearRevived();
    }

    void run(Command command) {
      switch (command.getKindCase()) {
        case COMMIT -> {
          requireNew(command.getCommit().getStamp());
          noteStamp(command.getCommit().getLayer(), command.getCommit().getStamp());
          commitWhole(Writes.upgraded(command.getCommit()));
        }
        case PREPARE -> prepare(command.getPrepare());
        case DECISION -> decide(command.getDecision());
        case REFUSAL -> refuse(command.getRefusal());
        case ADMIN_COMMAND -> adminCommand(command.getAdminCommand());
        case KIND_NOT_SET -> throw ofLaterRelease();
      }
    }

    void finish() {
      expireRefusals();
      stages.expire(next.getClosed(), batch);
      if (!journal.isEmpty()) {
        batch.put(Column.META, keys.journal(next.getClosed()), journal.finish());
      }
      progress = next.build();
      batch.put(Column.META, keys.progress(), progress.toByteArray());
    }

    /** It counts on the shard that stamped it. */
    private void commitWhole(Commit commit) {
      if (Stamps.isIssuedBy(commit.getStamp(), keys.shard())) {
        activity.written(commit.getLayer(), commit.getStamp(), true, batch);
      }
      commit(commit);
    }

    /** No shard stamps a job's commit, so it counts on the layer's first. */
    private void countIfDecided(LayerState state) {
      int layer = state.getLayer();
      LayerHold hold = state.getHold();
      if (hold.getPhase() == LayerHold.Phase.DECIDED
          && !hold.equals(layer(layer).getHold())
          && holds(next.getShard(), Keys.firstPosition(layer))) {
        activity.written(layer, hold.getReadableUntil() + 1, true, batch);
      }
    }

    private void commit(Commit commit) {
      stages.commit(commit.getStage(), commit.getStamp(), batch);
      stages.written(commit.getLayer(), commit.getRecords(), batch);
      store(commit);
    }

    private void store(Commit commit) {
      int layer = commit.getLayer();
      long stamp = commit.getStamp();
      indexer.add(commit, journal, next.getClosed(), batch);
      activity.written(layer, stamp, false, batch);
      commitsApplied++;
      if (commit.getAuthor() != 0) {
        onUserCommit.run();
      }
      long noted = -1;
      for (PageCursor write = PageCursor.of(commit.getRecords()); write.valid(); write.next()) {
        batch.put(Column.GRAPH, write.storedKey(layer, stamp), StoredValues.of(write));
        if (write.hash() != noted) {
          noted = write.hash();
          Invariants.check(
              holds(next.getShard(), Keys.firstPosition(layer) | noted),
              "a commit writes only to its own shard");
          journal.addPosition(Keys.firstPosition(layer) | noted);
        }
      }
      for (int i = 0; i < commit.getContentsCount(); i++) {
        Version content = commit.getContents(i);
        byte[] key = Keys.stored(layer, content.getKey(), stamp);
        if (content.getContentIsPacked()) {
          batch.putPacked(key, content.getContent().toByteArray());
        } else {
          batch.put(Column.CONTENT, key, content.getContent().toByteArray());
        }
      }
    }

    /** A piece of a job's large commit, about which no client will ask. */
    private static Commit.Builder piece(int layer, long job, long stamp) {
      return Commit.newBuilder().setLayer(layer).setClient(job).setStamp(stamp);
    }

    /** A prepare counts, and not its decision, which is logged after the client has its answer. */
    private void noteStamp(int layer, long stamp) {
      next.setLastCommit(Math.max(next.getLastCommit(), stamp));
      journal.noteStamp(layer, stamp);
    }

    private void requireNew(long stamp) {
      Invariants.check(
          stamp > progress.getClosed() && stamp <= next.getClosed(),
          "a commit or prepare is stamped between its entry and the one before");
    }

    private void prepare(Prepared prepared) {
      requireNew(prepared.getStamp());
      noteStamp(prepared.getRequest().getLayer(), prepared.getStamp());
      prepares.add(prepared);
      CommitAttempt attempt = CommitAttempt.of(prepared.getRequest());
      batch.put(Column.META, keys.prepared(attempt), prepared.toByteArray());
    }

    private void decide(Decision decision) {
      CommitAttempt attempt = new CommitAttempt(decision.getId(), decision.getAttempt());
      Prepared decided = prepares.remove(attempt);
      if (decided == null) {
        return;
      }
      batch.delete(Column.META, keys.prepared(attempt));
      if (decision.getStamp() != 0) {
        Invariants.check(
            decision.getStamp() >= decided.getStamp() && decision.getStamp() <= next.getClosed(),
            "a prepare commits at or above its stamp, and its decision's entry closes that");
        if (decided.getStamp() <= next.getEraStart()) {
          // It may have been acknowledged in the former era, at another shard's higher stamp.
          next.setEraStart(Math.max(next.getEraStart(), decision.getStamp()));
        }

        if (next.getVersion() >= ClusterVersion.SINCE_0_4_1) {
          shared.note(decided.getRequest(), decision.getStamp(), next.getEraStart(), batch);
        }

        commitWhole(
            Writes.commitOf(decided.getRequest(), decision.getStamp(), decision.getSumsList()));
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
      long period = CommitAttempt.ADMISSION_WINDOW / 5;
      if (next.getClosed() / period == progress.getClosed() / period) {
        return;
      }
      for (CommitId id : List.copyOf(refusals.keySet())) {
        if (id.getSent() + CommitAttempt.ADMISSION_WINDOW < next.getClosed()) {
          refusals.remove(id);
          batch.delete(Column.META, keys.refusal(id));
        }
      }
    }

    private void adminCommand(AdminCommand adminCommand) {
      switch (adminCommand.getKindCase()) {
        case REWRITE -> rewrite(adminCommand.getRewrite());
        case LAYER -> setLayer(adminCommand.getLayer());
        case HORIZON -> raiseHorizon(adminCommand.getHorizon());
        case SPLIT -> split(adminCommand.getSplit().getChild());
        case STAGING -> stages.apply(adminCommand.getStaging(), next.getClosed(), batch);
        case DRAIN ->
            stages.drain(
                batch,
                (stage, writes) ->
                    store(
                        writes
                            .addTo(piece(stage.getLayer(), stage.getId(), stage.getStamp()))
                            .build()));
        case SENT -> {
          if (next.getSent() >= adminCommand.getSent().getExpected()) {
            next.setSent(Math.max(next.getSent(), adminCommand.getSent().getStamp()));
          }
        }
        case VERSION -> {
          spoken.requireKnown(adminCommand.getVersion());
          next.setVersion(Math.max(next.getVersion(), adminCommand.getVersion()));
        }
        case ENROLMENT -> {
          if (adminCommand.getEnrolment().getSince() >= next.getEnrolment().getSince()) {
            next.setEnrolment(adminCommand.getEnrolment());
          }
        }
        case LOAD -> advanceLoad(adminCommand.getLoad());
        case CLOSE -> {}
        case KIND_NOT_SET -> throw ofLaterRelease();
      }
    }

    private void advanceLoad(LoadCommand command) {
      int layer = command.getLayer();
      ShardLoad before = layer(layer).getLoad();
      ShardLoad after = runs.apply(command, layer(layer), next, batch);
      if (after.equals(before)) {
        return;
      }
      setLoad(layer, after);
      if (after.getShownEpoch() != before.getShownEpoch()) {
        long stamp = after.getShownAt();
        noteStamp(layer, stamp);
        next.setLoadedAt(Math.max(next.getLoadedAt(), stamp));
        activity.written(layer, stamp, holds(next.getShard(), Keys.firstPosition(layer)), batch);
        // As a stage's, its keys are too many to be listed.
        Commit.Builder commit = piece(layer, after.getEpoch(), stamp).setStage(after.getEpoch());
        store(commit.setAuthor(command.getAuthor()).setMessage(command.getMessage()).build());
      }
    }

    private void setLoad(int layer, ShardLoad load) {
      layers.put(layer, layer(layer).toBuilder().setLayer(layer).setLoad(load).build());
      batch.put(Column.META, keys.layer(layer), layer(layer).toByteArray());
    }

    private void rewrite(Rewrite rewrite) {
      int layer = rewrite.getLayer();
      if (admits(rewrite) && rewrite.getPieceOf() != 0) {
        noteStamp(layer, rewrite.getPieceOf());
        Commit.Builder piece =
            piece(layer, rewrite.getEpoch(), rewrite.getPieceOf())
                .setStage(rewrite.getStage())
                .setAuthor(rewrite.getAuthor())
                .setMessage(rewrite.getMessage());
        commit(Writes.of(rewrite.getPutsList()).addTo(piece).build());
      } else if (admits(rewrite)) {
        if (layer(layer).getLoad().getIntact()) {
          setLoad(layer, layer(layer).getLoad().toBuilder().clearIntact().build());
        }
        freed.add(rewrite.getFreedBytes());
        rewrite.getRemovalsList().forEach(gone -> StoredValues.remove(batch, layer, gone));
        rewrite.getPutsList().forEach(put -> StoredValues.put(batch, layer, put, put.getStamp()));
        PackedPuts.store(rewrite, batch);
      }
    }

    private void setLayer(LayerState told) {
      int layer = told.getLayer();
      LayerState state = LayerHolds.next(layer(layer), told, next.getVersion());
      boolean forgotten = state.getLife() == LayerState.Life.FORGOTTEN;
      if (state.getEpoch() < layer(layer).getEpoch()
          || (forgotten && layer(layer).getLife() != LayerState.Life.DROPPED)) {
        return;
      }
      if (forgotten) {
        next.setForgottenIn(Math.max(next.getForgottenIn(), told.getKnownIn()));
      }
      if (forgotten
          || (state.getLife() == LayerState.Life.LIVE
              && state.getEpoch() == 0
              && !state.hasHold()
              && !state.hasLoad())) {
        layers.remove(layer);
        batch.delete(Column.META, keys.layer(layer));
        return;
      }
      countIfDecided(state);
      layers.put(layer, state);
      batch.put(Column.META, keys.layer(layer), state.toByteArray());
      long from = Math.max(next.getShard().getFrom(), Keys.firstPosition(layer));
      long to = Math.min(next.getShard().getTo(), Keys.firstPosition(layer + 1));
      if (state.getLife() == LayerState.Life.DROPPED && from < to) {
        freed.noteErased(from, to);
        KeyRange.ofRecords(from, to).forEach(batch::clear);
        stages.erase(layer, batch);
        runs.erase(state, batch);
        activity.erase(layer, batch);
      }
    }

    private void raiseHorizon(Horizon horizon) {
      next.setForgottenIn(Math.max(next.getForgottenIn(), horizon.getGivenUpIn()));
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
        indexer.forget(raised.getJournal(), horizon.getJournal(), batch);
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
          runs.copy(state, childKeys, batch);
        }
        if (Keys.firstPosition(layer) >= child.getFrom()) {
          runs.erase(state, batch);
          layers.remove(layer);
          batch.delete(Column.META, keys.layer(layer));
        }
      }
      activity.split(child.getFrom(), childKeys, batch);
      next.getShardBuilder().setTo(child.getFrom());
      children.add(child);
    }
  }

  public boolean admits(Rewrite rewrite) {
    LayerState state = layer(rewrite.getLayer());
    boolean current =
        rewrite.getPieceOf() == 0
            ? rewrite.getEpoch() >= state.getEpoch()
            : LayerHolds.admitsPiece(state, rewrite);
    return current && state.getLife() != LayerState.Life.DROPPED;
  }
}
