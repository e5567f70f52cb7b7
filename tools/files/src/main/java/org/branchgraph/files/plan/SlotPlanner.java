package org.branchgraph.files.plan;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Slot;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Values;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Plans one entity's file and store. Its hidden props and its slots are one value, which no table
 * owns a part of: one commit replaces it if the files have all of it, and otherwise it stays.
 */
final class SlotPlanner {
  /** Below the edits that a transaction may have. */
  private static final int SLOTS_AT_ONCE_MAX = 99_000;

  private final Plan plan;
  private final String id;

  private @Nullable Fact rowFact;
  private @Nullable Entity row;

  /** Null for a new entity, and for one of which the files have only links. */
  private @Nullable Entity stored;

  private final List<Slot> listed = new ArrayList<>();
  private final List<Link> added = new ArrayList<>();
  private @Nullable Fact firstLink;
  private String fileChunk = "";
  private boolean hasStoredSlots;
  private boolean losesChunks;
  private boolean overwritesChunks;

  private SlotPlanner(Plan plan, String id) {
    this.plan = plan;
    this.id = id;
  }

  /** Whether the row, or the stored entity, describes a file or a store. */
  static boolean holdsChunks(Entity entity) {
    return !Chunks.isChunk(entity.id())
        && (entity.props().keySet().containsAll(List.of(Chunks.SIZE, Chunks.HASH))
            || entity.props().keySet().stream().anyMatch(Chunks::describesStore));
  }

  static String needsLinks(String id) {
    return "%s is a file or store, and its props that start with ~ need its links of the type ~chunk; import those of the same export too, or leave out both"
        .formatted(quote(id));
  }

  static boolean isSlot(Link link) {
    return Chunks.fillsSlot(link.source(), link.type(), link.target(), link.key());
  }

  /** What is left of a row for the other planners, if its entity exists. */
  static Entity withoutChunks(Entity row) {
    return with(
        row, Maps.filterKeys(row.props(), name -> !Chunks.isHidden(name)), ByteString.EMPTY);
  }

  /** A store's metadata comes last, since its missing chunks would read as fill values. */
  static Edit withoutMetadata(Edit edit) {
    if (edit.getCreate().getPropsList().stream()
        .noneMatch(prop -> Chunks.describesStore(prop.getName()))) {
      return edit;
    }
    Entity row = Entity.of(edit.getCreate());
    var props = Maps.filterKeys(row.props(), name -> !Chunks.describesStore(name));
    return edit.toBuilder().setCreate(Edits.encode(with(row, props, row.content()))).build();
  }

  private static Entity with(Entity row, Map<String, Object> props, ByteString content) {
    return new Entity(row.id(), row.type(), props, content, row.kept());
  }

  static void addRow(Plan plan, Fact at, Entity row, @Nullable Entity stored) {
    plan.slots.add(Fact.of(row, at.file(), at.line()).within(row.id(), "", Tag.ROW));
    if (stored != null) {
      plan.slots.add(Fact.of(stored, 0, 0).within(row.id(), "", Tag.ON_BRANCH));
    }
  }

  /** Takes a row's link, or with {@link Tag#STAYS} a stored one. */
  static void addLink(Plan plan, Fact fact, Link link) {
    plan.slots.add(fact.within(link.source(), "/" + link.key(), fact.tag()));
  }

  static void run(Plan plan, PeekingIterator<Fact> facts) {
    while (facts.hasNext()) {
      var planner = new SlotPlanner(plan, facts.peek().reach());
      while (facts.hasNext() && facts.peek().reach().equals(planner.id)) {
        planner.take(facts);
      }
      planner.finish();
    }
  }

  /** The facts of one slot, or of the entity itself, which come first. */
  private void take(PeekingIterator<Fact> facts) {
    String name = facts.peek().name();
    Link wanted = null;
    Set<String> held = new HashSet<>();
    while (facts.hasNext() && facts.peek().name().equals(name)) {
      Fact fact = facts.next();
      switch (fact.tag()) {
        case ROW -> {
          rowFact = fact;
          row = fact.entity();
        }
        case ON_BRANCH -> stored = fact.entity();
        case STAYS -> held.add(fact.link().getTarget());
        default -> wanted = read(fact, wanted);
      }
    }
    hasStoredSlots |= !held.isEmpty();
    if (wanted == null) {
      losesChunks |= !held.isEmpty();
      return;
    }
    overwritesChunks |= !Set.of(wanted.target()).containsAll(held);
    if (wanted.key().equals(Chunks.FILE_SLOT)) {
      fileChunk = wanted.target();
    }
    if (held.isEmpty()) {
      added.add(wanted);
    }
    if (isTooLarge()) {
      fillEmptySlots();
    } else {
      listed.add(Slot.newBuilder().setKey(wanted.key()).setChunk(wanted.target()).build());
    }
  }

