package org.branchgraph.core.compare;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.branchgraph.api.Entity;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/** Entities as users see them, whatever mix of creation image and overrides they are stored as. */
public final class Entities {
  private Entities() {}

  /** The records of the entity's type, props and content, and of its being kept. */
  public static Span body(String id) {
    return Spans.entity(id, Part.HEADER, Part.CONTENT);
  }

  /** Folds the live records of a body, in key order; null if the entity does not exist. */
  public static @Nullable EntityState state(List<Version> body) {
    Entity entity = Records.entity(body);
    if (entity == null) {
      return null;
    }
    EntityState.Builder state =
        EntityState.newBuilder()
            .setType(entity.getType())
            .addAllProps(entity.getPropsList())
            .setKept(entity.getKept());
    if (Keys.part(body.getLast().getKey()) == Part.CONTENT) {
      ContentRef content = Protos.parse(ContentRef.parser(), body.getLast().getValue());
      state.setContentSize(content.getSize()).setContentHash(content.getHash());
    }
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
