package org.branchgraph.torture.study;

import java.util.List;
import org.branchgraph.api.Edit;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.pump.Remote;

/** The cluster that a study runs on. Every call rides out faults, so any error is a finding. */
public interface Site {
  enum Hold {
    /** The entity was gone before it was read. */
    TOO_LATE,
    /** A fault ended the transaction. */
    LOST,
    /** The commit named something that was gone. */
    NOT_FOUND,
    COMMITTED
  }

  /** Takes one backup after another of the same branches, and restores them on a new cluster. */
  interface Backups {
    void take(List<String> branches);

    Site restore();
  }

  Remote remote();

  /** Commits exactly once. */
  void commit(String branch, List<Edit> edits);

  /**
   * Those of the entities that exist, with their content. It reads the past, which holds nothing.
   *
   * @param at a stamp, or 0 for one that has every acknowledged commit
   */
  List<LinkedEntity> read(String branch, long at, List<String> ids);

  /** Reads the entity in a weak transaction, does something else, and then commits the edits. */
  Hold hold(String branch, String id, Runnable meanwhile, List<Edit> edits);

  /** Whether retention is so short that garbage falls due within a study. */
  boolean collects();

  /** Lets half of the retention go by, and then a pass. */
  void awaitPass();
}