  private @Nullable Link read(Fact fact, @Nullable Link earlier) {
    Link link = Link.of(fact.link());
    if (!plan.outline.isLinkKept(fact.number())) {
      plan.skipped.increment();
      if (rowFact != null) {
        plan.refusals.offer(fact, quote(id) + " would lack this chunk; give that a row too");
      }
      return earlier;
    } else if (earlier != null && !earlier.target().equals(link.target())) {
      plan.refusals.offer(fact, quote(id) + " has another chunk under this key; remove one");
    }
    plan.links.add(earlier == null ? 1 : 0);
    firstLink = firstLink == null ? fact : firstLink;
    return link;
  }

  private boolean isTooLarge() {
    return listed.size() > SLOTS_AT_ONCE_MAX;
  }

  private void fillEmptySlots() {
    added.forEach(link -> plan.newLinks.add(Fact.of(Fact.place(link), Edits.link(link))));
    added.clear();
  }

  private void finish() {
    if (row != null && rowFact != null) {
      finish(rowFact, row);
    } else if (firstLink != null) {
      if (overwritesChunks || (hasStoredSlots && !added.isEmpty())) {
        plan.refusals.offer(
            firstLink,
            "%s has other chunks on the branch; give it its row of the same export, or leave out the links of the type ~chunk"
                .formatted(quote(id)));
      }
      fillEmptySlots();
    }
  }

  private void finish(Fact at, Entity row) {
    boolean isFile = row.content().equals(Chunks.STAND_IN);
    Map<String, Object> hidden = hidden(row);
    boolean isSame = stored != null && hidden.equals(hidden(stored));
    if (firstLink == null && isSame) {
      putContent(isFile ? ByteString.EMPTY : row.content());
    } else if ((firstLink == null && hasStoredSlots) || (isFile && !namesFileChunk(hidden))) {
      plan.refusals.offer(at, needsLinks(id));
    } else if (stored == null) {
      fillEmptySlots();
      setMetadata(row, true);
    } else if (!isTooLarge()) {
      if (isSame && added.isEmpty() && !overwritesChunks && !losesChunks) {
        putContent(row.content());
      } else {
        replace(row, stored);
      }
    } else if (!overwritesChunks && !losesChunks && (isSame || metadata(stored).isEmpty())) {
      setMetadata(row, false);
      putContent(row.content());
    } else {
      plan.refusals.offer(
          at,
          "the store %s has too many chunks to be replaced in one commit; delete it first"
              .formatted(quote(id)));
    }
  }

  private boolean namesFileChunk(Map<String, Object> hidden) {
    return !fileChunk.isEmpty()
        && Chunks.hashIn(fileChunk).equals(hidden.get(Chunks.HASH))
        && hidden.get(Chunks.SIZE) instanceof Long;
  }

  private void putContent(ByteString content) {
    if (!content.isEmpty()) {
      var change = SetContent.newBuilder().setId(id).setContent(content);
      plan.fileChanges.add(
          Fact.of(Fact.place(id), Edit.newBuilder().setSetContent(change).build()));
    }
  }

  private void setMetadata(Entity row, boolean isNew) {
    if (!metadata(row).isEmpty()) {
      var set = SetProps.newBuilder().setId(id).addAllProps(Values.encode(metadata(row)));
      (isNew ? plan.newStores : plan.fileChanges)
          .add(Fact.of(Fact.place(id), Edit.newBuilder().setSet(set).build()));
    }
  }

  /** The edits rest on nothing that was read, so they may meet any other writer. */
  private void replace(Entity row, Entity old) {
    List<Edit> edits = new ArrayList<>();
    edits.add(chunks(EditChunks.newBuilder().setClear("")));
    listed.forEach(slot -> edits.add(chunks(EditChunks.newBuilder().setSet(slot))));
    var put = Edits.encode(new Entity(id, "", hidden(row), row.content(), false)).toBuilder();
    if (!row.props().containsKey(Chunks.LOOSE_KEYS)) {
      put.addPropsBuilder().setName(Chunks.LOOSE_KEYS);
    }
    boolean losesFile = fileChunk.isEmpty() && old.props().containsKey(Chunks.HASH);
    edits.add(Edit.newBuilder().setPut(put).setSetsContent(losesFile).build());
    plan.fileChanges.add(Fact.of(Fact.place(id), edits.toArray(Edit[]::new)));
  }

  private Edit chunks(EditChunks.Builder edit) {
    return Edit.newBuilder().setChunks(edit.setId(id)).build();
  }

  private static Map<String, Object> hidden(Entity entity) {
    return Maps.filterKeys(entity.props(), Chunks::isHidden);
  }

  private static Map<String, Object> metadata(Entity entity) {
    return Maps.filterKeys(entity.props(), Chunks::describesStore);
  }
}
