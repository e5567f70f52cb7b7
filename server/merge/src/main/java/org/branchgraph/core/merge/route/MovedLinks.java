package org.branchgraph.core.merge.route;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links of reaches between junctions that neither store a table nor are named by their
 * reach's props. Such a link has the reach's id as its key, and no other link at its ends has that
 * key. If each side has replaced it by just one link of its type and key that keeps an end, both
 * have moved it. If one keeps no end, or the key is one that imports count, the new links may as
 * well be unrelated.
 *
 * <p>One merge's fibers share an instance.
 */
public final class MovedLinks {
  /** The reach's claims in the base, the source and the target. */
  record Move(List<List<LinkClaim>> claims, boolean isCertain) {}

  /** By key, a side's new links of a removed one's type, and those of them that keep an end. */
  private record Added(ListMultimap<String, LinkClaim> all, ListMultimap<String, LinkClaim> near) {}

  private final Lane lane;
  private final Iterable<ChangePage> sourceLinks;
  private final Iterable<ChangePage> targetLinks;
  private final Sides sides;
  private final WalkMemory memory;
  private @Nullable Promise<Map<String, Move>> found;

  public MovedLinks(
      Lane lane,
      Iterable<ChangePage> sourceLinks,
      Iterable<ChangePage> targetLinks,
      Sides sides,
      WalkMemory memory) {
    this.lane = lane;
    this.sourceLinks = sourceLinks;
    this.targetLinks = targetLinks;
    this.sides = sides;
    this.memory = memory;
  }

  /** Null unless both sides may have moved the reach's link. */
  @Nullable Move of(String reach) {
    if (found == null) {
      found = lane.spawn(this::find);
    }
    return found.await().get(reach);
  }

  private Map<String, Move> find() {
    ListMultimap<String, LinkClaim> before = removedByBoth();
    before.asMap().values().removeIf(claims -> claims.size() > 1);
    Map<String, Move> moved = new HashMap<>();
    if (before.isEmpty()) {
      return moved;
    }
    Added ours = added(sourceLinks, before);
    Added theirs = added(targetLinks, before);
    for (LinkClaim old : before.values()) {
      String reach = key(old);
      var near = List.of(List.of(old), ours.near().get(reach), theirs.near().get(reach));
      var all = List.of(List.of(old), ours.all().get(reach), theirs.all().get(reach));
      boolean certain = !Replacements.isCounted(old) && areOneEach(near);
      List<List<LinkClaim>> claims = certain ? near : all;
      if (areOneEach(claims)
          && !claims.get(1).equals(claims.get(2))
          && hasKeyOfItsOwn(old, sides.base().all().getFirst())
          && (certain
              || (hasKeyOfItsOwn(claims.get(1).getFirst(), sides.source())
                  && hasKeyOfItsOwn(claims.get(2).getFirst(), sides.target())))) {
        moved.put(reach, new Move(claims, certain));
      }
    }
    return moved;
  }

  private static boolean areOneEach(List<List<LinkClaim>> bySnapshot) {
    return bySnapshot.stream().allMatch(each -> each.size() == 1);
  }

  private ListMultimap<String, LinkClaim> removedByBoth() {
    ListMultimap<String, LinkClaim> removed = ArrayListMultimap.create();
    for (ChangePage page : sourceLinks) {
      List<LinkClaim> claims =
          page.list().stream()
              .filter(link -> link.after() == null && link.remainsAfter().isEmpty())
              .flatMap(link -> LinkClaim.on(link.key(), link.before()).stream())
              .filter(claim -> !claim.hasTable() && !Keys.ends(claim.link()).contains(key(claim)))
              .toList();
      Set<String> noIds =
          new HashSet<>(sides.source().missing(Lists.transform(claims, MovedLinks::key)));
      Iterator<@Nullable ByteString> inTarget =
          sides.target().values(Lists.transform(claims, LinkClaim::link)).iterator();
      for (LinkClaim claim : claims) {
        if (inTarget.next() == null && !noIds.contains(key(claim))) {
          remember(claim, removed);
        }
      }
    }
    return removed;
  }

  private Added added(Iterable<ChangePage> changes, ListMultimap<String, LinkClaim> removed) {
    Added added = new Added(ArrayListMultimap.create(), ArrayListMultimap.create());
    for (ChangePage page : changes) {
      List<LinkClaim> claims =
          page.list().stream()
              .filter(link -> link.before() == null)
              .flatMap(link -> LinkClaim.on(link.key(), link.after()).stream())
              .filter(claim -> !claim.hasTable() || claim.origin().getRow().equals(key(claim)))
              .toList();
      for (LinkClaim claim : claims) {
        for (LinkClaim old : removed.get(key(claim))) {
          if (type(old).equals(type(claim))) {
            remember(claim, added.all());
            if (!Collections.disjoint(Keys.ends(old.link()), Keys.ends(claim.link()))) {
              remember(claim, added.near());
            }
          }
        }
      }
    }
    return added;
  }

  /** Two are enough to show that a key is shared. */
  private void remember(LinkClaim claim, ListMultimap<String, LinkClaim> byKey) {
    List<LinkClaim> known = byKey.get(key(claim));
    if (known.size() < 2 && !known.contains(claim)) {
      memory.take(claim.link().size());
      known.add(
          new LinkClaim(ByteString.copyFrom(claim.link().asReadOnlyByteBuffer()), claim.origin()));
    }
  }

  private static boolean hasKeyOfItsOwn(LinkClaim claim, MergeSide side) {
    ByteString link = claim.link();
    String key = key(claim);
    List<ByteString> others = new ArrayList<>();
    side.forEach(
        Sides.links(Keys.ends(link)),
        false,
        records ->
            records.stream()
                .map(each -> Keys.atSource(each.getKey()))
                .filter(each -> !each.equals(link) && Keys.link(each).getKey().equals(key))
                .limit(others.isEmpty() ? 1 : 0)
                .forEach(others::add));
    return others.isEmpty();
  }

  private static String key(LinkClaim claim) {
    return Keys.link(claim.link()).getKey();
  }

  private static String type(LinkClaim claim) {
    return Keys.link(claim.link()).getType();
  }
}
