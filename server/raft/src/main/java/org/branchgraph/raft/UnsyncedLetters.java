package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Message;

/** A member's messages that wait for the next sync of its log, or for the one under way. */
final class UnsyncedLetters {
  record Letter(Member peer, Message message) {}

  private List<Letter> afterNextSync = new ArrayList<>();
  private List<Letter> afterThisSync = new ArrayList<>();

  void awaitNextSync(Letter letter) {
    afterNextSync.add(letter);
  }

  void awaitThisSync(Letter letter) {
    afterThisSync.add(letter);
  }

  void beginSync() {
    afterThisSync = afterNextSync;
    afterNextSync = new ArrayList<>();
  }

  /** Returns those that may now be sent. */
  List<Letter> endSync() {
    List<Letter> due = afterThisSync;
    afterThisSync = new ArrayList<>();
    return due;
  }

  boolean thisSyncHoldsAnyButFor(Member self) {
    return afterThisSync.stream().anyMatch(letter -> !letter.peer().equals(self));
  }

  boolean isEmpty() {
    return afterNextSync.isEmpty() && afterThisSync.isEmpty();
  }
}
