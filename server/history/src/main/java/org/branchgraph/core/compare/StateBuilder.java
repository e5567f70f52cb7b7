package org.branchgraph.core.compare;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Body;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Folds an entity's live records, in key order. Props that are far past their limits are summed up.
 */
final class StateBuilder {
  /** Part of what a digest is, so it cannot depend on the heap. */
  private static final long WEIGHT_MAX = 2L * Limits.PROPS_BYTES_MAX;

  private static final int WEIGHT_PER_PROP = 128;

  private final Body body = new Body(this::take);
  private final List<Prop> props = new ArrayList<>();
  private Sum hash = Sum.ZERO;

  void add(Version record) {
    body.add(record);
  }

  /** Null if the entity does not exist. */
  @Nullable EntityState build() {
    EntityState.Builder state = body.finish();
    if (state == null) {
      return null;
    } else if (!isTooLarge()) {
      props.sort(Comparator.comparing(Prop::getName));
      return state.addAllProps(props).build();
    }
    String summary =
        String.format(
            Locale.ROOT,
            "%s of %s bytes in all, with hash %016x%016x",
            body.size().count(),
            body.size().bytes(),
            hash.high(),
            hash.low());
    return state
        .setSummarized(true)
        .addProps(
            Prop.newBuilder().setName("(props)").setValue(Value.newBuilder().setText(summary)))
        .build();
  }

  private void take(Prop prop) {
    props.add(prop);
    if (isTooLarge()) {
      props.forEach(
          each ->
              hash =
                  hash.plus(
                      Sum.of(each.getNameBytes(), Nans.canonical(each.getValue()).toByteString())));
      props.clear();
    }
  }

  private boolean isTooLarge() {
    return body.size().bytes() + body.size().count() * WEIGHT_PER_PROP > WEIGHT_MAX;
  }
}
