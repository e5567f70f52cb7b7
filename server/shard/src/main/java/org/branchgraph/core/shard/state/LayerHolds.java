package org.branchgraph.core.shard.state;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import org.branchgraph.api.LoadMessages;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.LayerHold;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ShardLoad;

/**
 * The rules of a {@link LayerHold}, under which one commit of any size is written in pieces. A hold
 * is like a prepare on the whole layer, whose writes and decision are kept elsewhere.
 */
public final class LayerHolds {
  private LayerHolds() {}

  /**
   * What a layer's state becomes when it is told another. Holds only move forward, so a message
   * that is late or repeated does nothing, and they outlast the branch's deletion.
   */
  static LayerState next(LayerState state, LayerState told, int version) {
    if (!told.hasHold()) {
      LayerState.Builder next =
          told.toBuilder()
              .setWritersChangedIn(
                  Math.max(state.getWritersChangedIn(), told.getWritersChangedIn()));
      if (state.hasLoad()) {
        next.setLoad(state.getLoad());
      }
      return (state.hasHold() ? next.setHold(state.getHold()) : next).build();
    }
    LayerHold old = state.getHold();
    LayerHold.Builder hold = told.getHold().toBuilder();
    if (hold.getPhase() == LayerHold.Phase.SEALED) {
      hold.setReadableUntil(told.getSince());
    }
    if (hold.getPhase() == LayerHold.Phase.DECIDED && version >= ClusterVersion.SINCE_0_5_0) {
      hold.setDecidedEpoch(hold.getEpoch()).setDecidedAt(hold.getReadableUntil() + 1);
    } else {
      hold.setDecidedEpoch(old.getDecidedEpoch()).setDecidedAt(old.getDecidedAt());
    }
    boolean later =
        hold.getEpoch() == old.getEpoch()
            ? hold.getPhaseValue() > old.getPhaseValue()
            : hold.getEpoch() > old.getEpoch();
    return state.toBuilder().setLayer(told.getLayer()).setHold(later ? hold.build() : old).build();
  }

  /** The stamp above which the layer may have part of a commit. */
  public static long readableUntil(LayerState state) {
    long until = state.getHold().getReadableUntil();
    long besideLoad = isLoading(state) ? state.getLoad().getReadableUntil() : Long.MAX_VALUE;
    return until == 0 ? besideLoad : Math.min(until, besideLoad);
  }

  public static void requireReadable(LayerState state, long stamp) {
    if (stamp > readableUntil(state)) {
      throw held(state);
    }
  }

  public static boolean isHeld(LayerState state) {
    return isLoading(state)
        || (state.hasHold() && state.getHold().getPhase() != LayerHold.Phase.RELEASED);
  }

  /** Nobody ends the load of a layer that has been erased. */
  public static boolean isLoading(LayerState state) {
    return state.getLoad().getPhase() != ShardLoad.Phase.ENDED
        && state.getLife() != LayerState.Life.DROPPED;
  }

  public static void requireWritable(LayerState state) {
    if (isHeld(state)) {
      throw held(state);
    }
  }

  /** A merge must not go on beside a load, whose undoing would erase its pieces. */
  public static void requireRoomFor(LayerState told, LayerState state) {
    if (isLoading(state) && told.getHold().getPhase() != LayerHold.Phase.RELEASED) {
      throw held(state);
    }
  }

  static boolean admitsPiece(LayerState state, Rewrite piece) {
    LayerHold hold = state.getHold();
    return hold.getEpoch() == piece.getEpoch() && hold.getPhase() == LayerHold.Phase.DECIDED;
  }

  private static Failure held(LayerState state) {
    return LOCKED.because(
        isLoading(state)
            ? LoadMessages.HELD
                + "; wait for its end, or undo it with `branchgraph import --abandon`"
            : "a large merge is being written to the branch; try again shortly");
  }
}
