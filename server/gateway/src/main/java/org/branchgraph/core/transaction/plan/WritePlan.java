package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.NEAR_LIMIT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.STILL_LINKED;
import static org.branchgraph.core.runtime.Invariants.present;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Slack;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into the records to write and the entities that must, or must not, exist. Most edits
 * are blind. A delete, a put and a link's update depend on what is there, and read it from the
 * source, as does an add that is not left to the leader. Every edit but a condition writes some
 * record of its entity, even if it changes nothing, since that is how the collector knows the
 * entity to be in use.
 */
public final class WritePlan {
  /** Something that a transaction was asked to do. */
  public sealed interface Step {}

  /** One that counts as an edit of its client. */
  public sealed interface EditStep extends Step {
    Edit edit();
  }

  public record UserEdit(Edit edit) implements EditStep {}

  /**
   * Sets some props of the edit's link, which keeps the others that it has at the commit.
   *
   * @param mayCreate whether the link may be missing
   */
  public record LinkUpdate(Edit edit, boolean mayCreate) implements EditStep {
    Span span() {
      return Spans.of(Keys.out(edit.getLink()));
    }
  }

  /**
   * A frame's row: an edit that sets some props, and so needs no read. It is kept as bytes, which
   * take a third of the room.
   */
  public record PackedRow(ByteString bytes) implements Step {
    public Edit edit() {
      return Protos.parse(Edit.parser(), bytes);
    }
  }

  public record RawWrite(Version version) implements Step {}

  /** About what a record that is deleted takes in memory, beyond its key. */
  private static final int BYTES_PER_DELETED = 128;

  /** The memory for the tombstones of deletes; beyond it, entities are cleared. */
  private static final long DELETE_BYTES = 4 << 20;

  private static final int DELETE_BYTES_PER_STEP = 512;
  private static final int STEPS_AHEAD_MAX = 4096;

  private final RecordSource source;
  private final RequestBudget requestBudget;

  /** Pays for the writes. */
  private final LongConsumer memory;

  /** False for a preview on a snapshot that may be stale, where the commit will judge instead. */
  private final boolean binding;

  private final WriteSet writes;
  private final NamedEntities subjects;
  private final BlindEdits blind;
  private Map<Span, Page> fetched = Map.of();

  private final Rebirths rebirths = new Rebirths();

  /** The entities that edits have read, until the last step that needs each. */
  private final Map<String, Draft> drafts = new HashMap<>();

  private final Set<String> deleted = new HashSet<>();
  private final Set<String> linkedByRemains = new HashSet<>();

  private long deleteBytes = DELETE_BYTES;
  private @Nullable PropOperations operations;

  /** If present, the only props whose stored values the writes depend on, by entity. */
  private @Nullable SetMultimap<String, ByteString> propsDependedOn;

  private record Draft(EntityDraft entity, long weight) {}

  private WritePlan(
      RecordSource source, boolean binding, RequestBudget requestBudget, LongConsumer memory) {
    this.source = source;
    this.binding = binding;
    this.requestBudget = requestBudget;
    this.memory = memory;
    writes = new WriteSet(!binding);
    subjects = new NamedEntities(binding);
    blind = new BlindEdits(subjects, this::write);
  }

  public WriteSet writes() {
    return writes;
  }

  public static WritePlan binding(RecordSource source, RequestBudget requestBudget) {
    return new WritePlan(source, true, requestBudget, requestBudget::take);
  }

  /** It lives as long as its transaction, whose account is given. */
  public static WritePlan preview(
      RecordSource source, RequestBudget requestBudget, Account account) {
    return new WritePlan(source, false, requestBudget, account::keep);
  }

  /** Leaves the conditions, and the adds that they can take, to these. A preview has none. */
  public void delegateTo(PropOperations delegate) {
    operations = delegate;
  }

