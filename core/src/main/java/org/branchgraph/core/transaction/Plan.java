package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.STILL_LINKED;

import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into the records to write and the entities that must, or must not, exist. Most edits
 * are blind; a delete, an add and a put depend on what is there, and read it from the source.
 */
final class Plan {
  /** Something that a transaction was asked to do. */
  sealed interface Step {}

  record UserEdit(Edit edit) implements Step {}

  record RawWrite(Version version) implements Step {}

  private final RecordSource source;

  /** False for a preview on a snapshot that may be stale, where the commit will judge instead. */
  private final boolean binding;

  private final NavigableMap<ByteString, Version> writes = new TreeMap<>(Spans.ORDER);
  private final Map<String, Boolean> expected = new LinkedHashMap<>();
  private final Map<String, Boolean> existsNow = new HashMap<>();
  private final Map<Span, Page> fetched = new HashMap<>();

  /** For a preview: each key's writes, by the number of steps that came before them. */
  private final TreeBasedTable<ByteString, Integer, Version> history =
      TreeBasedTable.create(Spans.ORDER, Comparator.naturalOrder());

  private int stepsDone;

  Plan(RecordSource source, boolean binding) {
    this.source = source;
    this.binding = binding;
  }

  Collection<Version> writes() {
    return writes.values();
  }

  /** Whether each entity must exist before the commit. */
  Map<String, Boolean> expected() {
    return expected;
  }

  /** The page as it is with the writes of a preview's first steps. */
  Page over(Span span, Page page, int steps) {
    if (steps >= stepsDone) {
      return over(span, page);
    }
    Span covered = Spans.covered(span, page);
    List<Version> own = new ArrayList<>();
    for (ByteString key : writes.subMap(covered.getFrom(), covered.getTo()).keySet()) {
      SortedMap<Integer, Version> earlier = history.row(key).headMap(steps);
      if (!earlier.isEmpty()) {
        own.add(earlier.get(earlier.lastKey()));
      }
    }
    return Pages.visible(Pages.of(own, ByteString.EMPTY), page);
  }

  /** The page as it is with this plan's writes. */
  private Page over(Span span, Page page) {
    Span covered = Spans.covered(span, page);
    Collection<Version> own = writes.subMap(covered.getFrom(), covered.getTo()).values();
    return own.isEmpty() ? page : Pages.visible(Pages.of(own, ByteString.EMPTY), page);
  }

  void add(List<Step> steps) {
    prefetch(steps);
    for (Step step : steps) {
      switch (step) {
        case UserEdit(Edit edit) -> apply(edit);
        case RawWrite(Version version) -> writeRaw(version);
      }
      stepsDone++;
    }
    fetched.clear();
  }

  private void prefetch(List<Step> steps) {
    Set<Span> wanted = new LinkedHashSet<>();
    for (Step step : steps) {
      Span span = step instanceof UserEdit(Edit edit) ? dependency(edit) : null;
      if (span != null) {
        wanted.add(span);
      }
    }
    List<Span> spans = List.copyOf(wanted);
    for (Page page : source.readAll(spans, Part.IN)) {
      fetched.put(spans.get(fetched.size()), page);
    }
  }

  private static @Nullable Span dependency(Edit edit) {
    return switch (edit.getKindCase()) {
      case DELETE -> Spans.entity(edit.getDelete(), Part.HEADER, Part.IN);
      case ADD -> Spans.entity(edit.getAdd().getId(), Part.HEADER, Part.CONTENT);
      case PUT -> Spans.entity(edit.getPut().getId(), Part.HEADER, Part.CONDEMNED);
      case CREATE, SET, SET_CONTENT, LINK, UNLINK, KEEP, RELEASE, KIND_NOT_SET -> null;
    };
  }

  private void apply(Edit edit) {
    Span span = dependency(edit);
    Page found =
        span == null
            ? Page.getDefaultInstance()
            : over(span, fetched.getOrDefault(span, Page.getDefaultInstance()));
    switch (edit.getKindCase()) {
      case CREATE -> create(edit.getCreate());
      case SET -> set(edit.getSet().getId(), edit.getSet().getPropsList());
      case SET_CONTENT -> {
        require(edit.getSetContent().getId(), true);
        write(Records.content(edit.getSetContent().getId(), edit.getSetContent().getContent()));
      }
      case LINK -> link(edit.getLink(), Records.linkValue(edit.getLink()));
      case UNLINK -> link(edit.getUnlink(), null);
      case DELETE -> delete(edit.getDelete(), found);
      case ADD -> add(edit.getAdd(), found);
      case PUT -> put(edit.getPut(), found);
      case KEEP -> keep(edit.getKeep(), true);
      case RELEASE -> keep(edit.getRelease(), false);
      case KIND_NOT_SET -> throw new IllegalArgumentException("an empty edit");
    }
  }

