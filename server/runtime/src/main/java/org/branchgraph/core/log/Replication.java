package org.branchgraph.core.log;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.branchgraph.core.runtime.Lane;

/** A node's replicated logs. Thread-safe. */
public interface Replication {
  /** The index at which a new group's log starts, so that later members must take a snapshot. */
  long FOUNDING_INDEX = 10;

  /**
   * Starts this node's member of a group; the machine is then driven on the given lane, from which
   * this is called. If the node has no log for the group, then a machine at {@link #FOUNDING_INDEX}
   * (its state already flushed) founds the group with its {@link StateMachine#founders}, and one at
   * index 0 waits to be added and sent a snapshot. A machine at the start of a later {@linkplain
   * Epochs epoch} founds the group too.
   */
  ReplicatedLog open(int group, Member self, Lane lane, StateMachine machine);

  /**
   * For a group that has lost its majority for good: stops this node's member, and applies the rest
   * of its log, since the lost members may have committed that. Waits, on the member's lane.
   */
  void applyWholeLog(int group, StateMachine machine);

  /**
   * Shows the entries of this node's log that the machine has not applied, committed or not, and
   * changes nothing. Call it on the member's lane.
   */
  void forEachUnapplied(int group, StateMachine machine, Consumer<byte[]> reader);

  /** Of the last entry in this node's log. Call it on the member's lane. */
  long lastTerm(int group);

  /** Every member that a current catalog expects here is open, so no other log will be used. */
  void noteAllOpen();

  /** Whether the folder cannot be shown to be current, as after a boot, and has yet to catch up. */
  boolean mayBeOld();

  /**
   * Makes every earlier copy of the folder one that {@link #mayBeOld}, which a change to the store
   * alone does not. Waits for the disk, in a fiber of that lane.
   */
  void outdateEarlierCopies(Lane lane);

  /** The groups that have members here while the folder {@link #mayBeOld}. */
  List<Integer> doubted();

  /** By group, the silent voters without whose answers the members of such a folder cannot vote. */
  Map<Integer, List<Member>> awaitedVoters();

  /** How long a sync of the log takes at present. */
  long syncMillis(long nowNanos);

  /** Whether the folder is known to lack writes that it once had, and has yet to catch up. */
  boolean isKnownOld();

  /** An operator gives up what that node holds of the groups, until this one's next start. */
  void declareLost(String node, IntPredicate groups);

  /** The groups of which this node has lately given up a snapshot, for lack of room. */
  List<Integer> withoutRoom(long nowNanos);
}
