package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PackedProp;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Records;

/** Measures an entity's props from its live records, in key order, without decoding any value. */
final class PropsTally {
  /** The sizes of the header's props. */
  private final Map<String, Integer> created = new HashMap<>();

  private long bytes;
  private long count;

  /** Returns false for a record that removes a prop which the entity would not have anyway. */
  boolean add(PageCursor record) {
    if (record.part() == Part.HEADER) {
      for (PackedProp prop : Records.packedHeader(record.value()).getPropsList()) {
        created.put(prop.getName(), prop.getSerializedSize());
        count(prop.getSerializedSize(), 1);
      }
      return true;
    } else if (Keys.isKept(record.key())) {
      return true;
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
    return replaced != null || !value.isEmpty();
  }

  private void count(long size, int sign) {
    bytes += sign * size;
    count += sign;
  }

  PropsSize size() {
    return new PropsSize(bytes, count);
  }
}
