package org.branchgraph.files.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.api.Prop;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.Graph;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fingerprints;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.values.Held;

/**
 * What a plan has read of the branch, so that the transaction that writes an edit can tell whether
 * its reasons still hold. Any thread may call it.
 *
 * <p>An edit of a link rests on the links of its type between its ends, and on those that its table
 * has at the end where the plan looked. An edit of an entity rests on its type and on those of the
 * props that the edit names, and its {@link Fact} has their hash for a number.
 *
 * <p>A commit that read all links of a hub or of a busy entity would be slow, and might never get
 * through. It reads only those between its edits' ends, and the rest of the list is compared once,
 * after the last commit.
 */
public final class Premises {
  /** Each is read at a time of its own, so one link may have been different in each. */
  enum View {
    OUTGOING,
    INCOMING,
    FROM_JUNCTIONS;

    String end(Link link) {
      return this == INCOMING ? link.target() : link.source();
    }
  }

  private static final String WRITTEN = "written";
  private static final String HUB = "hub";
  private static final String POSTPONED = "postponed";
  private static final String LISTED = "listed";
  private static final String LISTED_AT_LEAST = "listed at least";
  private static final int HUB_LINKS_MIN = 1_000;
  private static final int LISTS_PER_READ = 100;

  private final Fingerprints seen;
  private final Set<String> tables;

  /** The entities whose lists some commit has left unread, with the view for a number. */
  private final Sorter postponed;

  /** Their values count too, since they must go on matching the links. */
  private final Set<String> propsNamingEnds;

  public Premises(Staging staging, Scratch scratch) {
    this.seen = new Fingerprints(scratch);
    this.postponed = new Sorter(scratch);
    this.tables = staging.tables.stream().map(table -> table.name).collect(Collectors.toSet());
    this.propsNamingEnds =
        staging.sheets.stream()
            .flatMap(sheet -> Stream.of(Role.SOURCE, Role.TARGET).map(sheet::propNaming))
            .collect(Collectors.toSet());
  }

  /** Reads the entities' links for the plan. */
  void read(Graph graph, View view, List<String> ids, Consumer<Link> links) {
    ids.forEach(id -> seen.add(view.name(), id));
    Consumer<Link> noting = links.andThen(link -> note(view, link)).andThen(hubFinder(view));
    if (view == View.INCOMING) {
      graph.linksTo(ids, noting);
    } else {
      graph.linksFrom(ids, noting);
    }
  }

  /** Of a link that is handed over twice, the plan may have used the earlier state. */
  private void note(View view, Link link) {
    if (seen.add(view.name(), ends(link), link.key())) {
      seen.add(state(view.name(), link));
    }
  }

  private Consumer<Link> hubFinder(View view) {
    Multiset<String> ends = HashMultiset.create();
    return link -> {
      if (ends.add(view.end(link), 1) == HUB_LINKS_MIN) {
        seen.add(HUB, view.end(link));
      }
    };
  }

  /**
   * Notes a stored link that a row lists, and for whose sake its source's others may go.
   *
   * @param count of such links of its source so far
   */
  void noteListed(Link link, int count) {
    seen.add(LISTED, ends(link), link.key());
    seen.add(LISTED_AT_LEAST, link.source(), Integer.toString(count));
  }

  /** The number for the fact that holds a put or a delete. */
  public long of(Entity stored, Edit edit) {
    Map<String, Object> named = new HashMap<>();
    for (Prop prop : edit.getPut().getPropsList()) {
      Object value = stored.props().get(prop.getName());
      named.compute(
          prop.getName(),
          (name, _) -> propsNamingEnds.contains(name) ? value : String.valueOf(Held.of(value)));
    }
    return LinkKeys.hashOf(named)
        + Hashing.farmHashFingerprint64().hashUnencodedChars(stored.type()).asLong();
  }

  /** Reads what the facts' edits change, and returns which of them may be written. */
  public Predicate<Fact> check(Transaction strong, List<Fact> facts) {
    return check(strong, facts, false);
  }

  /** The same, if need be with all links of their ends but the hubs. */
  public Predicate<Fact> check(Transaction strong, List<Fact> facts, boolean withLists) {
    var check = new Check();
    facts.forEach(fact -> fact.edits().forEach(edit -> check.expect(edit, withLists)));
    check.read(strong);
    return fact -> fact.edits().stream().allMatch(edit -> check.allows(fact, edit));
  }

  /** Call it after the last commit. */
  public boolean postponedListsHold(Branch branch) {
    return Workspace.allHold(branch, postponed, LISTS_PER_READ, this::listsHold);
  }

  private boolean listsHold(Transaction reader, List<Fact> ends) {
    var check = new Check();
    ends.forEach(end -> check.lists.put(View.values()[(int) end.number()], end.name()));
    check.read(reader);
    return check.changedLists.isEmpty();
  }

