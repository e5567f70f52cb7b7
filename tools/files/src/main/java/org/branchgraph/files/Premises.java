package org.branchgraph.files;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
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
import org.branchgraph.api.Prop;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.Column.Role;

/**
 * What a plan has read of the branch, so that the transaction that writes an edit can tell whether
 * its reasons still hold. Any thread may call it.
 *
 * <p>An edit of a link rests on the links of its type between its ends, and on those that its table
 * has at the end where the plan looked. An edit of an entity rests on its type and on those of the
 * props that the edit names, and its {@link Fact} has their hash for a number.
 */
final class Premises {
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

  private final Fingerprints seen;
  private final Set<String> tables;

  /** Their values count too, since they must go on matching the links. */
  private final Set<String> propsNamingEnds;

  Premises(Staging staging, Scratch scratch) {
    this.seen = new Fingerprints(scratch);
    this.tables = staging.tables.stream().map(table -> table.name).collect(Collectors.toSet());
    this.propsNamingEnds =
        staging.sheets.stream()
            .flatMap(sheet -> Stream.of(Role.SOURCE, Role.TARGET).map(sheet::propNaming))
            .collect(Collectors.toSet());
  }

  /** Reads the entities' links for the plan. */
  void read(Graph graph, View view, List<String> ids, Consumer<Link> links) {
    ids.forEach(id -> seen.add(view.name(), id));
    Consumer<Link> noting = links.andThen(link -> note(view, link));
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

  /** The number for the fact that holds a put or a delete. */
  long of(Entity stored, Edit edit) {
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

  /** Reads all that the facts' edits rest on, and returns which of them may be written. */
  Predicate<Fact> check(Transaction strong, List<Fact> facts) {
    var check = new Check();
    facts.forEach(fact -> fact.edits().forEach(check::expect));
    check.read(strong);
    return fact -> fact.edits().stream().allMatch(edit -> check.allows(fact, edit));
  }

  private final class Check {
    private final SetMultimap<View, String> lists = HashMultimap.create();
    private final List<String> ids = new ArrayList<>();
    private final Map<String, Entity> entities = new HashMap<>();

    /** By their ends, the keys of the edited links that the plan saw and this check has not yet. */
    private final SetMultimap<String, String> missing = HashMultimap.create();

    private final Set<String> changedEnds = new HashSet<>();
    private final SetMultimap<View, String> changedLists = HashMultimap.create();

    void expect(Edit edit) {
      if (edit.hasPut() || edit.hasDelete()) {
        ids.add(idOf(edit));
        return;
      }
      Link link = linkOf(edit);
      for (View view : viewsOf(link)) {
        lists.put(view, view.end(link));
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
            List.copyOf(sources),
            _ -> {},
            link -> {
              compare(View.OUTGOING, link);
              compare(View.FROM_JUNCTIONS, link);
            });
      }
      lists
          .get(View.INCOMING)
          .forEach(id -> strong.linksTo(id).forEach(link -> compare(View.INCOMING, link)));
    }

    private void compare(View view, Link link) {
      missing.remove(ends(link), link.key());
      if (lists.containsEntry(view, view.end(link))
          && !seen.contains(state(view.name(), link))
          && !seen.contains(state(WRITTEN, link))) {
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
