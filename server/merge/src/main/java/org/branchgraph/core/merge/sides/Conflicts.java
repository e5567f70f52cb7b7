package org.branchgraph.core.merge.sides;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Records;
import org.jspecify.annotations.Nullable;

/** Lists the places where the two sides disagree, in words. */
public final class Conflicts {
  public static final int LISTED_MAX = 1000;
  private static final int CHARACTERS_MAX = 200;
  private static final String ABSENT = "(none)";
  private static final String UNCLEAR = "(bases differ)";
  private static final String UNEXPLAINED = "deleted or collected";
  private static final String UNKNOWN = "(not known)";

  private final MergeResult.Builder result = MergeResult.newBuilder();

  /** Goes on from those of an earlier merge. */
  public static Conflicts of(MergeResult earlier) {
    Conflicts conflicts = new Conflicts();
    conflicts
        .result
        .addAllConflicts(earlier.getConflictsList())
        .setConflictCount(earlier.getConflictCount());
    return conflicts;
  }

  public boolean any() {
    return result.getConflictCount() > 0;
  }

  /** With the conflicts filled in. */
  public MergeResult.Builder result() {
    return result.clone();
  }

  /** One side has deleted the entity, and the other has changed it or its links. */
  public void entity(String id, boolean deletedInSource, String otherSide, boolean basesDiffer) {
    add(
        "entity",
        id,
        "",
        List.of(
            basesDiffer ? UNCLEAR : "exists",
            deletedInSource ? "deleted" : otherSide,
            deletedInSource ? otherSide : "deleted"));
  }

  /** The source lacks the entity, and its data is too old to say who removed it. */
  public void unexplained(String id) {
    add("entity", id, "", List.of("exists", UNEXPLAINED, "exists"));
  }

  /** The same of the target, while the source has changed the entity or its links. */
  public void unexplainedInTarget(String id, String inSource, boolean basesDiffer) {
    add("entity", id, "", List.of(basesDiffer ? UNCLEAR : "exists", inSource, UNEXPLAINED));
  }

  /** One side has an entity, and remains without a name may or may not be of the same one. */
  public void unproven(String id, MergeRequest.Side live) {
    boolean inSource = live == MergeRequest.Side.SOURCE;
    // If the other side is preferred, the merge has gone on as if that had deleted the entity.
    int assumed =
        Iterables.indexOf(
            result.getConflictsList(),
            each -> each.getKind().equals("entity") && each.getId().equals(id));
    if (assumed >= 0) {
      result.removeConflicts(assumed).setConflictCount(result.getConflictCount() - 1);
    }
    add(
        "entity",
        id,
        "",
        List.of(UNKNOWN, inSource ? "exists" : UNEXPLAINED, inSource ? UNEXPLAINED : "exists"));
  }

  /** The sides differ, and each may have the entity that was collected, or a new one. */
  public void oneOrTwo(String id) {
    add("entity", id, "", List.of(UNKNOWN, "exists", "differs"));
  }

  /** A limited merge leaves out this change, though it takes the opposite one at the same end. */
  public void partial(RecordChange change, @Nullable ByteString target) {
    add(
        "partial",
        change.key(),
        List.of(props(change.before()), props(change.after()), props(target)));
  }

  /** Each side reaches the entity, but only by links that the other has removed. */
  public void unreachable(String id) {
    add("unreachable", id, "", List.of("", "reached", "reached"));
  }

  public void type(String id, List<EntityState> sides) {
    add("type", id, "", Lists.transform(sides, EntityState::getType));
  }

  public void kept(String id, List<String> sides) {
    add("kept", id, "", sides);
  }

  public void prop(String id, String name, List<Value> sides) {
    add("prop", id, name, Lists.transform(sides, Conflicts::text));
  }

  /** A side has changed a prop that was merged already. */
  public void restateProp(String id, String name, PropSides was, PropSides is) {
    if (was.isConflict()) {
      result.setConflictCount(result.getConflictCount() - 1);
      int listed =
          Iterables.indexOf(
              result.getConflictsList(),
              each ->
                  each.getKind().equals("prop")
                      && each.getId().equals(id)
                      && each.getName().equals(name));
      if (listed >= 0) {
        result.removeConflicts(listed);
      }
    }
    if (is.isConflict()) {
      prop(id, name, is.values());
    }
  }

  public void content(String id, List<EntityState> sides) {
    add("content", id, "", Lists.transform(sides, Conflicts::content));
  }

  /** The sides differ in an array's metadata, or in a dimension or group that arrays share. */
  public void array(String id, String path, List<String> sides) {
    add("array", id, path, sides);
  }

  /** Takes the ids of the chunks that each side has under the key. */
  public void chunk(String id, String key, List<List<String>> sides) {
    add(
        "chunk",
        id,
        key,
        Lists.transform(
            sides, each -> each.isEmpty() ? ABSENT : "hash " + Chunks.hashIn(each.getFirst())));
  }

