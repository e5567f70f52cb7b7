package org.branchgraph.core.transaction.plan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PackedProp;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;

/** Measures an entity's props from its live records, in key order, without decoding any value. */
final class PropsTally {
  /** The sizes of the header's props. */
  private final Map<String, Integer> created = new HashMap<>();

  private final List<ByteString> idle = new ArrayList<>(0);
  private final int idleMax;
  private boolean reborn;
  private long bytes;
  private long count;

  PropsTally(int idleMax) {
    this.idleMax = idleMax;
  }

  void add(PageCursor record) {
    if (record.part() == Part.HEADER) {
      for (PackedProp prop : Records.packedHeader(record.value()).getPropsList()) {
        created.put(prop.getName(), prop.getSerializedSize());
        count(prop.getSerializedSize(), 1);
      }
      return;
    } else if (Keys.isKept(record.key())) {
      return;
    }
    String name = Keys.rest(record.key()).getFirst();
    ByteString value = record.value();
    Integer replaced = created.remove(name);
    if (replaced != null) {
      count(replaced, -1);
    }
    if (!value.isEmpty()) {
      count(PackedProp.newBuilder().setName(name).setValue(value).build().getSerializedSize(), 1);
    }
    if (replaced == null && value.isEmpty()) {
      reborn |= Rebirth.isMark(record.key());
      if (idle.size() < idleMax
          && !Rebirth.isRevival(record.key())
          && !Rebirth.isReplacement(record.key())
          && !Rebirth.isDoubt(record.key())) {
        idle.add(ByteString.copyFrom(record.key().asReadOnlyByteBuffer()));
      }
    }
  }

  /**
   * Tombstones for the first records that remove a prop which the entity would not have anyway. To
   * merges, a {@link Rebirth} has more props than these.
   */
  List<Version> tidying() {
    return reborn ? List.of() : idle.stream().map(Records::tombstone).toList();
  }

  private void count(long size, int sign) {
    bytes += sign * size;
    count += sign;
  }

  PropsSize size() {
    return new PropsSize(bytes, count);
  }
}
