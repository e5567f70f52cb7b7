package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.CONDITION_FAILED;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.STILL_LINKED;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Query;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** A transaction that remembers what it sent and what it got. */
final class Recorded implements Edits {
  enum Level {
    /** As in the clients' {@code run}: its snapshot may move forward. */
    STRONG,
    /** Strong, and the first read fixes the snapshot. */
    STEADY,
    WEAK,
    PAST;

    boolean isStrong() {
      return this == STRONG || this == STEADY;
    }
  }

  /** When the program asks for a strong snapshot's stamp. */
  private enum Look {
    NEVER,
    WHILE_OPEN,
    /** Its client foresees that, and tells the commit. */
    AFTER_END,
    UNFORESEEN
  }

  /** An answer, given after so many of the transaction's own edits. */
  record Reading(Query<?> query, Object answer, int editsBefore) {}

  final int user;
  final SimBranch branch;
  final Level level;
  final long beganMillis;
  final List<Edit> edits = new ArrayList<>();
  final List<Reading> readings = new ArrayList<>();

  /** The last one that a read was answered at. */
  long snapshot;

  /** The last stamp that a node has confirmed for its strong snapshot, or 0. */
  long confirmed;

  /** 0 unless it is known to have committed. */
  long stamp;

  long acknowledgedMillis = Long.MAX_VALUE;
  long snapshotAgeMillis;
  long answeredMillis;
  boolean commitSent;
  boolean inDoubt;

  /** What its commit was refused with, if that says something about the graph. */
  @Nullable ErrorCode refusal;

  long refusedMillis;

  private final World world;
  private final SimTransaction tx;
  private final Look look;

  Recorded(World world, int user, SimBranch branch, Level level, SimTransaction tx) {
    this.world = world;
    this.user = user;
    this.branch = branch;
    this.level = level;
    this.tx = tx;
    beganMillis = world.millis();
    look = level.isStrong() && world.chance(0.6) ? world.pick(List.of(Look.values())) : Look.NEVER;
    if (look == Look.AFTER_END) {
      tx.showSnapshotAfterEnd();
    }
  }

  @Override
  public void edit(Edit edit) {
    edits.add(edit);
    tx.edit(edit);
  }

  <T> T read(Query<T> query) {
    T answer = query.ask().apply(tx);
    readings.add(new Reading(query, answer, edits.size()));
    snapshot = tx.readsHoldAt();
    snapshotAgeMillis = tx.snapshotAgeMillis();
    answeredMillis = world.millis();
    if (level.isStrong() && (!tx.snapshotMayTrail() || look == Look.WHILE_OPEN)) {
      lookAtSnapshot();
    }
    return answer;
  }

  private void lookAtSnapshot() {
    long shown = tx.snapshot();
    if (!tx.snapshotMayTrail()) {
      confirmed = shown;
    }
  }

  long number(String id, String prop) {
    return read(Query.getMany(List.of(id), false))
        .getFirst()
        .orElseThrow(() -> new AssertionError(id + " is gone"))
        .number(prop);
  }

  void commit() {
    try {
      stamp = tx.commit();
      acknowledgedMillis = world.millis();
    } catch (ClientError error) {
      inDoubt = error.code() == OUTCOME_UNKNOWN;
      boolean aboutAnEntity = String.valueOf(error.getMessage()).contains("entity '");
      if (List.of(CONDITION_FAILED, ALREADY_EXISTS, STILL_LINKED).contains(error.code())
          || (error.code() == NOT_FOUND && aboutAnEntity)) {
        refusal = error.code();
        refusedMillis = world.millis();
      }
      throw error;
    } finally {
      commitSent = tx.commitWasSent();
    }
    if (look != Look.NEVER && snapshot != 0 && (edits.isEmpty() || !tx.snapshotMayTrail())) {
      try {
        lookAtSnapshot();
      } catch (ClientError error) {
        assertThat(error.code())
            .as("why %s has no stamp", this)
            .isIn(CONFLICT, UNAVAILABLE, EXPIRED, NOT_FOUND);
      }
    }
  }

  long resolve() {
    return tx.resolve();
  }

  boolean wrote() {
    return stamp != 0 && !edits.isEmpty();
  }

  @Override
  public String toString() {
    return "user %d's %s transaction on %s (began %d ms, snapshot %d, stamp %d)"
        .formatted(user, level, branch, beganMillis, snapshot, stamp);
  }
}
