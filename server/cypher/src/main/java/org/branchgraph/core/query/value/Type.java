package org.branchgraph.core.query.value;

import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a value before the query runs. Any value may also be null.
 *
 * @param kind absent if it is unknown
 * @param items of a list, if they are known
 */
public record Type(@Nullable Kind kind, @Nullable Type items) {
  public static final Type ANY = new Type(null, null);
  public static final Type BOOLEAN = of(Kind.BOOLEAN);
  public static final Type INTEGER = of(Kind.INTEGER);
  public static final Type FLOAT = of(Kind.FLOAT);
  public static final Type STRING = of(Kind.STRING);
  public static final Type LIST = of(Kind.LIST);
  public static final Type MAP = of(Kind.MAP);
  public static final Type NODE = of(Kind.NODE);
  public static final Type RELATIONSHIP = of(Kind.RELATIONSHIP);
  public static final Type PATH = of(Kind.PATH);

  public static Type of(Kind kind) {
    return new Type(kind == Kind.NULL ? null : kind, null);
  }

  /** The type of a list of these. It forgets items that no value could nest so deeply. */
  public Type list() {
    return depth() < Meter.DEPTH_MAX ? new Type(Kind.LIST, this) : LIST;
  }

  private int depth() {
    return items == null ? 0 : 1 + items.depth();
  }

  public Type item() {
    return items == null ? ANY : items;
  }

  public void require(Set<Kind> wanted, String subject, Position at) {
    if (kind != null && !wanted.contains(kind)) {
      throw kind.refusedBy(subject, wanted).at(at);
    }
  }
}
