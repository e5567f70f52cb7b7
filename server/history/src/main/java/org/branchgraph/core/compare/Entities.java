package org.branchgraph.core.compare;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.view.SpanReader;
import org.jspecify.annotations.Nullable;

/** Entities as users see them, whatever mix of creation image and overrides they are stored as. */
public final class Entities {
  private static final int PROP_OVERHEAD_BYTES = 300;

  private Entities() {}

  /** About how much of the heap the state takes. */
  public static long weight(EntityState state) {
    return state.getPropsList().stream().mapToLong(Entities::weight).sum();
  }

  static long weight(Prop prop) {
    long growth = prop.getValue().hasText() ? Pages.TEXT_GROWTH : 1;
    return PROP_OVERHEAD_BYTES + growth * prop.getSerializedSize();
  }

  /** The records of the entity's type, props and content, and of its being kept. */
  public static Span body(String id) {
    return Spans.entity(id, Part.HEADER, Part.CONTENT);
  }

  /** Folds the live records of a body, in key order; null if the entity does not exist. */
  public static @Nullable EntityState state(List<Version> body) {
    StateBuilder state = new StateBuilder();
    body.forEach(state::add);
    return state.build();
  }

  /** As the other, for the reader's next body, which need not fit in memory. */
  public static @Nullable EntityState state(SpanReader bodies) {
    return state(bodies, bytes -> {});
  }

  /** As the other, and tells the payer after each page how many bytes it has read. */
  public static @Nullable EntityState state(SpanReader bodies, LongConsumer payer) {
    StateBuilder state = new StateBuilder();
    AtomicLong read = new AtomicLong();
    bodies.next(
        (span, page) -> {
          // Of an entity past the limit, only a summary is kept.
          payer.accept(Math.min(read.addAndGet(page.bytes()), Limits.PROPS_BYTES_MAX));
          Pages.versions(page).forEach(state::add);
        });
    return state.build();
  }

  /** Null if the two states are the same. */
  public static @Nullable EntityChange change(
      String id, @Nullable EntityState before, @Nullable EntityState after) {
    if (Objects.equals(before, after)) {
      return null;
    }
    EntityChange.Builder change = EntityChange.newBuilder().setId(id);
    Optional.ofNullable(before).ifPresent(change::setBefore);
    Optional.ofNullable(after).ifPresent(change::setAfter);
    return change.build();
  }
}
