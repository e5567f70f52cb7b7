package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.NEAR_LIMIT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.STILL_LINKED;

import com.google.common.collect.Lists;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.graph.Body;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.PropOperation;
import org.branchgraph.core.view.SpanReader;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into the records to write and the entities that must, or must not, exist. Most edits
 * are blind. A delete and a put depend on what is there, and read it from the source, as does an
 * add that is not left to the leader.
 */
final class Plan {
  /** Something that a transaction was asked to do. */
  sealed interface Step {}

  record UserEdit(Edit edit) implements Step {}

  record RawWrite(Version version) implements Step {}

  /** About what a record that is deleted takes in memory, beyond its key. */
  private static final int BYTES_PER_DELETED = 128;

  private static final int DELETE_BYTES_PER_STEP = 512;
  private static final int TIDIED_MAX = 10_000;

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

  private final Map<String, Long> propBytes = new LinkedHashMap<>();

  /** Each with the number of steps that came before its delete. */
  private final Map<String, Integer> cleared = new LinkedHashMap<>();

  /** Likewise, those of the cleared whose incoming links go too. */
  private final Map<String, Integer> detached = new HashMap<>();

  private long deleteBytes;
  private @Nullable PropOperations operations;

  /**
   * @param deleteBytes the memory for the tombstones of deletes; beyond it, entities are {@link
   *     #cleared}
   */
  Plan(RecordSource source, boolean binding, long deleteBytes) {
    this.deleteBytes = deleteBytes;
    this.source = source;
    this.binding = binding;
  }

  /** Leaves the conditions, and the adds that they can take, to these. A preview has none. */
  void delegateTo(PropOperations delegate) {
    operations = delegate;
  }

  List<PropOperation> operations(RecordSource inherited) {
    return operations == null ? List.of() : operations.build(inherited);
  }

  boolean isEmpty() {
    return writes.isEmpty() && expected.isEmpty() && (operations == null || operations.isEmpty());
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
    return Pages.visible(Pages.of(own, ByteString.EMPTY), withoutCleared(page, steps));
  }

  /**
   * For each entity that gets props, at least the bytes of its records that were written or read.
   */
  Map<String, Long> propBytes() {
    return propBytes;
  }

  /** The deleted entities whose stored records must all go, though the writes do not list them. */
  Set<String> cleared() {
    return cleared.keySet();
  }

  /** Of those entities, the ones whose stored incoming links must go too. */
  Set<String> detached() {
    return detached.keySet();
  }

  /** Of those records, the ones that are written again after the delete. */
  Set<ByteString> writtenAgain() {
    return writes.values().stream()
        .filter(Version::hasValue)
        .map(Version::getKey)
        .filter(key -> isCleared(key, Integer.MAX_VALUE))
        .collect(Collectors.toSet());
  }

  private boolean isCleared(ByteString key, int steps) {
    Part part = Keys.part(key);
    String owner = part == Part.IN ? Keys.link(key).getSource() : Keys.entity(key);
    boolean unlinked =
        !detached.isEmpty()
            && (part == Part.IN || part == Part.OUT)
            && detached.getOrDefault(Keys.link(key).getTarget(), Integer.MAX_VALUE) < steps;
    return unlinked || (part.isData() && cleared.getOrDefault(owner, Integer.MAX_VALUE) < steps);
  }

  private Page withoutCleared(Page page, int steps) {
    return cleared.isEmpty() ? page : Pages.retain(page, record -> !isCleared(record.key(), steps));
  }

  /** The page as it is with this plan's writes. */
  private Page over(Span span, Page page) {
    Page left = withoutCleared(page, Integer.MAX_VALUE);
    Span covered = Spans.covered(span, page);
    Collection<Version> own = writes.subMap(covered.getFrom(), covered.getTo()).values();
    return own.isEmpty() ? left : Pages.visible(Pages.of(own, ByteString.EMPTY), left);
  }

  void add(List<Step> steps) {
    deleteBytes += (long) DELETE_BYTES_PER_STEP * steps.size();
    for (int i = 0; i < steps.size(); i++) {
      switch (steps.get(i)) {
        case UserEdit(Edit edit) -> apply(edit, find(edit, steps.subList(i, steps.size())));
        case RawWrite(Version version) -> writeRaw(version);
      }
      stepsDone++;
    }
    fetched.clear();
  }

