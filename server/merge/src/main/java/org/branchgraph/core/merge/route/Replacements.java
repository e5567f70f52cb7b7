package org.branchgraph.core.merge.route;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.core.graph.Keys;

/**
 * Which of one side's new claims may have taken the place of which that it gave up, among the
 * outgoing links of one entity and type.
 *
 * <p>A key that names just one link of the base moves with that link. Any other new claim may stand
 * for any that its table gave up, or that stored no table. One without a table counts only if its
 * key is of the kind that imports gave before links stored their tables.
 */
final class Replacements {
  private static final Pattern COUNTED = Pattern.compile("0(-\\d+)?");

  /** New claims that cannot be told apart, with all that they may have replaced. */
  static final class Group {
    /** Those that the other side lacks. */
    final List<LinkClaim> made = new ArrayList<>();

    /** Those that the other side still has. */
    final List<LinkClaim> givenUp = new ArrayList<>();

    boolean onlyOfReaches = true;
  }

  private final Map<LinkClaim, Group> byKey = new HashMap<>();
  private final Map<LinkOrigin, Group> byTable = new HashMap<>();
  private final Group ofAnyTable = new Group();
  private final Group counted = new Group();

  /** The base needs its changed links, and for each of their keys another link, if it has one. */
  Replacements(
      Map<ByteString, ByteString> base,
      Map<ByteString, ByteString> own,
      Map<ByteString, ByteString> other) {
    List<LinkClaim> givenUp = LinkClaim.lost(base, own);
    Multimap<String, ByteString> named = Multimaps.index(base.keySet(), Replacements::key);
    Multimap<String, LinkClaim> telling =
        Multimaps.index(
            Iterables.filter(
                givenUp, old -> named.get(key(old.link())).size() == 1 && !isCounted(old)),
            old -> key(old.link()));
    for (LinkClaim claim : LinkClaim.lost(own, base)) {
      for (Group group : groupsFor(claim, telling.get(key(claim.link())))) {
        if (!claim.holdsIn(other)) {
          group.made.add(claim);
          group.onlyOfReaches &= claim.hasRow();
        }
      }
    }
    givenUp.stream()
        .filter(old -> old.holdsIn(other))
        .forEach(old -> of(old).forEach(group -> group.givenUp.add(old)));
  }

  /** The groups that may have replaced this claim. */
  List<Group> of(LinkClaim old) {
    Stream<Group> groups =
        byKey.get(old) instanceof Group own
            ? Stream.of(own)
            : Stream.of(counted, old.hasTable() ? ofTable(old) : ofAnyTable);
    return groups.filter(group -> !group.made.isEmpty()).toList();
  }

  private List<Group> groupsFor(LinkClaim claim, Collection<LinkClaim> withItsKey) {
    List<Group> keyed =
        withItsKey.stream()
            .filter(
                old -> !old.hasTable() || !claim.hasTable() || old.origin().equals(claim.origin()))
            .map(old -> byKey.computeIfAbsent(old, _ -> new Group()))
            .toList();
    if (!keyed.isEmpty()) {
      return keyed;
    } else if (claim.hasTable()) {
      return List.of(ofTable(claim), ofAnyTable);
    }
    return isCounted(claim) ? List.of(counted) : List.of();
  }

  private Group ofTable(LinkClaim claim) {
    return byTable.computeIfAbsent(claim.origin(), _ -> new Group());
  }

  static boolean isCounted(LinkClaim claim) {
    return COUNTED.matcher(key(claim.link())).matches();
  }

  private static String key(ByteString link) {
    return Keys.link(link).getKey();
  }
}
