package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** What a query has done to one node. */
final class NodeChange {
  /** The stored entity is deleted. */
  boolean deletesStored;

  /** The stored links go with it. */
  boolean detachesStored;

  boolean created;

  /** Whether the node exists now. */
  boolean exists = true;

  /** Absent unless it was created or has changed. */
  @Nullable String type;

  /** With Cypher's null for those removed. */
  final Map<String, Object> props = new LinkedHashMap<>(2);

  /** Of the clause that deleted it, for an error that shows only at the end. */
  Position at = Position.START;

  /** The node as it is now, given the stored one unless it was created. */
  NodeBody over(@Nullable NodeBody stored) {
    return new NodeBody() {
      @Override
      public String type() {
        return type != null ? type : Invariants.present(stored, "a stored entity").type();
      }

      @Override
      public boolean isKept() {
        return stored == null || stored.isKept();
      }

      @Override
      public Object prop(String name) {
        Object changed = props.get(name);
        return changed != null ? changed : stored == null ? NULL : stored.prop(name);
      }

      @Override
      public Map<String, Object> props() {
        Map<String, Object> all = stored == null ? new TreeMap<>() : new TreeMap<>(stored.props());
        all.putAll(props);
        all.values().removeIf(NULL::equals);
        return all;
      }
    };
  }
}