  /**
   * Refuses the plan if it takes any of these entities' props past the limits. Also drops the
   * records of removed props where they hide nothing, since they would pile up.
   */
  void measure(List<String> ids) {
    if (operations != null && ids.stream().anyMatch(operations::addsTo)) {
      throw NEAR_LIMIT.because("the sums must be known to be measured");
    }
    SpanReader reader =
        new SpanReader(
            Lists.transform(ids, id -> Spans.entity(id, Part.HEADER, Part.PROP)), source::read);
    List<Version> tidied = new ArrayList<>(0);
    for (String id : ids) {
      Body before = new Body(prop -> {});
      Body after = new Body(prop -> {});
      reader.next(
          (span, page) -> {
            Pages.versions(page).forEach(before::add);
            for (Version record : Pages.versions(over(span, page))) {
              if (!after.add(record) && tidied.size() < TIDIED_MAX) {
                tidied.add(Records.detached(Records.tombstone(record.getKey())));
              }
            }
          });
      before.finish();
      after.finish();
      Limits.checkGrowth(id, before.size(), after.size());
    }
    tidied.forEach(this::write);
  }

  /** What the edit depends on; for a delete, the first page of that. */
  private Page find(Edit edit, List<Step> ahead) {
    Span span = dependency(edit);
    if (span == null) {
      return Pages.EMPTY;
    }
    while (!fetched.containsKey(span)) {
      prefetch(ahead);
    }
    Page first = fetched.get(span);
    return over(span, edit.hasDelete() ? first : source.complete(span, first, Part.IN));
  }

  /** Only one reply is held at a time. */
  private void prefetch(List<Step> steps) {
    Set<Span> wanted = new LinkedHashSet<>();
    for (int i = 0; i < steps.size() && wanted.size() < RecordSource.SPANS_PER_READ; i++) {
      Span span = steps.get(i) instanceof UserEdit(Edit edit) ? dependency(edit) : null;
      if (span != null) {
        wanted.add(span);
      }
    }
    fetched.clear();
    Iterator<Page> pages = source.read(List.copyOf(wanted)).iterator();
    for (Span span : wanted) {
      Page page = pages.next();
      if (!page.getResume().equals(span.getFrom())) {
        fetched.put(span, page);
      }
    }
  }

  private @Nullable Span dependency(Edit edit) {
    return switch (edit.getKindCase()) {
      case DELETE -> Spans.entity(edit.getDelete(), Part.HEADER, Part.IN);
      case ADD ->
          undelegated(edit.getAdd()).isEmpty()
              ? null
              : Spans.entity(edit.getAdd().getId(), Part.HEADER, Part.CONTENT);
      case PUT -> Spans.entity(edit.getPut().getId(), Part.HEADER, Part.CONDEMNED);
      case CREATE,
          SET,
          SET_CONTENT,
          LINK,
          UNLINK,
          KEEP,
          RELEASE,
          REQUIRE,
          SET_FRAME,
          KIND_NOT_SET ->
          null;
    };
  }

  private void apply(Edit edit, Page found) {
    switch (edit.getKindCase()) {
      case CREATE -> create(edit.getCreate());
      case SET -> set(edit.getSet().getId(), edit.getSet().getPropsList());
      case SET_CONTENT -> {
        require(edit.getSetContent().getId(), true);
        write(Records.content(edit.getSetContent().getId(), edit.getSetContent().getContent()));
      }
      case LINK -> link(edit.getLink(), Records.linkValue(edit.getLink()));
      case UNLINK -> link(edit.getUnlink(), null);
      case DELETE -> delete(edit.getDelete(), edit.getDetach(), found);
      case ADD -> add(edit.getAdd(), found);
      case PUT -> put(edit.getPut(), found);
      case KEEP -> keep(edit.getKeep(), true);
      case RELEASE -> keep(edit.getRelease(), false);
      case REQUIRE -> {
        if (operations != null) {
          operations.require(edit.getRequire());
        }
      }
      case SET_FRAME, KIND_NOT_SET -> throw new IllegalArgumentException("not a single edit");
    }
  }