  /**
   * For a plan of these steps whose last try met another writer. Its puts write all that they are
   * given, so that it does not conflict with writes to props again.
   */
  public void dependOnLittle(List<Step> steps) {
    SetMultimap<String, ByteString> props = LinkedHashMultimap.create();
    for (Step step : steps) {
      requestBudget.step(0);
      if (step instanceof UserEdit(Edit edit) && entityReadBy(edit) instanceof String id) {
        edit.getAdd().getPropsList().forEach(prop -> props.put(id, Keys.prop(id, prop.getName())));
        if (edit.getAdd().getPropsCount() + edit.getPut().getPropsCount() == 0) {
          props.put(id, EntityDraft.unchangedKey(id));
        }
      }
    }
    requestBudget.take(2L * Weights.ENTRY * props.size());
    propsDependedOn = props;
  }

  public void addTo(CommitRequest.Builder request, RecordSource inherited, boolean mayPackContent) {
    if (operations != null) {
      request.addAllOperations(operations.build(inherited));
    }
    writes.addTo(request, mayPackContent, requestBudget);
  }

  /** For an entity that it creates, and whose id the branch inherits. */
  void markReplacement(String id) {
    write(Records.of(Rebirth.replacement(id), ByteString.EMPTY));
  }

  Collection<Subject> subjects() {
    return subjects.all();
  }

  public void add(List<Step> steps) {
    deleteBytes += (long) DELETE_BYTES_PER_STEP * steps.size();
    Map<String, Integer> lastUses = null;
    for (int i = 0; i < steps.size(); i++) {
      requestBudget.step(0);
      switch (steps.get(i)) {
        case UserEdit(Edit edit) -> {
          apply(edit, i == 0 ? steps : steps.subList(i, steps.size()));
          String read = drafts.isEmpty() ? null : entityReadBy(edit);
          if (read != null) {
            lastUses = lastUses == null ? lastUses(steps) : lastUses;
            if (lastUses.remove(read, i)) {
              requestBudget.giveBack(present(drafts.remove(read), "a draft").weight());
            }
          }
        }
        case LinkUpdate update -> update(update, steps.subList(i, steps.size()));
        case PackedRow row -> apply(row.edit(), List.of());
        case RawWrite(Version version) -> writeRaw(version);
      }
      writes.endStep();
    }
    fetched = Map.of();
  }