  public void link(RecordChange change, @Nullable ByteString target) {
    List<@Nullable ByteString> values = Arrays.asList(change.before(), change.after(), target);
    // One side may have removed a link of which the other has changed only the origins.
    boolean propsDiffer = values.stream().map(Conflicts::props).distinct().count() == values.size();
    add(
        "link",
        change.key(),
        values.stream().map(link -> props(link) + (propsDiffer ? "" : tables(link))).toList());
  }

  private static String tables(@Nullable ByteString link) {
    return link == null || Bases.UNCLEAR_BYTES.equals(link)
        ? ""
        : Origins.of(link).stream()
            .map(origin -> " in the table " + origin.getTable())
            .collect(Collectors.joining(" and"));
  }

  /** The source differs thus from the target, and either may have put a value back. */
  public void unsure(EntityChange difference) {
    add(
        "unsure",
        difference.getId(),
        "",
        List.of(
            UNKNOWN,
            difference.hasAfter() ? "exists" : ABSENT,
            !difference.hasBefore() ? ABSENT : difference.hasAfter() ? "differs" : "exists"));
  }

  public void unsure(RecordChange difference) {
    add(
        "unsure",
        difference.key(),
        List.of(UNKNOWN, props(difference.after()), props(difference.before())));
  }

  /** Each side has replaced the same link. These are in dispute in the base, source and target. */
  public void route(List<List<ByteString>> sides) {
    ByteString link = sides.getFirst().getFirst();
    add(
        "route",
        Keys.entity(link),
        Keys.link(link).getType(),
        Lists.transform(
            sides,
            links ->
                "-> "
                    + String.join(
                        ", ", Lists.transform(links, each -> Keys.link(each).getTarget()))));
  }

  /** A reach between junctions has these links in the base, the source and the target. */
  public void route(LinkOrigin reach, List<Set<ByteString>> sides) {
    add("route", reach.getRow(), reach.getTable(), Lists.transform(sides, Conflicts::ends));
  }

  /** The same, of links that may as well have nothing to do with each other. */
  public void unsure(String reach, List<Set<ByteString>> sides) {
    add("unsure", reach, "", Lists.transform(sides, Conflicts::ends));
  }

  private static String ends(Set<ByteString> links) {
    return links.isEmpty()
        ? ABSENT
        : links.stream()
            .map(link -> String.join(" -> ", Keys.ends(link)))
            .collect(Collectors.joining(", "));
  }

  private void add(String kind, ByteString linkKey, List<String> sides) {
    Link.Builder link = Keys.link(linkKey);
    add(
        kind,
        link.getSource(),
        "%s -> %s (%s)".formatted(link.getType(), link.getTarget(), link.getKey()),
        sides);
  }

  /** The sides are the base, the source and the target. */
  private void add(String kind, String id, String name, List<String> sides) {
    if (Chunks.isChunk(id)) {
      // Whatever has become of it on each side, it is the same chunk.
      return;
    }
    result.setConflictCount(result.getConflictCount() + 1);
    if (result.getConflictsCount() < LISTED_MAX) {
      result
          .addConflictsBuilder()
          .setKind(kind)
          .setId(id)
          .setName(name)
          .setBase(sides.get(0).equals(Bases.UNCLEAR_TEXT) ? UNCLEAR : brief(sides.get(0)))
          .setSource(brief(sides.get(1)))
          .setTarget(brief(sides.get(2)));
    }
  }

  private static String brief(String text) {
    return text.codePointCount(0, text.length()) <= CHARACTERS_MAX
        ? text
        : text.substring(0, text.offsetByCodePoints(0, CHARACTERS_MAX)) + "...";
  }

  private static String content(EntityState state) {
    if (state.getContentHash().equals(Bases.UNCLEAR_BYTES)) {
      return UNCLEAR;
    }
    return state.getContentSize() == 0
        ? ABSENT
        : "%s bytes with hash %s"
            .formatted(
                state.getContentSize(),
                HexFormat.of().formatHex(state.getContentHash().toByteArray(), 0, 4));
  }

  private static String props(@Nullable ByteString link) {
    if (Bases.UNCLEAR_BYTES.equals(link)) {
      return UNCLEAR;
    }
    return link == null
        ? ABSENT
        : Records.packedLinkProps(link).stream()
            .map(prop -> prop.getName() + ": " + text(prop.getValue()))
            .collect(Collectors.joining(", ", "{", "}"));
  }

  private static String text(Value value) {
    return switch (value.getKindCase()) {
      case FLAG -> Boolean.toString(value.getFlag());
      case INTEGER -> Long.toString(value.getInteger());
      case REAL -> Double.toString(value.getReal());
      case TEXT -> value.equals(Bases.UNCLEAR_VALUE) ? UNCLEAR : '"' + value.getText() + '"';
      case DATA -> value.getData().size() + " bytes";
      case LIST, KIND_NOT_SET ->
          PackedLists.isList(value)
              ? PackedLists.elements(value)
                  .limit(CHARACTERS_MAX)
                  .map(Conflicts::text)
                  .collect(Collectors.joining(", ", "[", "]"))
              : ABSENT;
    };
  }
}
