package org.branchgraph.raft.consensus;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;

/** A log in memory, which keeps the entries that it has dropped, so that checks can see them. */
final class MemoryLog implements Log {

  /** From index 1 on. */
  final List<LogEntry> entries;

  private long term;
  private Member vote;
  private long baseIndex;

  MemoryLog(List<LogEntry> snapshot) {
    entries = new ArrayList<>();
    reset(snapshot);
  }

  MemoryLog copy() {
    MemoryLog copy = new MemoryLog(entries);
    copy.saveVote(term, vote);
    copy.baseIndex = baseIndex;
    return copy;
  }

  void reset(List<LogEntry> snapshot) {
    entries.clear();
    entries.addAll(snapshot);
    baseIndex = snapshot.size();
  }

  void compact(long index) {
    baseIndex = Math.max(baseIndex, index);
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public Member vote() {
    return vote;
  }

  @Override
  public void saveVote(long newTerm, Member newVote) {
    term = newTerm;
    vote = newVote;
  }

  @Override
  public long baseIndex() {
    return baseIndex;
  }

  @Override
  public long lastIndex() {
    return entries.size();
  }

  @Override
  public long termAt(long index) {
    requireKept(index);
    return index == 0 ? 0 : entries.get((int) index - 1).getTerm();
  }

  @Override
  public LogEntry entry(long index) {
    requireKept(index - 1);
    return entries.get((int) index - 1);
  }

  @Override
  public Voters votersAt(long index) {
    requireKept(index);
    for (LogEntry entry : entries.subList(0, (int) index).reversed()) {
      if (entry.getVotersCount() > 0) {
        return VoterFields.of(entry);
      }
    }
    return Voters.of(List.of());
  }

  @Override
  public void append(LogEntry entry) {
    entries.add(entry);
  }

  @Override
  public void truncateAfter(long index) {
    requireKept(index);
    entries.subList((int) index, entries.size()).clear();
  }

  private void requireKept(long index) {
    if (index < baseIndex || index > lastIndex()) {
      throw new AssertionError("entry " + index + " is not in the log");
    }
  }
}
