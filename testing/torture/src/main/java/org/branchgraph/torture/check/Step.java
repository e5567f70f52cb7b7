package org.branchgraph.torture.check;

import java.util.Map;
import java.util.Set;

/**
 * One step of a study. Its cells are named {@code entity|part}, and those that are 0 are absent.
 */
public sealed interface Step {
  enum Side {
    NEITHER,
    SOURCE,
    TARGET
  }

  /** A tag is recorded as a fork that nobody edits. */
  record Forked(String branch, String parent) implements Step {}

  record Edited(String branch, Map<String, Long> writes) implements Step {}

  /**
   * @param conflicts the entities that the reported conflicts name
   */
  record Merged(String source, String target, Side prefer, Set<String> conflicts, boolean committed)
      implements Step {}

  /** A merge without a preference that would leave unreachable what both sides reach. */
  record CuttingMerge(String source, String target, boolean committed) implements Step {}

  record Seen(String branch, Map<String, Long> cells) implements Step {}

  /** The study moves to a cluster that was restored from a backup. Both list their settings. */
  record Restored(Map<String, String> backedUp, Map<String, String> restored) implements Step {}
}
