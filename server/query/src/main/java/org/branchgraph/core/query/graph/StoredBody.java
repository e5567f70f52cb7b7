package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.jspecify.annotations.Nullable;

/** An entity's records. A prop is decoded each time that it is asked for. */
final class StoredBody implements NodeBody {
  private final Page records;
  private final Meter meter;
  private @Nullable Map<String, ByteString> encoded;

  StoredBody(Page records, Meter meter) {
    this.records = records;
    this.meter = meter;
  }

  @Override
  public String type() {
    return Records.type(PageCursor.of(records).value());
  }

  @Override
  public boolean isKept() {
    // Being kept is stored as a prop without a name.
    return encoded().containsKey("");
  }

  @Override
  public Object prop(String name) {
    ByteString value = encoded().get(name);
    return value == null ? NULL : Props.decode(value, meter);
  }

  @Override
  public Map<String, Object> props() {
    Map<String, Object> props = new TreeMap<>();
    for (String name : encoded().keySet()) {
      meter.allocate(Meter.ENTRY_BYTES);
      props.put(name, prop(name));
    }
    props.values().removeIf(NULL::equals);
    return props;
  }

  private Map<String, ByteString> encoded() {
    if (encoded == null) {
      PageCursor record = PageCursor.of(records);
      Map<String, ByteString> values = Records.createdProps(record.value());
      for (record.next(); record.valid() && record.part() == Part.PROP; record.next()) {
        values.put(Keys.rest(record.key()).getFirst(), record.value());
      }
      meter.tick(4L * values.size());
      encoded = values;
    }
    return encoded;
  }
}
