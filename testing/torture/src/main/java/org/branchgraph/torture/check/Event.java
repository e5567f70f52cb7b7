package org.branchgraph.torture.check;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One entry of a history. */
public sealed interface Event {
  enum Level {
    STRONG,
    WEAK,
    /** Reads at a given stamp. */
    PAST,
    /** Reads the partner's mirror of the branch. */
    MIRROR,
    /** Reads the branch on a cluster that was restored from a backup of the demanded stamp. */
    RESTORED
  }

  enum Outcome {
    COMMITTED,
    CONFLICT,
    /** For any other reason. */
    REFUSED,
    /** Asking again never settled it. */
    UNKNOWN
  }

  /**
   * @param writesBefore how many of its transaction's writes had been made when it was asked for
   */
  record Read(String cell, long value, int writesBefore) {
    public Read(String cell, long value) {
      this(cell, value, 0);
    }
  }

  record Write(String cell, long value) {}

  /**
   * A transaction.
   *
   * @param client the name of the client, or of the one node that it was confined to
   * @param pipelined whether its calls were made without waiting for the earlier ones
   * @param ended when the client knew the outcome
   * @param demanded the stamp that it asked to read at or after, or 0
   * @param snapshot as reported with its last answered read
   */
  record Txn(
      long id,
      String client,
      String branch,
      Level level,
      boolean pipelined,
      long began,
      long ended,
      long slowestCallNanos,
      long demanded,
      long snapshot,
      long snapshotAgeNanos,
      List<Read> reads,
      List<Write> writes,
      Outcome outcome,
      long stamp)
      implements Event {
    boolean wrote() {
      return outcome == Outcome.COMMITTED && !writes.isEmpty();
    }

    /** What so many of its first writes left in the cell, if any of them wrote it. */
    OptionalLong written(String cell, int count) {
      for (Write write : writes.subList(0, count).reversed()) {
        if (write.cell().equals(cell)) {
          return OptionalLong.of(write.value());
        }
      }
      return OptionalLong.empty();
    }

    /** The reads that none of its own writes answered. */
    Stream<Read> snapshotReads() {
      return reads.stream().filter(read -> written(read.cell(), read.writesBefore()).isEmpty());
    }

    @Override
    public String toString() {
      return "%s transaction %s on %s".formatted(level.name().toLowerCase(Locale.ROOT), id, branch);
    }
  }

  /**
   * @param demanded the stamp that was asked for, or 0 for now
   */
  record Fork(String branch, String parent, long began, long demanded, long forkedAt)
      implements Event {}

  /** A sync that brought a branch's mirror to a stamp. */
  record Sync(String branch, long began, long ended, long stamp) implements Event {}

  record Backup(String branch, long began, long stamp) implements Event {}

  /** The stamp that a strong transaction has shown as its snapshot's. */
  record StrongSnapshot(long txn, String branch, long began, long stamp) implements Event {}

  /** What one client did with a few branches that it had to itself, in order. */
  record Study(String name, List<Step> steps) implements Event {}

  /**
   * A call through the handle of a branch whose deletion had been acknowledged.
   *
   * @param error the error's code, or empty if the call succeeded
   */
  record StaleCall(String branch, String call, String error) implements Event {}

  /** A commit was refused because of something that exists, or does not. */
  record Refusal(long txn, String cell, boolean exists) implements Event {}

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
   * @param disconnects whether it leaves no client a fresh replica
   */
  record Fault(String description, long began, long ended, boolean disconnects) implements Event {}

  /** A time in which one client's only node was cut off, until it had caught up. */
  record CutOff(String client, long began, long ended) implements Event {}

  /**
   * A time in which no majority could be reached.
   *
   * @param clients by these, or if it is empty by any
   */
  record NoMajority(List<String> clients, long began, long ended) implements Event {
    /** Whether the transaction began without a majority. */
    boolean covers(Txn txn) {
      return txn.began() >= began
          && txn.began() < ended
          && (clients.isEmpty() || clients.contains(txn.client()));
    }
  }

  /** A time in which each of these clients must have had a weak read answered. */
  record MustServe(List<String> clients, long began, long ended) implements Event {}

  /** Something that is wrong whatever else happened, such as a forbidden error. */
  record Surprise(String description) implements Event {}
}
