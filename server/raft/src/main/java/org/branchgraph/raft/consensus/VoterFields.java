package org.branchgraph.raft.consensus;

import org.branchgraph.core.log.Voters;

/** Puts {@link Voters} into the messages that carry them, and takes them out. */
public final class VoterFields {
  private VoterFields() {}

  public static LogEntry.Builder entry(Voters voters) {
    LogEntry.Builder entry = LogEntry.newBuilder().addAllVoters(voters.all());
    return voters.isJoint() ? entry.setReplacement(voters.replacement()) : entry;
  }

  public static LogPoint point(long index, long term, Voters voters) {
    LogPoint.Builder point =
        LogPoint.newBuilder().setIndex(index).setTerm(term).addAllVoters(voters.all());
    return (voters.isJoint() ? point.setReplacement(voters.replacement()) : point).build();
  }

  public static Voters of(LogEntry entry) {
    return new Voters(entry.getVotersList(), entry.getReplacement());
  }

  public static Voters of(LogPoint point) {
    return new Voters(point.getVotersList(), point.getReplacement());
  }
}
