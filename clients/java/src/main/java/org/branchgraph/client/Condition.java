package org.branchgraph.client;

/**
 * What {@link Transaction#require} demands of a prop. Integers and doubles compare as numbers. A
 * missing entity or prop, a NaN or a value of another kind fails every condition.
 */
public final class Condition {
  private static final String NAME = "required";

  private final org.branchgraph.api.Condition terms;

  private Condition(org.branchgraph.api.Condition.Builder terms) {
    this.terms = terms.build();
  }

  public static Condition atLeast(Number bound) {
    return new Condition(none().setAtLeast(Values.encode(NAME, bound)));
  }

  public static Condition atMost(Number bound) {
    return new Condition(none().setAtMost(Values.encode(NAME, bound)));
  }

  /** Both bounds are included. */
  public static Condition between(Number low, Number high) {
    return new Condition(atLeast(low).terms.toBuilder().mergeFrom(atMost(high).terms));
  }

  /** Takes any value that a prop can hold. */
  public static Condition equalTo(Object value) {
    return new Condition(none().setEqualTo(Values.encode(NAME, value)));
  }

  org.branchgraph.api.Condition.Builder on(String id, String prop) {
    return terms.toBuilder().setId(Edits.id(id)).setProp(Values.text("a prop's name", prop));
  }

  private static org.branchgraph.api.Condition.Builder none() {
    return org.branchgraph.api.Condition.newBuilder();
  }
}
