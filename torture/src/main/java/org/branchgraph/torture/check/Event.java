package org.branchgraph.torture.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One entry of a history. */
public sealed interface Event {
  enum Level {
    STRONG,
    WEAK,
    /** Reads at a given stamp. */
    PAST,
    /** Reads the partner's mirror of the branch. */
    MIRROR
  }

  enum Outcome {
    COMMITTED,
    REFUSED,
    /** Asking again never settled it. */
    UNKNOWN
  }

  record Read(String cell, long value) {}

  /**
   * A transaction. All its reads came before its writes.
   *
   * @param client the name of the client, or of the one node that it was confined to
   * @param ended when the client knew the outcome
   * @param demanded the stamp that it asked to read at or after, or 0
   * @param snapshot as reported with its last answered read
   */
  record Txn(
      long id,
      String client,
      String branch,
      Level level,
      long began,
      long ended,
      long slowestCallNanos,
      long demanded,
      long snapshot,
      List<Read> reads,
      Map<String, Long> writes,
      Outcome outcome,
      long stamp)
      implements Event {
    boolean wrote() {
      return outcome == Outcome.COMMITTED && !writes.isEmpty();
    }

    @Override
    public String toString() {
      return "%s transaction %d on %s".formatted(level.name().toLowerCase(Locale.ROOT), id, branch);
    }
  }

  /**
   * @param demanded the stamp that was asked for, or 0 for now
   */
  record Fork(String branch, String parent, long began, long demanded, long forkedAt)
      implements Event {}

  /** A sync that brought a branch's mirror to a stamp. */
  record Sync(String branch, long began, long ended, long stamp) implements Event {}

  /** The cell of a link, and the cell of the entity that it needs. */
  record Dependency(String link, String entity) implements Event {}

  enum Standing {
    REACHABLE,
    /** An open transaction has read one of its members. */
    HELD,
    /** Written or reachable within retention. */
    YOUNG,
    /** May be collected. */
    GARBAGE,
    /** Garbage that has had every chance to be collected. */
    OVERDUE,
    /** An owner and its links, on a mirror. */
    MIRRORED
  }

  /** How many of a group's records one snapshot showed. */
  record Census(String group, Standing standing, long found, long size) implements Event {}

  /**
   * A fault, from its start until the cluster was healthy again.
   *
   * @param disconnects whether it excuses lag
   */
  record Fault(String description, long began, long ended, boolean disconnects) implements Event {}

  /** A time in which each of these clients must have had a weak read answered. */
  record MustServe(List<String> clients, long began, long ended) implements Event {}

  /** Something that is wrong whatever else happened, such as a forbidden error. */
  record Surprise(String description) implements Event {}
}
