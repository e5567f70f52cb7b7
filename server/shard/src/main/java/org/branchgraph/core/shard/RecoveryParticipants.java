package org.branchgraph.core.shard;

import java.util.List;

/**
 * The participants of a commit whose prepares list all participants, and which can therefore
 * recover it. The others list only the keepers, and learn the outcome from them. If all listed all,
 * a commit would cost the square of its width.
 */
public final class RecoveryParticipants {
  /** With so few, the square is small. */
  private static final int ALL_KEEP_MAX = 8;

  private RecoveryParticipants() {}

  /** At least two, so that one stuck shard does not hide a known outcome from the rest. */
  public static List<Integer> among(List<Integer> participants) {
    return participants.size() <= ALL_KEEP_MAX
        ? participants
        : List.of(participants.getFirst(), participants.getLast());
  }
}
