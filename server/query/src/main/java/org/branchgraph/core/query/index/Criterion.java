package org.branchgraph.core.query.index;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.shard.index.IndexKeys;
import org.branchgraph.core.shard.index.KeyInterval;
import org.jspecify.annotations.Nullable;

/** That a prop stands in some relation to a value, as in {@code r.flow >= 3}. */
public record Criterion(String prop, Relation relation, Object value) {
  /** An index takes {@code <} for {@code <=}, and {@code >} for {@code >=}. */
  public enum Relation {
    EQUAL,
    IN,
    STARTS_WITH,
    AT_LEAST,
    AT_MOST;

    public boolean isEquality() {
      return this == EQUAL || this == IN;
    }
  }

  /** The keys of all values that can satisfy it; null if an index may lack some of those. */
  @Nullable List<KeyInterval> intervals() {
    if (value == Null.NULL) {
      return List.of();
    } else if (relation == Relation.IN) {
      return value instanceof List<?> values ? oneOf(values) : null;
    }
    ByteString key = IndexKeys.of(value);
    if (key == null || (relation == Relation.STARTS_WITH && !(value instanceof String))) {
      return null;
    }
    return List.of(
        switch (relation) {
          case EQUAL, IN -> IndexKeys.between(key, key);
          case STARTS_WITH -> IndexKeys.startingWith(key);
          case AT_LEAST -> IndexKeys.atLeast(key);
          case AT_MOST -> IndexKeys.atMost(key);
        });
  }

  private @Nullable List<KeyInterval> oneOf(List<?> values) {
    if (values.size() > Candidates.VALUES_MAX) {
      return null;
    }
    List<KeyInterval> all = new ArrayList<>();
    for (Object each : values) {
      List<KeyInterval> one = new Criterion(prop, Relation.EQUAL, each).intervals();
      if (one == null) {
        return null;
      }
      all.addAll(one);
    }
    return all;
  }
}