  private void create(Entity entity) {
    require(entity.getId(), false);
    existsNow.put(entity.getId(), true);
    writeProps(
        entity.getId(), Records.header(entity.getId(), entity.getType(), entity.getPropsList()));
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
    props.forEach(
        prop -> writeProps(id, Records.of(Keys.prop(id, prop.getName()), prop.getValue())));
  }

  private void link(Link link, @Nullable ByteString value) {
    require(link.getSource(), true);
    require(link.getTarget(), true);
    for (ByteString key : List.of(Keys.out(link), Keys.in(link))) {
      write(value == null ? Records.tombstone(key) : Records.of(key, value));
    }
  }

  /** Every record gets a tombstone, so the id can be used again with nothing left over. */
  private void delete(String id, boolean detach, Page found) {
    see(id, Messages.exists(found));
    require(id, true);
    Span rest = Spans.entity(id, Part.HEADER, Part.IN);
    for (Page page = found; deleteBytes > 0 && !cleared.containsKey(id); page = read(rest)) {
      deleteRecords(id, detach, page);
      rest = Spans.after(rest, page);
      if (rest == null || !binding || deleteBytes <= 0) {
        break;
      }
    }
    if (rest != null) {
      clear(id, detach);
    }
    existsNow.put(id, false);
  }

  private void clear(String id, boolean detach) {
    cleared.putIfAbsent(id, stepsDone);
    write(Records.tombstone(Keys.header(id)));
    Span written = Spans.entity(id, Part.HEADER, detach ? Part.IN : Part.OUT);
    deleteRecords(id, detach, over(written, Pages.EMPTY));
    if (detach) {
      detached.putIfAbsent(id, stepsDone);
      return;
    }
    for (Span rest = Spans.links(id, true, null); binding && rest != null; ) {
      Page page = read(rest);
      deleteRecords(id, false, page);
      rest = Spans.after(rest, page);
    }
  }

  private Page read(Span span) {
    return over(span, source.read(List.of(span)).getFirst());
  }

  private void deleteRecords(String id, boolean detach, Page page) {
    for (Version record : Pages.versions(page)) {
      deleteRecord(id, detach ? Keys.atSource(record.getKey()) : record.getKey());
    }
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
    }
    for (ByteString gone : Keys.goingWith(key)) {
      deleteBytes -= gone.size() + BYTES_PER_DELETED;
      write(Records.detached(Records.tombstone(gone)));
    }
  }

  private void add(SetProps amounts, Page found) {
    String id = amounts.getId();
    List<Prop> own = undelegated(amounts);
    Entity entity = own.isEmpty() ? null : look(id, found);
    set(id, Props.sums(id, entity == null ? List.of() : entity.getPropsList(), own));
    for (Prop amount : amounts.getPropsList()) {
      if (operations != null && operations.canAdd(id, amount.getName())) {
        operations.add(id, amount);
        propBytes.merge(
            id, (long) Keys.prop(id, amount.getName()).size() + Values.NUMBER_BYTES_MAX, Long::sum);
      }
    }
  }

  private List<Prop> undelegated(SetProps amounts) {
    PropOperations delegate = operations;
    return amounts.getPropsList().stream()
        .filter(amount -> delegate == null || !delegate.canAdd(amounts.getId(), amount.getName()))
        .toList();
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
    boolean flagged = condemned && found.getLast().getValue().equals(Condemned.FLAGGED);
    if (flagged || !type.equals(entity.getType())) {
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
    see(id, Messages.exists(found));
    propBytes.merge(id, (long) found.getRecords().size(), Long::sum);
    return Records.entity(found);
  }

  private void see(String id, boolean exists) {
    if (binding) {
      Boolean assumed = existsNow.put(id, exists);
      if (assumed != null && assumed && !exists) {
        throw NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it");
      }
    }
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

  private void writeProps(String id, Version record) {
    propBytes.merge(id, (long) record.getSerializedSize(), Long::sum);
    write(record);
  }

  private void write(Version version) {
    writes.put(version.getKey(), version);
    if (!binding) {
      history.put(version.getKey(), stepsDone, version);
    }
  }
}