  private Map<String, Integer> lastUses(List<Step> steps) {
    Map<String, Integer> last = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      String read = steps.get(i) instanceof UserEdit(Edit edit) ? entityReadBy(edit) : null;
      if (read != null) {
        requestBudget.step(0);
        last.put(read, i);
      }
    }
    return last;
  }

  /**
   * Refuses the plan if it takes any of these entities' props past the limits. Returns, by entity,
   * how much others may write to them meanwhile, if anything.
   */
  Map<String, Slack> measure(List<String> ids) {
    if (operations != null && ids.stream().anyMatch(operations::addsTo)) {
      throw NEAR_LIMIT.because("the sums must be known to be measured");
    }
    Measurement measured = Measurement.of(ids, source, writes, requestBudget);
    measured.tidied().forEach(this::write);
    Map<String, Slack> slacks = new HashMap<>();
    measured
        .slacks()
        .forEach(
            (id, slack) -> {
              if (propsDependedOn != null && !deleted.contains(id)) {
                slacks.put(id, slack.addAllDependedOn(propsDependedOn.get(id)).build());
              }
            });
    return slacks;
  }

  /** The first page of a span that the first of these steps depends on. */
  private Page fetch(Span span, List<Step> ahead) {
    while (!fetched.containsKey(span)) {
      prefetch(ahead.subList(0, Math.min(ahead.size(), STEPS_AHEAD_MAX)));
    }
    return fetched.get(span);
  }

  /** What was read needs no check of its own, since the commit checks the read. */
  private EntityDraft look(String id, List<Step> ahead) {
    Draft draft = drafts.get(id);
    if (draft == null) {
      Page records =
          writes.over(body(id), source.complete(body(id), fetch(body(id), ahead), Part.IN));
      EntityDraft entity = new EntityDraft(id, source.forkedAt());
      for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
        entity.apply(record.version());
        requestBudget.step(record.value().size());
      }
      draft = new Draft(entity, records.bytes() + Weights.ENTRY * (2L + entity.propCount()));
      requestBudget.take(draft.weight());
      drafts.put(id, draft);
      Subject subject = subjects.of(id);
      subject.addPropBytes(records.bytes());
      if (propsDependedOn != null && subject.exists == null && entity.exists()) {
        // Its props may grow before the commit, so the leader must see that there is room.
        subject.expected = true;
      }
    }
    subjects.see(id, draft.entity().exists());
    return draft.entity();
  }

  /** Only one reply is held at a time. */
  private void prefetch(List<Step> steps) {
    Set<Span> wanted = new LinkedHashSet<>();
    List<String> toDelete = new ArrayList<>(0);
    for (int i = 0; i < steps.size() && wanted.size() < RecordSource.SPANS_PER_READ; i++) {
      if (steps.get(i) instanceof UserEdit(Edit edit) && dependency(edit) instanceof Span span) {
        wanted.add(span);
        if (edit.hasDelete()) {
          toDelete.add(edit.getDelete());
        }
      } else if (steps.get(i) instanceof LinkUpdate update) {
        wanted.add(update.span());
      }
    }
    fetched = new HashMap<>();

    Iterator<Page> pages = source.read(List.copyOf(wanted)).iterator();
    for (Span span : wanted) {
      Page page = pages.next();
      if (!page.isUnread(span)) {
        fetched.put(span, page);
        narrow(span);
      }
    }
    rebirths.find(source, wanted, fetched);
    toDelete.removeIf(id -> !fetched.containsKey(whole(id)));
    linkedByRemains.addAll(source.linkedByRemains(toDelete));
  }

  private void narrow(Span span) {
    String id = Keys.entity(span.getFrom());
    if (propsDependedOn != null && span.equals(body(id))) {
      List<Span> parts = new ArrayList<>(List.of(Spans.of(Keys.header(id))));
      propsDependedOn.get(id).forEach(key -> parts.add(Spans.of(key)));
      source.narrow(span, parts);
    }
  }

  /** What has yet to be read for the edit. */
  private @Nullable Span dependency(Edit edit) {
    if (edit.hasDelete()) {
      return deleted.contains(edit.getDelete()) ? null : whole(edit.getDelete());
    } else if (edit.hasChunks()) {
      return ChunkEdits.dependency(edit.getChunks());
    }
    String id = entityReadBy(edit);
    return id == null || drafts.containsKey(id) ? null : body(id);
  }

  private static Span body(String id) {
    return Spans.entity(id, Part.HEADER, Part.CONTENT);
  }

  private static Span whole(String id) {
    return Spans.entity(id, Part.HEADER, Part.IN);
  }

  /** The entity whose present state the edit's writes depend on, a delete's aside. */
  private @Nullable String entityReadBy(Edit edit) {
    if (edit.hasPut()) {
      return edit.getPut().getId();
    } else if (edit.hasAdd() && !isDelegated(edit.getAdd())) {
      return edit.getAdd().getId();
    }
    return edit.hasSet() && edit.getSet().getPropsCount() == 0 ? edit.getSet().getId() : null;
  }

  private void apply(Edit edit, List<Step> ahead) {
    switch (edit.getKindCase()) {
      case CREATE -> {
        verifyIfAssumed(edit.getCreate().getId());
        blind.apply(edit);
      }
      case SET_CONTENT, LINK, UNLINK, KEEP, RELEASE -> blind.apply(edit);
      case SET -> {
        if (!BlindEdits.isBlind(edit)) {
          touch(edit.getSet().getId(), ahead);
        }
        blind.apply(edit);
      }
      case DELETE -> delete(edit.getDelete(), edit.getDetach(), ahead);
      case ADD -> add(edit.getAdd(), ahead);
      case PUT -> put(edit, ahead);
      case CHUNKS -> {
        Span span = ChunkEdits.dependency(edit.getChunks());
        new ChunkEdits(subjects, blind, this::read, binding)
            .apply(edit.getChunks(), writes.over(span, fetch(span, ahead)));
      }
      case REQUIRE -> {
        if (operations != null) {
          operations.require(edit.getRequire());
        }
      }
      case SET_FRAME, KIND_NOT_SET -> throw new IllegalArgumentException("not a single edit");
    }
  }

  private void update(LinkUpdate update, List<Step> ahead) {
    Link given = update.edit().getLink();
    PageCursor stored = PageCursor.of(writes.over(update.span(), fetch(update.span(), ahead)));
    List<Prop> props = new ArrayList<>();
    if (stored.valid()) {
      props.addAll(Records.packedLinkProps(stored.value()));
    } else if (binding && !update.mayCreate()) {
      throw NOT_FOUND.because(
          "the '%s' link from '%s' to '%s' has been removed"
              .formatted(given.getType(), given.getSource(), given.getTarget()));
    }
    props.addAll(given.getPropsList());
    Link.Builder whole = given.toBuilder().clearProps().addAllProps(Records.tidy(props));
    Edit link = Edit.newBuilder().setLink(whole).build();
    Limits.check(link);
    blind.apply(link);
  }

  /** A plan that fails is never checked by a leader, so it must not fail over an assumption. */
  private void verifyIfAssumed(String id) {
    if (binding && subjects.isAssumedToExist(id)) {
      verifyStored(id);
    }
  }

  private void verifyStored(String id) {
    subjects.verify(
        id, () -> Messages.exists(source.read(List.of(Spans.of(Keys.header(id)))).getFirst()));
  }

  /** Every record gets a tombstone, so the id can be used again with nothing left over. */
  private void delete(String id, boolean detach, List<Step> ahead) {
    if (deleted.contains(id)) {
      deleteAgain(id, detach);
      return;
    }
    Span rest = whole(id);
    Page found = writes.over(rest, fetch(rest, ahead));
    deleted.add(id);
    subjects.see(id, Messages.exists(found));
    subjects.require(id, true);
    for (Page page = found; deleteBytes > 0 && !writes.cleared().contains(id); page = read(rest)) {
      deleteRecords(id, detach, page);
      rest = Spans.after(rest, page);
      if (rest == null || !binding || deleteBytes <= 0) {
        break;
      }
    }
    if (rest != null) {
      clear(id, detach);
    }
    if (linkedByRemains.remove(id)) {
      write(Rebirth.deleted(id, source.stamp(), false));
    }
    subjects.of(id).exists = false;
  }

  /** What was stored is gone already, so only what has been written since is left. */
  private void deleteAgain(String id, boolean detach) {
    subjects.require(id, true);
    for (ByteString key : writes.liveKeys(whole(id))) {
      deleteRecord(id, detach ? Keys.atSource(key) : key);
    }
    if (writes.cleared().contains(id)) {
      writes.clear(id, detach);
    }
    subjects.of(id).exists = false;
  }

  private void clear(String id, boolean detach) {
    writes.clear(id, detach);
    write(Records.tombstone(Keys.header(id)));
    Span written = Spans.entity(id, Part.HEADER, detach ? Part.IN : Part.OUT);
    deleteRecords(id, detach, writes.over(written, Pages.EMPTY));
    for (Span rest = Spans.links(id, true, null); binding && !detach && rest != null; ) {
      Page page = read(rest);
      deleteRecords(id, false, page);
      rest = Spans.after(rest, page);
    }
  }

  private Page read(Span span) {
    return writes.over(span, source.read(List.of(span)).getFirst());
  }

  private void deleteRecords(String id, boolean detach, Page page) {
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      deleteRecord(id, detach ? Keys.atSource(record.key()) : record.key());
    }
  }

  private void deleteRecord(String id, ByteString key) {
    Part part = Keys.part(key);
    if (part == Part.IN) {
      Link.Builder link = Keys.link(key);
      if (binding && !link.getSource().equals(id)) {
        verifyStored(link.getSource());
        verifyStored(id);
        throw STILL_LINKED.because(
            "'%s' cannot be deleted while '%s' has a '%s' link to it; unlink that first"
                .formatted(id, link.getSource(), link.getType()));
      }
    }
    if (part == Part.PROP && Rebirth.isRevival(key) && source.marksDeletions()) {
      linkedByRemains.remove(id);
      write(Rebirth.deleted(id, source.stamp(), true));
    }
    for (ByteString gone : Keys.goingWith(key)) {
      deleteBytes -= gone.size() + BYTES_PER_DELETED;
      write(Records.detached(Records.tombstone(gone)));
    }
  }

  private void add(SetProps amounts, List<Step> ahead) {
    String id = amounts.getId();
    EntityDraft entity = isDelegated(amounts) ? null : look(id, ahead);
    subjects.require(id, true);
    if (amounts.getPropsCount() == 0) {
      touch(id, ahead);
    }
    for (Prop amount : amounts.getPropsList()) {
      String name = amount.getName();
      if (operations != null && operations.canAdd(id, name)) {
        operations.add(id, amount);
        subjects.of(id).addPropBytes(Keys.prop(id, name).size() + Values.NUMBER_BYTES_MAX);
      } else {
        Value value = Values.decodeFor(List.of(), present(entity, "a draft").encoded(name));
        blind.writeProps(
            id, Records.of(Keys.prop(id, name), Values.sum(id, name, value, amount.getValue())));
      }
    }
  }

  private boolean isDelegated(SetProps amounts) {
    for (Prop amount : amounts.getPropsList()) {
      if (operations == null || !operations.canAdd(amounts.getId(), amount.getName())) {
        return false;
      }
    }
    return amounts.getPropsCount() > 0;
  }

  /** Writes only what differs, so that loading a table again costs one record for each row. */
  private void put(Edit put, List<Step> ahead) {
    Entity wanted = put.getPut();
    String id = wanted.getId();
    EntityDraft entity = look(id, ahead);
    List<Version> rebirth = entity.exists() || deleted.contains(id) ? List.of() : rebirths.take(id);
    if (!rebirth.isEmpty()) {
      // Its props are written below, where they replace the remains of the old ones.
      blind.create(Entity.newBuilder().setId(id).setType(wanted.getType()).build());
      rebirth.forEach(this::write);
    } else if (!entity.exists()) {
      blind.create(wanted);
      subjects.of(id).isUnstored |= rebirths.isUnstored(id);
      return;
    }
    boolean writesAll = propsDependedOn != null;
    List<Version> changes = new ArrayList<>();
    if ((put.getSetsType() || !wanted.getType().isEmpty())
        && !wanted.getType().equals(entity.type())) {
      changes.add(entity.retype(wanted.getType()));
    }
    Records.byName(wanted.getPropsList())
        .forEach(
            (name, value) -> {
              requestBudget.step(0);
              if (writesAll || !entity.has(name, value)) {
                changes.add(Records.of(Keys.prop(id, name), value));
              }
            });
    if (wanted.getKept() && (writesAll || !entity.isKept())) {
      changes.add(Records.kept(id, true));
    }
    if (put.getSetsContent() || !wanted.getContent().isEmpty()) {
      Version content = Records.content(id, wanted.getContent());
      if (writesAll || !entity.hasContent(content.getValue())) {
        changes.add(content);
      }
    }
    if (changes.isEmpty() && rebirth.isEmpty()) {
      touch(id, ahead);
    }
    for (Version change : changes) {
      if (Keys.part(change.getKey()) == Part.PROP) {
        blind.writeProps(id, change);
      } else {
        write(change);
      }
    }
  }

  private void touch(String id, List<Step> ahead) {
    EntityDraft entity = look(id, ahead);
    if (entity.exists()) {
      write(entity.unchangedRecord());
    }
  }

  private void writeRaw(Version version) {
    if (Keys.part(version.getKey()) == Part.HEADER) {
      subjects.of(Keys.entity(version.getKey())).exists = version.hasValue();
    }
    write(version.getStamp() == 0 ? version : version.toBuilder().clearStamp().build());
  }

  private void write(Version version) {
    Version replaced = writes.put(version);
    long weight = Weights.ofRecord(version) - (replaced == null ? 0 : Weights.ofRecord(replaced));
    memory.accept(Math.max(0, weight) + (binding ? 0 : 2 * Weights.ENTRY));
    requestBudget.step(Math.clamp(weight, 0, Integer.MAX_VALUE / 2) + version.getContent().size());

    Draft draft = drafts.isEmpty() ? null : drafts.get(Keys.entity(version.getKey()));
    if (draft != null) {
      draft.entity().apply(version);
    }
  }
}
