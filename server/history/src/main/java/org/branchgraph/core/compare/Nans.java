package org.branchgraph.core.compare;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Records;
import org.jspecify.annotations.Nullable;

/**
 * All NaNs are one value, as they are to {@link Value#equals}. Records keep the bits that they were
 * given, so whatever compares or hashes users' values as bytes makes the NaNs canonical first.
 */
public final class Nans {
  private static final Value CANONICAL = Value.newBuilder().setReal(Double.NaN).build();

  private Nans() {}

  /** The value of a link's record. */
  public static @Nullable ByteString canonicalLink(@Nullable ByteString value) {
    if (value == null || value.isEmpty()) {
      return value;
    }
    List<Prop> props = Records.packedLinkProps(value);
    return props.stream()
            .map(Prop::getValue)
            .anyMatch(each -> isNan(each) || PackedLists.isList(each))
        ? Origins.with(Records.linkValue(canonical(props)), Origins.of(value))
        : value;
  }

  static EntityState canonical(EntityState state) {
    List<Prop> props = state.getPropsList();
    return props.stream().map(Prop::getValue).anyMatch(Nans::isNan)
        ? state.toBuilder().clearProps().addAllProps(canonical(props)).build()
        : state;
  }

  private static List<Prop> canonical(List<Prop> props) {
    return Lists.transform(
        props, prop -> prop.toBuilder().setValue(canonical(prop.getValue())).build());
  }

  /** A packed list is canonical already. */
  static Value canonical(Value value) {
    return isNan(value) ? CANONICAL : value;
  }

  private static boolean isNan(Value value) {
    return Double.isNaN(value.getReal());
  }
}
