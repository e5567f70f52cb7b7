package org.branchgraph.core.log;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * What a log drives. All of its state lives in the node's store, written atomically with the index
 * of the last entry applied. Every call comes on the member's lane, outside any fiber.
 */
public interface StateMachine {
  /** The index of the last entry applied, or 0 for a machine with no state. */
  long appliedIndex();

  List<Member> founders();

  /** What it takes its stamps from. Without one, its group never quiesces. */
  default @Nullable Clock clock() {
    return null;
  }

  /** Whether all members answer probes, so that a silent leader is replaced before its timeout. */
  default boolean probesLeader() {
    return false;
  }

  /**
   * False if the entry rests on data outside the log, which a majority has and this machine lacks.
   * It then gets no entries until it has {@linkplain #fetchMissing fetched} that data or the state
   * of another member, or its group is revived.
   */
  default boolean canApply(ByteString entry) {
    return true;
  }

  /** Ends with whether it now has the data for the entry that it could not apply. */
  default Promise<Boolean> fetchMissing() {
    return Promise.of(false);
  }

  /** Comes four times a second, unless the group has quiesced. */
  default void beforeHeartbeat() {}

  /** Applies a committed entry. Indexes rise, with gaps. */
  void apply(long index, ByteString entry);

  /** This member leads, and has applied every entry of earlier terms. */
  void lead(long term);

  /** This member does not lead; the node that does, if it knows one. */
  void follow(@Nullable String leader);

  /** Where its state is, as of the last entry applied. A snapshot is a copy of these ranges. */
  List<KeyRange> ranges();

  /** The sender's ranges are about to be replaced by a snapshot: serve nothing from the store. */
  void restoring();

  /** The snapshot is in the store, durably: load the state again. */
  void restored();
}
