package org.branchgraph.core.compare;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.LinkProps;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.net.Protos;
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
    List<Prop> props = Protos.parse(LinkProps.parser(), value).getPropsList();
    return anyIn(props) ? Records.linkValue(canonical(props)) : value;
  }

  static EntityState canonical(EntityState state) {
    List<Prop> props = state.getPropsList();
    return anyIn(props)
        ? state.toBuilder().clearProps().addAllProps(canonical(props)).build()
        : state;
  }

  private static List<Prop> canonical(List<Prop> props) {
    return Lists.transform(
        props, prop -> prop.toBuilder().setValue(canonical(prop.getValue())).build());
  }

  static Value canonical(Value value) {
    if (!value.hasList()) {
      return isIn(value) ? CANONICAL : value;
    }
    Value.Builder list = value.toBuilder();
    list.getListBuilder()
        .clearValues()
        .addAllValues(Lists.transform(value.getList().getValuesList(), Nans::canonical));
    return list.build();
  }

  private static boolean anyIn(List<Prop> props) {
    return props.stream().anyMatch(prop -> isIn(prop.getValue()));
  }

  private static boolean isIn(Value value) {
    return value.hasList()
        ? value.getList().getValuesList().stream().anyMatch(Nans::isIn)
        : Double.isNaN(value.getReal());
  }
}
