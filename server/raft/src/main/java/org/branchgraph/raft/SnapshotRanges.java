package org.branchgraph.raft;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.raft.format.Range;

/** The parts of the store that a snapshot covers. */
final class SnapshotRanges {
  private SnapshotRanges() {}

  static List<KeyRange> heldBy(StateMachine machine) {
    return machine.appliedIndex() == 0 ? List.of() : List.copyOf(machine.ranges());
  }

  static List<Range> encode(List<KeyRange> ranges) {
    return ranges.stream()
        .map(
            range ->
                Range.newBuilder()
                    .setColumn(range.column().name())
                    .setFrom(ByteString.copyFrom(range.from()))
                    .setTo(ByteString.copyFrom(range.to()))
                    .build())
        .toList();
  }

  static List<KeyRange> decode(List<Range> ranges) {
    return ranges.stream()
        .map(
            range ->
                new KeyRange(
                    Column.valueOf(range.getColumn()),
                    range.getFrom().toByteArray(),
                    range.getTo().toByteArray()))
        .toList();
  }

  static boolean overlap(List<KeyRange> some, List<KeyRange> others) {
    return some.stream().anyMatch(one -> others.stream().anyMatch(other -> overlap(one, other)));
  }

  private static boolean overlap(KeyRange one, KeyRange other) {
    return one.column() == other.column()
        && Arrays.compareUnsigned(one.from(), other.to()) < 0
        && Arrays.compareUnsigned(other.from(), one.to()) < 0;
  }
}