  private void create(Entity entity) {
    require(entity.getId(), false);
    existsNow.put(entity.getId(), true);
    write(Records.header(entity.getId(), entity.getType(), entity.getPropsList()));
    if (!entity.getContent().isEmpty()) {
      write(Records.content(entity.getId(), entity.getContent()));
    }
    if (entity.getKept()) {
      keep(entity.getId(), true);
    }
  }

  private void keep(String id, boolean kept) {
    require(id, true);
    write(Records.kept(id, kept));
  }

  private void set(String id, Collection<Prop> props) {
    require(id, true);
    props.forEach(prop -> write(Records.of(Keys.prop(id, prop.getName()), prop.getValue())));
  }

  private void link(Link link, @Nullable ByteString value) {
    require(link.getSource(), true);
    require(link.getTarget(), true);
    for (ByteString key : List.of(Keys.out(link), Keys.in(link))) {
      write(value == null ? Records.tombstone(key) : Records.of(key, value));
    }
  }

  /** Every record gets a tombstone, so the id can be used again with nothing left over. */
  private void delete(String id, Page found) {
    look(id, found);
    require(id, true);
    Span span = Spans.entity(id, Part.HEADER, Part.IN);
    for (Page page = found; ; ) {
      Pages.versions(page).forEach(version -> deleteRecord(id, version.getKey()));
      Span rest = Spans.after(span, page);
      if (rest == null || !binding) {
        break;
      }
      page = over(rest, source.read(List.of(rest)).getFirst());
    }
    existsNow.put(id, false);
  }

  private void deleteRecord(String id, ByteString key) {
    Part part = Keys.part(key);
    if (part == Part.IN) {
      Link.Builder link = Keys.link(key);
      if (binding && !link.getSource().equals(id)) {
        throw STILL_LINKED.because(
            "'%s' cannot be deleted while '%s' has a '%s' link to it; unlink that first"
                .formatted(id, link.getSource(), link.getType()));
      }
    } else if (!part.isCollectors()) {
      write(Records.tombstone(key));
      if (part == Part.OUT) {
        write(Records.tombstone(Keys.mirrorOf(key)));
      }
    }
  }

  private void add(SetProps amounts, Page found) {
    Entity entity = look(amounts.getId(), found);
    List<Prop> props = entity == null ? List.of() : entity.getPropsList();
    set(amounts.getId(), Props.sums(amounts.getId(), props, amounts.getPropsList()));
  }

  private void put(Entity wanted, Page page) {
    String id = wanted.getId();
    Entity entity = look(id, page);
    if (entity == null) {
      create(wanted);
      return;
    }
    String type = wanted.getType().isEmpty() ? entity.getType() : wanted.getType();
    List<Version> found = Pages.versions(page);
    // Even a put that changes nothing must leave a young record, or the sweep under way takes it.
    boolean condemned = Keys.part(found.getLast().getKey()) == Part.CONDEMNED;
    if (condemned || !type.equals(entity.getType())) {
      Header header = Protos.parse(Header.parser(), found.getFirst().getValue());
      write(Records.header(id, type, header.getPropsList()));
    }
    set(id, Props.changes(entity.getPropsList(), wanted.getPropsList()));
    if (wanted.getKept() && !entity.getKept()) {
      keep(id, true);
    }
    if (!wanted.getContent().isEmpty()) {
      Version content = Records.content(id, wanted.getContent());
      Version last = found.get(found.size() - (condemned ? 2 : 1));
      if (!last.getKey().equals(content.getKey()) || !last.getValue().equals(content.getValue())) {
        write(content);
      }
    }
  }

  /** What was read needs no check of its own, since the commit checks the read. */
  private @Nullable Entity look(String id, Page found) {
    Entity entity = Records.entity(found);
    if (binding) {
      Boolean assumed = existsNow.put(id, entity != null);
      if (assumed != null && assumed && entity == null) {
        throw NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it");
      }
    }
    return entity;
  }

  private void require(String id, boolean exists) {
    Boolean known = existsNow.putIfAbsent(id, exists);
    if (known == null) {
      expected.put(id, exists);
    } else if (known != exists && binding) {
      throw exists
          ? NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it")
          : ALREADY_EXISTS.because("the entity '" + id + "' exists already");
    }
  }

  private void writeRaw(Version version) {
    if (Keys.part(version.getKey()) == Part.HEADER) {
      existsNow.put(Keys.entity(version.getKey()), version.hasValue());
    }
    write(version.getStamp() == 0 ? version : version.toBuilder().clearStamp().build());
  }

  private void write(Version version) {
    writes.put(version.getKey(), version);
    if (!binding) {
      history.put(version.getKey(), stepsDone, version);
    }
  }
}