  private final class Check {
    private final SetMultimap<View, String> lists = HashMultimap.create();
    private final SetMultimap<String, ParallelLinks> pairs = HashMultimap.create();
    private final Multiset<String> listed = HashMultiset.create();
    private final List<String> ids = new ArrayList<>();
    private final Map<String, Entity> entities = new HashMap<>();

    /** By their ends, the keys of the edited links that the plan saw and this check has not yet. */
    private final SetMultimap<String, String> missing = HashMultimap.create();

    private final Set<String> changedEnds = new HashSet<>();
    private final SetMultimap<View, String> changedLists = HashMultimap.create();

    void expect(Edit edit, boolean withLists) {
      if (edit.hasPut() || edit.hasDelete()) {
        ids.add(idOf(edit));
        return;
      }
      Link link = linkOf(edit);
      for (View view : viewsOf(link)) {
        String end = view.end(link);
        if (withLists && !seen.contains(HUB, end)) {
          lists.put(view, end);
        } else {
          pairs.put(link.source(), Edits.parallelTo(link));
          if (seen.add(POSTPONED, view.name(), end)) {
            postponed.add(Fact.about(end, Fact.Tag.ON_BRANCH, 0, 0, view.ordinal()));
          }
        }
        if (seen.contains(view.name(), ends(link), link.key())) {
          missing.put(ends(link), link.key());
        }
      }
      if (edit.hasLink()) {
        seen.add(state(WRITTEN, link));
      }
    }

    void read(Transaction strong) {
      if (!ids.isEmpty()) {
        strong.getMany(ids, false).stream()
            .flatMap(Optional::stream)
            .forEach(each -> entities.put(each.id(), each));
      }
      Set<String> sources = Sets.union(lists.get(View.OUTGOING), lists.get(View.FROM_JUNCTIONS));
      if (!sources.isEmpty()) {
        strong.forEach(
            List.copyOf(sources), _ -> {}, hubFinder(View.OUTGOING).andThen(this::compareAtSource));
      }
      lists
          .get(View.INCOMING)
          .forEach(
              id ->
                  strong
                      .linksTo(id)
                      .forEach(
                          hubFinder(View.INCOMING).andThen(link -> compare(View.INCOMING, link))));
      Multimaps.asMap(pairs)
          .forEach((id, among) -> strong.linksAmong(id, among).forEach(this::compareAlone));
      lists.get(View.OUTGOING).stream()
          .filter(id -> seen.contains(LISTED_AT_LEAST, id, Integer.toString(listed.count(id) + 1)))
          .forEach(id -> changedLists.put(View.OUTGOING, id));
    }

    private void compareAtSource(Link link) {
      compare(View.OUTGOING, link);
      compare(View.FROM_JUNCTIONS, link);
      if (seen.contains(LISTED, ends(link), link.key())) {
        listed.add(link.source());
      }
    }

    private void compareAlone(Link link) {
      missing.remove(ends(link), link.key());
      if (viewsOf(link).stream().anyMatch(view -> isNew(view, link))) {
        changedEnds.add(ends(link));
      }
    }

    private boolean isNew(View view, Link link) {
      return !seen.contains(state(view.name(), link)) && !seen.contains(state(WRITTEN, link));
    }

    private void compare(View view, Link link) {
      missing.remove(ends(link), link.key());
      if (lists.containsEntry(view, view.end(link)) && isNew(view, link)) {
        changedEnds.add(ends(link));
        if (link.origins().stream().anyMatch(origin -> tables.contains(origin.table()))) {
          changedLists.put(view, view.end(link));
        }
      }
    }

    boolean allows(Fact fact, Edit edit) {
      if (edit.hasPut() || edit.hasDelete()) {
        Entity stored = entities.get(idOf(edit));
        return stored != null && of(stored, edit) == fact.number();
      }
      Link link = linkOf(edit);
      return !missing.containsKey(ends(link))
          && !changedEnds.contains(ends(link))
          && changedLists.keySet().stream()
              .noneMatch(view -> changedLists.containsEntry(view, view.end(link)));
    }
  }

  /** A plan reads no links of a source that is not there yet, and takes it to have none. */
  private List<View> viewsOf(Link link) {
    List<View> views =
        Stream.of(View.values())
            .filter(view -> seen.contains(view.name(), view.end(link)))
            .toList();
    return views.isEmpty() ? List.of(View.OUTGOING) : views;
  }

  private static String[] state(String reader, Link link) {
    List<String> names =
        Lists.newArrayList(
            reader, ends(link), link.key(), Long.toHexString(LinkKeys.hashOf(link.props())));
    Edits.withOrigins(link, link.origins())
        .origins()
        .forEach(origin -> Collections.addAll(names, origin.table(), origin.row()));
    return names.toArray(String[]::new);
  }

  private static String ends(Link link) {
    return Fact.sourceAndType(link) + link.target();
  }

  private static String idOf(Edit edit) {
    return edit.hasPut() ? edit.getPut().getId() : edit.getDelete();
  }

  private static Link linkOf(Edit edit) {
    return Link.of(edit.hasLink() ? edit.getLink() : edit.getUnlink());
  }
}
