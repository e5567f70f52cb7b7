package org.branchgraph.core.shard.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.ProgressOrBuilder;
import org.branchgraph.core.shard.ShardLoad;
import org.branchgraph.core.shard.ShardLoad.Phase;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** The runs that a shard's open loads have named, and how a {@link LoadCommand} changes a load. */
public final class LoadRuns {
  private final Store store;
  private final MetaKeys keys;
  private final FreedSpace freed;
  private final ListMultimap<Integer, LoadRun> named = ArrayListMultimap.create();
  private final Set<Long> ids = new HashSet<>();

  LoadRuns(Store store, MetaKeys keys, FreedSpace freed) {
    this.freed = freed;
    this.store = store;
    this.keys = keys;
  }

  /** The positions of the layer that the shard holds. */
  public static LoadRun wholeOf(Shard shard, int layer) {
    long from = Math.max(shard.getFrom(), Keys.firstPosition(layer));
    long to = Math.min(shard.getTo(), Keys.firstPosition(layer + 1));
    return LoadRun.newBuilder().setLayer(layer).setFrom(from).setTo(Math.max(from, to)).build();
  }

  public List<LoadRun> of(int layer) {
    return List.copyOf(named.get(layer));
  }

  public boolean isNamed(LoadRun run) {
    return ids.contains(run.getId());
  }

  public boolean sealsWithoutRows(LoadCommand command, LayerState state, Shard shard) {
    return seals(command, state.getLoad())
        && named.get(command.getLayer()).stream()
            .anyMatch(run -> isLacking(store, keys, shard, run));
  }

  private boolean seals(LoadCommand command, ShardLoad load) {
    return command.getStep() == LoadCommand.Step.SEAL
        && command.getEpoch() == load.getEpoch()
        && load.getPhase() == Phase.OPEN
        && named.get(command.getLayer()).size() == command.getRuns();
  }

  void load(LoadRun run) {
    if (ids.add(run.getId())) {
      named.put(run.getLayer(), run);
    }
  }

  void clear() {
    named.clear();
    ids.clear();
  }

  /** Returns what the layer's load becomes. */
  ShardLoad apply(LoadCommand command, LayerState state, ProgressOrBuilder progress, Batch batch) {
    Shard shard = progress.getShard();
    ShardLoad load = state.getLoad();
    if (state.getLife() == LayerState.Life.DROPPED || command.getEpoch() < load.getEpoch()) {
      return load;
    }
    ShardLoad.Builder next = load.toBuilder().setEpoch(command.getEpoch());
    if (command.getEpoch() > load.getEpoch()) {
      if (command.getStep() == LoadCommand.Step.HOLD && !LayerHolds.isHeld(state)) {
        return next.setPhase(Phase.HELD).setReadableUntil(command.getReadableUntil()).build();
      }
      // An undoing that has overtaken its hold leaves the epoch, and so fences the hold out.
      boolean fences = command.getStep() == LoadCommand.Step.UNDO && load.getPhase() == Phase.ENDED;
      return fences ? next.build() : load;
    }
    switch (command.getStep()) {
      case OPEN -> {
        if (load.getPhase() == Phase.HELD) {
          next.setPhase(Phase.OPEN).setReadableUntil(command.getReadableUntil());
        }
      }
      case INGEST -> {
        LoadRun run = command.getRun();
        if (load.getPhase() == Phase.OPEN
            && ShardState.holds(shard, run.getFrom())
            && ShardState.holds(shard, run.getTo() - 1)) {
          load(run);
          batch.put(Column.META, keys.namedRun(run.getLayer(), run.getId()), run.toByteArray());
        }
      }
      case SEAL -> {
        if (seals(command, load)) {
          erase(state, batch);
          next.setPhase(Phase.SEALED);
        }
      }
      case SHOW -> {
        if (load.getPhase() == Phase.SEALED) {
          next.setIntact(progress.getVersion() >= ClusterVersion.SINCE_0_7_0);
          next.setShownEpoch(load.getEpoch()).setShownAt(load.getReadableUntil() + 1);
          next.setPhase(Phase.ENDED).clearReadableUntil();
        }
      }
      case UNDO -> {
        if (load.getPhase() == Phase.OPEN || load.getPhase() == Phase.SEALED) {
          LoadRun whole = wholeOf(shard, command.getLayer());
          freed.noteErased(whole.getFrom(), whole.getTo());
          eraseRows(whole, batch);
        }
        erase(state, batch);
        next.setPhase(Phase.ENDED).clearReadableUntil();
      }
      case ASK, RECALL, HOLD, UNRECOGNIZED -> {}
    }
    return next.build();
  }

  /** A split may have left all of a run to the other half. Safe on a worker. */
  public static boolean isLacking(Store store, MetaKeys keys, Shard shard, LoadRun run) {
    return run.getFrom() < shard.getTo()
        && run.getTo() > shard.getFrom()
        && store.get(Column.META, keys.storedRun(run.getLayer(), run.getId())) == null;
  }

  /** Before a load opens, the layer has only records of root that are no links. It adds none. */
  private static void eraseRows(LoadRun whole, Batch batch) {
    int layer = whole.getLayer();
    long root = Keys.position(layer, Keys.header(Keys.ROOT));
    KeyRange own = Spans.stored(layer, Spans.entity(Keys.ROOT, Part.HEADER, Part.MERGED));
    KeyRange links = Spans.stored(layer, Spans.entity(Keys.ROOT, Part.OUT, Part.IN));
    for (KeyRange all : KeyRange.ofRecords(whole.getFrom(), whole.getTo())) {
      if (root < whole.getFrom() || root >= whole.getTo()) {
        batch.clear(all);
      } else {
        batch.clear(new KeyRange(all.column(), all.from(), own.from()));
        batch.clear(new KeyRange(all.column(), links.from(), links.to()));
        batch.clear(new KeyRange(all.column(), own.to(), all.to()));
      }
    }
  }

  /** Forgets the layer's runs. */
  void erase(LayerState state, Batch batch) {
    if (state.getLoad().getPhase() == Phase.OPEN) {
      named.removeAll(state.getLayer()).forEach(run -> ids.remove(run.getId()));
      batch.clear(keys.namedRuns(state.getLayer()));
      batch.clear(keys.storedRuns(state.getLayer()));
    }
  }

  /** For a shard that is split off. */
  void copy(LayerState state, MetaKeys child, Batch batch) {
    int layer = state.getLayer();
    if (state.getLoad().getPhase() != Phase.OPEN) {
      return;
    }
    for (LoadRun run : named.get(layer)) {
      batch.put(Column.META, child.namedRun(layer, run.getId()), run.toByteArray());
    }
    try (Cursor mark = store.scan(keys.storedRuns(layer))) {
      for (; mark.valid(); mark.next()) {
        byte[] key = mark.key();
        byte[] run = Arrays.copyOfRange(key, key.length - Long.BYTES, key.length);
        batch.put(Column.META, child.storedRun(layer, Longs.fromByteArray(run)), mark.value());
      }
    }
  }
}
