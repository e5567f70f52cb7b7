package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.CONDITION_FAILED;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.Entity;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Link;
import org.branchgraph.api.PrepareChunks;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Slot;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Body;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Turns an {@link EditChunks} into the blind edits that it stands for at this commit.
 *
 * @param pages reads a span's first page, with the plan's writes so far
 */
record ChunkEdits(
    NamedEntities subjects, BlindEdits blind, Function<Span, Page> pages, boolean binding) {
  static Span dependency(EditChunks edit) {
    return switch (edit.getKindCase()) {
      case PREPARE -> Spans.entity(edit.getId(), Part.HEADER, Part.PROP);
      case SET -> Slots.around(edit.getId(), edit.getSet().getKey());
      case CLEAR, KIND_NOT_SET -> Spans.entity(edit.getId(), Part.HEADER, Part.OUT);
    };
  }

  /** Takes the first page of the edit's {@link #dependency}. */
  void apply(EditChunks edit, Page first) {
    String id = edit.getId();
    List<Prop> props = new ArrayList<>();
    Body body = new Body(props::add);
    Predicate<String> replaced =
        edit.hasSet() ? edit.getSet().getKey()::equals : slot -> slot.startsWith(edit.getClear());
    forEach(
        dependency(edit),
        first,
        record -> {
          ByteString key = record.getKey();
          if (Slots.isLink(key) && replaced.test(Slots.slot(key))) {
            unlink(Keys.link(key).build());
          }
          body.add(record);
        });
    EntityState.Builder stored = body.finish();
    if (edit.hasPrepare()) {
      prepare(id, edit.getPrepare(), stored, Records.byName(props));
    } else if (edit.hasSet()) {
      fill(id, edit.getSet());
    } else {
      fill(id, Slot.getDefaultInstance());
      for (Prop prop : props) {
        if (Slots.describedBy(prop.getName()) instanceof String slot && replaced.test(slot)) {
          blind.writeProps(id, Records.of(Keys.prop(id, prop.getName()), ByteString.EMPTY));
        }
      }
    }
  }

  private void forEach(Span span, Page first, Consumer<Version> visitor) {
    Page page = first;
    Pages.versions(page).forEach(visitor);
    for (Span rest = Spans.after(span, page); rest != null; rest = Spans.after(rest, page)) {
      page = pages.apply(rest);
      Pages.versions(page).forEach(visitor);
    }
  }

  private void prepare(
      String id,
      PrepareChunks wanted,
      EntityState.@Nullable Builder entity,
      Map<String, Value> props) {
    for (Prop prop : wanted.getExpectedList()) {
      Value stored = props.getOrDefault(prop.getName(), Value.getDefaultInstance());
      if (binding && !stored.equals(prop.getValue())) {
        throw CONDITION_FAILED.because(
            "another commit has changed '%s' of '%s', so these chunks may not fit; write them again"
                .formatted(prop.getName(), id));
      }
    }
    subjects.see(id, entity != null);
    if (entity != null && entity.getKept()) {
      fill(id, Slot.getDefaultInstance());
    } else if (entity != null) {
      blind.apply(Edit.newBuilder().setKeep(id).build());
    } else {
      // Not as a put, which merges would see on top of the metadata of a collected store.
      blind.create(Entity.newBuilder().setId(id).setType(wanted.getType()).setKept(true).build());
    }
  }

  /**
   * Like any edit it writes some record of its entity. For want of a chunk that is the tombstone of
   * a link that is not there, since a prop's would conflict with all who have read the metadata.
   */
  private void fill(String id, Slot slot) {
    if (slot.getChunk().isEmpty()) {
      unlink(Slots.link(id, "", id));
    } else {
      blind.apply(
          Edit.newBuilder().setLink(Slots.link(id, slot.getKey(), slot.getChunk())).build());
    }
  }

  private void unlink(Link link) {
    blind.apply(Edit.newBuilder().setUnlink(link).build());
  }
}
