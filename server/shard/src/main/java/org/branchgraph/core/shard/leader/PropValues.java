package org.branchgraph.core.shard.leader;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.shard.PropOperation;
import org.branchgraph.core.shard.read.LayerScan;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.state.Locks;
import org.jspecify.annotations.Nullable;

/**
 * A layer's props as they will be once all that the leader has logged is applied. It is good until
 * the next await.
 */
final class PropValues {
  /** Beside large props one look-up can take milliseconds, so further ones share a scan. */
  private static final int LOOK_UPS_MAX = 8;

  private final ReplicaRecords source;
  private final Locks locks;
  private final int layer;

  /** The last header that was read, since it may be large. Null if the layer has none. */
  private @Nullable Map<String, ByteString> created;

  private String createdOf = "";

  /** The first props' records of the entity that was last asked about, once it has been scanned. */
  private @Nullable Map<ByteString, Version> scanned;

  /** Where that scan stopped; empty if it reached the end. */
  private ByteString unscanned = ByteString.EMPTY;

  private String askedOf = "";
  private int lookUps;

  PropValues(ReplicaRecords source, Locks locks, int layer) {
    this.source = source;
    this.locks = locks;
    this.layer = layer;
  }

  /** No prepare may set the prop, and no pending commit may write the entity's header. */
  Value of(PropOperation operation) {
    ByteString key = operation.getKey();
    Version logged = logged(key);
    Version own = logged == null ? storedProp(key) : logged;
    if (own != null && own.hasValue()) {
      return Values.decodeFor(operation.getConditionsList(), own.getValue());
    } else if (own == null && operation.hasInheritedRecord()) {
      return operation.getInheritedRecord();
    }
    readHeader(Keys.entity(key));
    return created == null
        ? operation.getInheritedHeader()
        : Values.decodeFor(
            operation.getConditionsList(),
            created.getOrDefault(Keys.rest(key).getFirst(), ByteString.EMPTY));
  }

  private @Nullable Version logged(ByteString key) {
    Version newest = null;
    long stamp = 0;
    for (Locks.Hold hold : locks.at(Keys.position(layer, key)).reversed()) {
      if (hold.committedAt > stamp) {
        Version sum = hold.sums.get(key);
        Version written = sum == null ? hold.readWriteSet.writeOf(key) : sum;
        if (written != null) {
          newest = written;
          stamp = hold.committedAt;
        }
      }
    }
    return newest;
  }

  private void readHeader(String id) {
    if (!id.equals(createdOf)) {
      Version header = stored(Keys.header(id));
      // A tombstone's empty value parses as a header without props.
      created = header == null ? null : Records.createdProps(header.getValue());
      createdOf = id;
    }
  }

  private @Nullable Version storedProp(ByteString key) {
    String id = Keys.entity(key);
    if (!id.equals(askedOf)) {
      askedOf = id;
      lookUps = 0;
      scanned = null;
    }
    if (scanned == null && ++lookUps > LOOK_UPS_MAX) {
      scanned = storedProps(id);
    }
    boolean passed = unscanned.isEmpty() || Spans.ORDER.compare(key, unscanned) < 0;
    return scanned != null && passed ? scanned.get(key) : stored(key);
  }

  private Map<ByteString, Version> storedProps(String id) {
    Map<ByteString, Version> records = new HashMap<>();
    long counted = Fiber.recordsCounted();
    Span span = Spans.entity(id, Part.PROP, Part.PROP);
    // Any number of removed props may lie among them.
    while (span != null && Fiber.recordsCounted() - counted < LayerScan.LANE_STEPS_MAX) {
      Page page = LayerScan.present(source, layer, span);
      Pages.versions(page).forEach(record -> records.put(record.getKey(), record));
      unscanned = page.getResume();
      span = Spans.after(span, page);
    }
    return records;
  }

  private @Nullable Version stored(ByteString key) {
    List<Version> found = Pages.versions(LayerScan.present(source, layer, Spans.of(key)));
    return found.isEmpty() ? null : found.getFirst();
  }
}
