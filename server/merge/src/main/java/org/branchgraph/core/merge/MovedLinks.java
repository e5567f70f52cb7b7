package org.branchgraph.core.merge;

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
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links of reaches between junctions that neither store a table nor are named by their
 * reach's props. Such a link has the reach's id as its key, and no other link at its ends has that
 * key. If each side has replaced it by just one link of its type and key that keeps an end, both
 * have moved it.
 *
 * <p>One merge's fibers share an instance.
 */
final class MovedLinks {
  private final Lane lane;
  private final Iterable<ChangePage> sourceLinks;
  private final Iterable<ChangePage> targetLinks;
  private final Sides sides;
  private final WalkMemory memory;
  private @Nullable Promise<Map<String, List<List<LinkClaim>>>> found;

  MovedLinks(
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

  /** The reach's claims in the base, the source and the target; null unless both have moved it. */
  @Nullable List<List<LinkClaim>> of(String reach) {
    if (found == null) {
      found = lane.spawn(this::find);
    }
    return found.await().get(reach);
  }

  private Map<String, List<List<LinkClaim>>> find() {
    ListMultimap<String, LinkClaim> before = removedByBoth();
    Map<String, List<List<LinkClaim>>> moved = new HashMap<>();
    if (before.isEmpty()) {
      return moved;
    }
    var all = List.of(before, replacements(sourceLinks, before), replacements(targetLinks, before));
    for (String reach : before.keySet()) {
      List<List<LinkClaim>> claims = all.stream().map(each -> each.get(reach)).toList();
      if (claims.stream().allMatch(each -> each.size() == 1)
          && !claims.get(1).equals(claims.get(2))
          && hasKeyOfItsOwn(before.get(reach).getFirst().link())) {
        moved.put(reach, claims);
      }
    }
    return moved;
  }

  private ListMultimap<String, LinkClaim> removedByBoth() {
    ListMultimap<String, LinkClaim> removed = ArrayListMultimap.create();
    for (ChangePage page : sourceLinks) {
      List<LinkClaim> claims =
          page.list().stream()
              .filter(link -> link.after() == null && link.remainsAfter().isEmpty())
              .flatMap(link -> LinkClaim.on(link.key(), link.before()).stream())
              .filter(claim -> !claim.hasTable() && !Keys.ends(claim.link()).contains(key(claim)))
              .filter(claim -> !Replacements.isCounted(claim))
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

  private ListMultimap<String, LinkClaim> replacements(
      Iterable<ChangePage> changes, ListMultimap<String, LinkClaim> removed) {
    ListMultimap<String, LinkClaim> added = ArrayListMultimap.create();
    for (ChangePage page : changes) {
      page.list().stream()
          .filter(link -> link.before() == null)
          .flatMap(link -> LinkClaim.on(link.key(), link.after()).stream())
          .filter(claim -> !claim.hasTable() || claim.origin().getRow().equals(key(claim)))
          .filter(claim -> removed.get(key(claim)).stream().anyMatch(old -> mayReplace(claim, old)))
          .forEach(claim -> remember(claim, added));
    }
    return added;
  }

  private static boolean mayReplace(LinkClaim claim, LinkClaim old) {
    return type(old).equals(type(claim))
        && !Collections.disjoint(Keys.ends(old.link()), Keys.ends(claim.link()));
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

  private boolean hasKeyOfItsOwn(ByteString link) {
    String key = Keys.link(link).getKey();
    List<ByteString> others = new ArrayList<>();
    sides
        .base()
        .all()
        .getFirst()
        .forEach(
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
